package fileservice

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A page ends when it reaches any of these limits.
const (
	maxPageFiles     = 4096
	maxPageExtents   = 4096
	maxPageFileBytes = 2 << 20 // of paths and attributes
)

// page builds one response from one view.
type page struct {
	view     *catalog.View
	resolver *renewal.Resolver
	isBrief  bool // as in pb.ListRequest

	fileCount, fileBytes int
	extents              []catalog.Extent
	resolved             []exnode.Extent // of extents; nil without fetchLeases
	fields               []extentField   // which encodeExtents fills, in the order of extents
}

// extentField is a field of the response, and the number of extents that belong in it.
type extentField struct {
	messages *[]*pb.Extent
	count    int
}

// openPage starts a page on a linearizable view. The caller must close page.view.
func (s *Service) openPage(ctx context.Context) (*page, error) {
	view, err := s.Catalog.OpenView(ctx)
	return &page{view: view, resolver: s.Resolver}, err
}

func (p *page) isFull() bool {
	return p.fileCount >= maxPageFiles || p.fileBytes >= maxPageFileBytes || len(p.extents) >= maxPageExtents
}

// addEntry describes a saved entry.
func (p *page) addEntry(entry catalog.Entry, includeExtents bool) (*pb.File, error) {
	p.fileBytes += proto.Size(entry.Attributes)
	if entry.IsFile() && p.isBrief {
		p.countFile(entry.Path)
		return &pb.File{Path: []byte(entry.Path), Attributes: entry.Attributes, Size: entry.Size, ContentId: uint64(entry.Content)}, nil
	}
	if !entry.IsFile() {
		p.countFile(entry.Path)
		return &pb.File{Path: []byte(entry.Path), Attributes: entry.Attributes, Owner: entry.Owner, Version: uint64(entry.Revision)}, nil
	}
	content, err := p.view.RequireContent(entry.Content)
	if err != nil {
		return nil, err
	}
	file := p.addContent(content)
	file.Attributes = entry.Attributes
	if includeExtents {
		_, err = p.readExtents(&file.Extents, content.ID, 0, int(min(content.ExtentCount, maxPageExtents)))
	}
	return file, err
}

// addContent describes a saved or pending file, without its attributes or extents.
func (p *page) addContent(content catalog.Content) *pb.File {
	p.countFile(content.Path)
	if content.ExpiresAt != 0 {
		content.Policy.Retention = max(1, content.ExpiresAt.Sub(p.view.Time())) // zero would mean never
	}
	return &pb.File{
		Path:        []byte(content.Path),
		Attributes:  &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE},
		Size:        content.Size,
		Owner:       content.Owner,
		Version:     uint64(content.Version),
		ContentId:   uint64(content.ID),
		Policy:      pbconv.EncodePolicy(content.Policy),
		ExtentCount: content.ExtentCount,
		Pending:     content.IsPending(),
	}
}

func (p *page) countFile(path string) {
	p.fileCount++
	p.fileBytes += len(path)
}

// findExtentStart returns the start of the extent that contains offset, or offset if there is none.
func (p *page) findExtentStart(content exnode.ContentID, offset int64) (int64, error) {
	previous, found, err := p.view.GetExtentBefore(content, offset)
	if found && previous.End() > offset {
		return previous.Offset, err
	}
	return offset, err
}

// readExtents adds up to limit extents that start at or after offset, and reports whether there are more.
func (p *page) readExtents(field *[]*pb.Extent, content exnode.ContentID, offset int64, limit int) (more bool, err error) {
	extents, more, err := catalog.Collect(p.view.ScanExtents(content, offset), limit)
	p.addExtents(field, extents...)
	return more, err
}

// addExtents arranges for encodeExtents to append extents to field.
func (p *page) addExtents(field *[]*pb.Extent, extents ...catalog.Extent) {
	p.extents = append(p.extents, extents...)
	p.fields = append(p.fields, extentField{messages: field, count: len(extents)})
}

// fetchLeases asks other nodes for the leases that this manager does not know,
// so that a file shows them from the moment that it is saved. No extent may be added afterwards.
func (p *page) fetchLeases(ctx context.Context) {
	p.resolved = p.resolver.FetchExtents(ctx, p.view, p.extents)
}

// encodeExtents fills in every added extent with its current states and
// leases, and returns the depots that they refer to.
func (p *page) encodeExtents() []*pb.Depot {
	messages := make([]*pb.Extent, len(p.extents))
	for index, extent := range p.extents {
		messages[index] = catalog.EncodeExtent(extent, p.resolveReplicas(index))
	}
	remaining := messages
	for _, field := range p.fields {
		*field.messages, remaining = append(*field.messages, remaining[:field.count]...), remaining[field.count:]
	}
	return p.view.Depots().EncodeReferenced(messages)
}

func (p *page) resolveReplicas(extentIndex int) []exnode.Replica {
	if p.resolved != nil {
		return p.resolved[extentIndex].Replicas
	}
	return p.resolver.ResolveExtent(p.view, p.extents[extentIndex]).Replicas
}

// clampLimit returns a request's limit, or maximum if that is zero or larger.
func clampLimit(limit, maximum uint32) int {
	if limit == 0 {
		return int(maximum)
	}
	return int(min(limit, maximum))
}

package fileservice

import (
	"cmp"
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/activity"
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
	access   *catalog.Access
	resolver *renewal.Resolver
	onReads  func([]activity.Read)
	isBrief  bool // as in pb.ListRequest
	// isInPlace is as in pb.ListRequest.
	isInPlace bool
	// omitsReplicas is as in pb.StatBatchRequest.
	omitsReplicas bool
	// A listing sets extentReader, because it reads the files in the order in which they were saved.
	extentReader *catalog.ExtentReader

	fileCount, fileBytes int
	extents              []catalog.Extent
	resolved             []exnode.Extent                    // of extents; nil without fetchLeases
	fields               []extentField                      // which encodeExtents fills, in the order of extents
	reads                map[exnode.ContentID]activity.Read // of every content that extents may belong to
	emptyReads           []activity.Read                    // of the empty files and symlinks, which have no extent to show a read
}

// extentField is a field of the response, and the number of extents that belong in it.
type extentField struct {
	messages *[]*pb.Extent
	count    int
}

// openPage validates the paths of a request, and starts a page on a linearizable view. The caller must close page.view.
func (s *Service) openPage(ctx context.Context, paths ...string) (*page, error) {
	for _, path := range paths {
		if err := catalog.ValidatePath(path); err != nil {
			return nil, err
		}
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	return s.newPage(ctx, view), nil
}

func (s *Service) newPage(ctx context.Context, view *catalog.View) *page {
	onReads := func(reads []activity.Read) { s.Activity.RecordReads(ctx, reads) }
	return &page{view: view, access: view.NewAccess(catalog.GetCaller(ctx)), resolver: s.Resolver, onReads: onReads}
}

// startNext returns an empty page on the same view.
func (p *page) startNext() *page {
	return &page{view: p.view, access: p.access, resolver: p.resolver, onReads: p.onReads, isBrief: p.isBrief, isInPlace: p.isInPlace}
}

func (p *page) isFull() bool {
	return p.fileCount >= maxPageFiles || p.fileBytes >= maxPageFileBytes || len(p.extents) >= maxPageExtents
}

// addEntry describes a saved entry. Only a caller who may read a file gets its extents, which have the read keys.
func (p *page) addEntry(entry catalog.Entry, includeExtents bool) (file *pb.File, err error) {
	if file, err := p.addPlaceholder(entry); file != nil || err != nil {
		return file, err
	}
	p.fileBytes += proto.Size(entry.Attributes)
	isReadable := p.access.MayRead(entry)
	if entry.IsFile() && !p.isBrief {
		file, err = p.addSavedFile(entry, isReadable, includeExtents)
	} else {
		p.countFile(entry.Path)
		file = &pb.File{Path: []byte(entry.Path), Owner: entry.Owner, Size: entry.Size, ContentId: uint64(entry.Content)}
	}
	if err != nil {
		return nil, err
	}
	file.Attributes, file.Group, file.Unreadable = entry.Attributes, entry.Group, !isReadable
	file.AwaitsConfirmation = !isReadable && p.access.IsUnconfirmed(entry.Owner)
	file.ArrivalTimeUnixNanos, file.AccessChangeTimeUnixNanos = entry.ArrivalTimeUnixNanos, entry.AccessChangeTimeUnixNanos
	if !p.isBrief {
		file.LinkRevision, file.HasSourceMode = uint64(entry.LinkRevision), entry.HasSourceMode()
		day, err := p.view.GetLastReadDay(entry)
		if err != nil {
			return nil, err
		}
		file.RelativeLinkRevision, file.LastReadDay = uint64(entry.RelativeLinkRevision), uint32(day)
	}
	if file.OutputPathLength = uint32(len(entry.GetOutputPath())); !entry.IsFile() {
		file.Version = uint64(entry.Revision)
	}
	if !isReadable { // a gateway keeps digests of the bytes there
		file.Attributes.Metadata, file.Attributes.SourceFingerprint = nil, nil
	}
	if entry.IsDirectory() {
		file.Tree, err = p.describeTree(entry, isReadable)
	} else if includeExtents && isReadable && (entry.Size == 0 || !entry.IsFile()) {
		p.emptyReads = append(p.emptyReads, activity.Read{Content: entry.Content, Directory: entry.GetParentID(), Path: entry.Path})
	}
	return file, err
}

// addRoot is addEntry for an entry that is read by itself, as the root of a listing is. A file gets its own marks, which a listing of its directory has on that.
func (p *page) addRoot(entry catalog.Entry, includeExtents bool) (*pb.File, error) {
	file, err := p.addEntry(entry, includeExtents)
	if err != nil || !entry.IsFile() || p.isInPlace {
		return file, err
	}
	marks, err := p.view.ListFileMarks(entry)
	if len(marks) > 0 {
		file.Tree = &pb.Tree{Unfinished: encodeMarks(marks)}
	}
	return file, err
}

func (p *page) addSavedFile(entry catalog.Entry, isReadable, includeExtents bool) (*pb.File, error) {
	saved, err := p.requireFile(entry)
	if err != nil {
		return nil, err
	}
	if saved.ExpiresAt != entry.GetExpiryTime(saved.Content) {
		saved.ExpiresAt, saved.Policy.Retention = 0, 0
	}
	file := p.addContent(saved.Content)
	if !isReadable {
		return file, nil
	}
	file.Checksums = saved.Checksums
	if !includeExtents {
		return file, nil
	}
	if p.extentReader == nil {
		_, err = p.readExtents(&file.Extents, saved.ID, 0, int(min(saved.ExtentCount, maxPageExtents)))
		return file, err
	}
	extents, _, err := catalog.Collect(p.extentReader.ScanSavedExtents(saved.Content, 0), maxPageExtents)
	p.addExtents(&file.Extents, extents...)
	return file, err
}

func (p *page) requireFile(entry catalog.Entry) (catalog.File, error) {
	if p.extentReader != nil {
		return catalog.RequireFile(p.extentReader, entry)
	}
	content, err := p.view.RequireContent(entry.Content)
	return catalog.NewFile(entry, content), err
}

// describeTree counts only the entries that the caller can list.
func (p *page) describeTree(directory catalog.Entry, isReadable bool) (*pb.Tree, error) {
	if !isReadable {
		return &pb.Tree{}, nil
	}
	tree, err := p.view.GetTree(directory)
	if err != nil {
		return nil, err
	}
	totals, err := p.access.SumListableTotals(tree)
	if err != nil {
		return nil, err
	}
	message := &pb.Tree{Files: totals.Files + totals.Symlinks, Directories: totals.Directories, Bytes: totals.Bytes, HasUncountedEntries: totals != tree.Totals}
	marks, err := p.view.SampleMarks(tree)
	message.NameChangeTimeUnixNanos, message.LastRemoval = tree.GetNameChangeTime(), uint64(tree.LastRemoval)
	message.Version, message.Unfinished = uint64(tree.Version), encodeMarks(marks)
	return message, err
}

func encodeMarks(marks []catalog.Mark) (messages []*pb.UnfinishedMark) {
	for _, mark := range marks {
		messages = append(messages, &pb.UnfinishedMark{UploadId: uint64(mark.Upload), Owner: mark.Owner, State: mark.State, IsDirect: mark.IsDirect})
	}
	return messages
}

// addContent describes a saved or pending file, without its attributes or extents.
func (p *page) addContent(content catalog.Content) *pb.File {
	p.countFile(content.Path)
	p.registerContent(content)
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

// registerContent must precede the addition of a content's extents.
func (p *page) registerContent(content catalog.Content) {
	if p.reads == nil {
		p.reads = map[exnode.ContentID]activity.Read{}
	}
	p.reads[content.ID] = activity.Read{Content: content.ID, Directory: content.GetDirectoryID(), Path: content.Path}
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
	if !p.omitsReplicas {
		p.reportReads()
	}
	return p.view.Depots().EncodeReferenced(messages)
}

// reportReads is the one place that sees every read key that a user gets for a saved or pending file.
func (p *page) reportReads() {
	reads := make([]activity.Read, len(p.extents))
	for index, extent := range p.extents {
		reads[index] = p.reads[extent.Content]
		reads[index].ByteCount = extent.Length
	}
	p.onReads(append(reads, p.emptyReads...))
}

func (p *page) resolveReplicas(extentIndex int) []exnode.Replica {
	if p.omitsReplicas {
		return nil
	} else if p.resolved != nil {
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

// requireEntry looks up the path of a request.
func (p *page) requireEntry(path string) (catalog.Entry, error) {
	if p.isInPlace {
		return p.access.RequireEntryInPlace(path)
	}
	return p.access.RequireEntry(path)
}

// addPlaceholder describes an entry that cannot be read in place. It returns nil for any other entry, and for a page that is not in place.
func (p *page) addPlaceholder(entry catalog.Entry) (*pb.File, error) {
	if !p.isInPlace {
		return nil, nil
	}
	marks, err := p.access.ListPlaceholderMarks(entry)
	if err != nil || len(marks) == 0 {
		return nil, err
	}
	declaredSize, modTime, err := p.view.GetDeclaredFile(entry.Parent, entry.Name)
	if modTime = cmp.Or(modTime, entry.Attributes.GetModTimeSeconds()); modTime != 0 {
		modTime--
	} else if exnode.HasMarkerName(entry.Name) {
		modTime = time.Now().Unix()
	}
	p.countFile(entry.Path)
	// Sync tools and dask decide without opening a file. So it is longer than both its source and its predecessor.
	// It is older than its source, for --update, but only slightly, for filters by age.
	return &pb.File{
		Path: []byte(entry.Path), Owner: entry.Owner, Group: entry.Group, Unreadable: !p.access.MayRead(entry),
		Attributes:   &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: entry.Attributes.GetMode(), ModTimeSeconds: modTime},
		Size:         min(max(entry.Size, declaredSize), math.MaxInt64-1) + 1,
		LinkRevision: uint64(entry.LinkRevision),
		Tree:         &pb.Tree{Unfinished: encodeMarks(marks)},
	}, err
}

package upload

import (
	"iter"
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

func (o *operation) listExtents(content exnode.ContentID, size int64) iter.Seq2[exnode.Extent, error] {
	file := exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeFile}, Content: content, Size: size}
	return o.reader.Extents(o.ctx, listing.Entry{File: file})
}

// listPendingExtents yields the extents that an interrupted upload has registered for content.
func (o *operation) listPendingExtents(content exnode.ContentID) iter.Seq2[exnode.Extent, error] {
	return o.listExtents(content, math.MaxInt64) // a pending file has no size yet, so they are read until the catalog has no more
}

// findDamagedExtents checks the extents that an interrupted upload has registered for content, as those
// of a skipped file are checked. It returns the extents that need more replicas, with the intact ones as sources.
func (o *operation) findDamagedExtents(content exnode.ContentID) ([]*replicate.Extent, error) {
	sitesByOffset, err := o.cluster.FindDamagedExtents(o.ctx, content)
	if err != nil || len(sitesByOffset) == 0 {
		return nil, err
	}
	var damaged []*replicate.Extent
	for extent, err := range o.listPendingExtents(content) {
		if err != nil {
			return nil, err
		}
		if sites, isDamaged := sitesByOffset[extent.Offset]; isDamaged {
			intact := selectItems(extent.Replicas, func(replica exnode.Replica) bool { return slices.Contains(sites, replica.Depot.Site) })
			damaged = append(damaged, &replicate.Extent{
				Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Sites: sites, Sources: intact,
			})
		}
	}
	return damaged, nil
}

// resumedFile is what remains to be sent of a local file.
type resumedFile struct {
	entry *localsource.Entry // the version that the other bytes match
	// content, if set, is the pending file for which an interrupted upload has registered the other bytes.
	content exnode.ContentID
	missing []byteRange
	damaged []*replicate.Extent
}

func (f resumedFile) getUnsentBytes() int64 {
	byteCount := sumLengths(f.damaged)
	for _, r := range f.missing {
		byteCount += r.end - r.start
	}
	return byteCount
}

func sumLengths(extents []*replicate.Extent) (byteCount int64) {
	for _, extent := range extents {
		byteCount += extent.Length
	}
	return byteCount
}

// resumePendingFiles sets p.resumed to the files of an interrupted upload whose registered extents all
// match the local data. It discards the other files.
func (p *pipeline) resumePendingFiles() error {
	p.resumed = map[string]resumedFile{}
	return p.session.FilterPendingFiles(p.ctx, p.resumePendingFile)
}

func (p *pipeline) comparePendingFile(remotePath string, content exnode.ContentID) (resumedFile, error) {
	local, err := p.tree.Lookup(p.getRelativePath(remotePath))
	if staged, isStaged := exnode.ParseStagedPath(remotePath); isStaged {
		local, err = p.lookupStagedSource(p.getRelativePath(staged.OutputPath), staged.FinalPath[len(staged.OutputPath):])
	}
	if err != nil || !local.Mode().IsRegular() {
		return resumedFile{}, errMismatch
	}
	file := resumedFile{entry: local, content: content}
	reader := local.NewReader()
	defer reader.Close()
	if file.missing, err = findMissingRanges(p.ctx, reader, local.Size(), p.listPendingExtents(content)); err != nil {
		return file, err
	}
	file.damaged, err = p.findDamagedExtents(content)
	for _, extent := range file.damaged {
		extent.Data = local
	}
	return file, err
}

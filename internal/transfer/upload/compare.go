package upload

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	// Each append adds an extent. Once a file ends in maxShortExtents that are below shortExtentSize, they are sent again as one.
	// The first extent always stays: without a prefix, the catalog would see an overwrite, and keep no tail for its backup.
	maxShortExtents = 256
	shortExtentSize = 256 << 10
)

// task is one version of a local entry, and what the destination had of it a moment ago.
type task struct {
	*localsource.Entry
	comparison
	output *output // that the entry is or lies in, if any
	// remotePath, if set, replaces the path that RelativePath gives.
	remotePath string
	remote     remoteStatus
	piece      *byteRange // if set, the other bytes are left to other shards
	// declaration, if set, is the last one of the tree, for which the commit waits.
	declaration *session.Declaration
	// requiresStableSource makes the send stage fail if the file changes or has a writer. Otherwise it is then saved as it is.
	requiresStableSource bool
}

// remoteStatus is what the stages need of a remote entry, whatever its content. It is zero for an unused path.
type remoteStatus struct {
	outputPath   string
	linkRevision exnode.Version
	// entryCount includes the entry itself. It is negative if some entries are not counted.
	entryCount                int64
	isDirectory, isUnfinished bool
}

func newRemoteStatus(remote *listing.Entry) remoteStatus {
	status := remoteStatus{remote.OutputPath, remote.LinkRevision, 0, remote.Type == exnode.TypeDirectory, len(remote.Tree.Unfinished) > 0}
	if remote.Tree.HasUncountedEntries {
		status.entryCount = -1
	} else if remote.Type != "" {
		status.entryCount = 1 + remote.Tree.Files + remote.Tree.Directories
	}
	return status
}

func (p *pipeline) getTaskPath(t task) string {
	if t.remotePath != "" {
		return t.remotePath
	}
	return p.getRemotePath(t.RelativePath)
}

// compareTasks is the compare stage. It remembers nothing: each result rests on new answers of the catalog, and
// of the depots unless check is skipReplicas.
func (p *pipeline) compareTasks(tasks iter.Seq[task], check replicaCheck) iter.Seq2[task, error] {
	return mapPages(p.ctx, tasks, func(t task) int64 { return t.Size() }, func(ctx context.Context, page []task) ([]task, error) {
		if p.isRootNew && !exnode.IsStagedPath(page[0].remotePath) {
			return page, nil
		}
		return page, p.comparePage(ctx, page, check, !p.trustsTimes(page[0].Entry) && !p.options.SkipExisting)
	})
}

// compareAll is compareTasks for a list, which it updates.
func (p *pipeline) compareAll(tasks []task, check replicaCheck) ([]task, error) {
	compared := tasks[:0] // each page is a copy
	for t, err := range p.compareTasks(slices.Values(tasks), check) {
		if err != nil {
			return nil, err
		}
		compared = append(compared, t)
	}
	return compared, nil
}

// comparePage fills in the tasks of page. It fetches no extents if the status of each file decides, as it does in most pages.
func (p *pipeline) comparePage(ctx context.Context, page []task, check replicaCheck, includeExtents bool) error {
	remotes, err := p.reader.StatPaths(ctx, mapItems(page, p.getTaskPath), includeExtents)
	for index := 0; index < len(page) && err == nil; index++ {
		t, remote, isDecided := &page[index], &remotes[index], false
		t.remote = newRemoteStatus(remote)
		if t.comparison, isDecided = p.compareStatus(t.Entry, &remote.File); isDecided {
			continue
		} else if remote.OutputPath == "" && t.output == nil && !p.hasShare(*t) {
			continue // all shards must agree on whether an output has changed, but need not hash any other file of each other
		} else if !includeExtents {
			return p.comparePage(ctx, page, check, true)
		}
		t.comparison, err = p.compareContent(ctx, *t, *remote)
	}
	if err != nil {
		return err
	}
	return p.confirmWithDepots(ctx, remotes, check, func(index int) *comparison {
		if piece, hasShare := p.findPiece(page[index]); !hasShare || piece.Index > 0 {
			return &comparison{} // another shard checks its replicas
		}
		return &page[index].comparison
	})
}

// compareStatus reports false if only the bytes of entry can tell.
func (p *pipeline) compareStatus(entry *localsource.Entry, remote *exnode.File) (_ comparison, isDecided bool) {
	attributes, err := readAttributes(entry) // the send stage reports the error
	if p.options.RemoveSource && entry.IsDir() && len(remote.Tree.Unfinished) == 0 && !exnode.IsStagedPath(remote.Path) {
		attributes.ModTime = remote.ModTime // the removal of its files has changed the local one
	}
	switch {
	case err != nil || remote.Type == "" || attributes.Type != remote.Type || attributes.LinkTarget != remote.LinkTarget:
		return newMismatch(remote), true
	case attributes.Type != exnode.TypeFile:
		return p.options.newMatch(attributes, remote), true
	case remote.Size == entry.Size() && fingerprint.IsSame(attributes.SourceFingerprint, remote.SourceFingerprint) && !isFromOtherDisk(entry, remote) &&
		!fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) && (p.trustsTimes(entry) || p.options.skipsChecks(remote)) && entry.IsCurrent():
		return p.options.newMatch(attributes, remote), true
	default:
		return newMismatch(remote), remote.Size > entry.Size()
	}
}

// isFromOtherDisk reports whether remote has the fingerprint of entry, but from another local device. The number of a shared one differs between hosts.
func isFromOtherDisk(entry *localsource.Entry, remote *exnode.File) bool {
	current := entry.Fingerprint()
	return fingerprint.IsSame(current, remote.SourceFingerprint) && !fingerprint.HasSameDevice(current, remote.SourceFingerprint) && !entry.IsOnSharedFilesystem()
}

// trustsTimes reports whether a matching fingerprint may stand for the bytes of entry. It never justifies a removal.
func (p *pipeline) trustsTimes(entry *localsource.Entry) bool {
	return !p.options.Checksum && !p.removals.isCandidate(entry.RelativePath) && entry.HasReliableTimes()
}

func (p *pipeline) compareContent(ctx context.Context, t task, remote listing.Entry) (c comparison, err error) {
	entry, file := t.Entry, t.NewReader()
	defer file.Close()
	// An output that repeats itself is no new version.
	if c = newMismatch(&remote.File); t.output == nil && p.isSuccessorOfRemoved(entry, remote) {
		return c, nil
	}
	c.prefix, err = p.findPrefix(ctx, entry, file, remote)
	isSame := c.prefix != nil && remote.Size == entry.Size() && entry.CheckUnchanged() == nil
	switch {
	case !isSame && p.isRemovedByOther(entry, remote):
		return p.options.newMatch(remote.Attributes, &remote.File), err
	case c.prefix == nil || remote.Size < entry.Size():
		return c, err
	case !isSame:
		return newMismatch(&remote.File), nil // the send stage saves the new version
	}
	attributes, err := readAttributes(entry)
	c = p.options.newMatch(attributes, &remote.File)
	c.saved.needsCommit = c.saved.needsCommit || isFromOtherDisk(entry, &remote.File) // a reboot may change the number, and the next put should skip the file
	return c, err
}

// isRemovedByOther reports whether entry has vanished because another Put has saved it as remote. It is then no new version.
func (p *pipeline) isRemovedByOther(entry *localsource.Entry, remote listing.Entry) bool {
	identity, _ := fingerprint.GetIdentity(remote.SourceFingerprint)
	// remote may have been read just before another shard had it marked.
	mayBeOnlyCopy := fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) || p.isSharded() && p.options.RemoveSource
	if !mayBeOnlyCopy || identity != entry.GetIdentity() || p.removals.isCandidate(entry.RelativePath) {
		return false
	}
	_, err := os.Lstat(entry.Path)
	return localsource.IsAbsent(err)
}

// isSuccessorOfRemoved reports whether entry is new since the removal of remote's source. It may still begin with
// the same bytes, as a log does that repeats its first line. The parts of one job may share a file.
func (p *pipeline) isSuccessorOfRemoved(entry *localsource.Entry, remote listing.Entry) bool {
	return p.options.RemoveSource && p.options.PartCount < 2 && remote.Size > 0 &&
		fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) && !remote.ModTime.Equal(entry.ModTime())
}

// findPrefix returns nil unless data, which is that of entry, begins with all bytes of remote.
func (p *pipeline) findPrefix(ctx context.Context, entry *localsource.Entry, data io.ReaderAt, remote listing.Entry) (*savedPrefix, error) {
	if remote.Type != exnode.TypeFile || remote.Size > entry.Size() || remote.Unreadable {
		return nil, nil
	}
	var shortCount, shortOffset int64 // of the last run of short extents
	err := checkDigests(ctx, data, func(yield func(exnode.Extent, error) bool) {
		for extent, err := range p.reader.Extents(ctx, remote) {
			if shortCount++; extent.Length >= shortExtentSize || extent.Offset == 0 {
				shortCount, shortOffset = 0, extent.End()
			}
			if !yield(extent, err) {
				return
			}
		}
	})
	switch {
	case errors.Is(err, errMismatch), connect.CodeOf(err) == connect.CodeNotFound:
		return nil, nil
	case err != nil:
		return nil, err
	case shortCount >= maxShortExtents && p.options.ExtentSize == 0 && remote.Size < entry.Size():
		return &savedPrefix{remote: remote, length: shortOffset}, nil
	default:
		return &savedPrefix{remote: remote, length: remote.Size}, nil
	}
}

// readAttributes returns attributes with no Type unless entry is savable.
func readAttributes(entry *localsource.Entry) (attributes exnode.Attributes, err error) {
	attributes = exnode.Attributes{Mode: entry.Mode().Perm(), ModTime: entry.ModTime()}
	switch entry.Mode().Type() {
	case 0:
		attributes.Type, attributes.SourceFingerprint = exnode.TypeFile, entry.Fingerprint()
	case fs.ModeDir:
		attributes.Type = exnode.TypeDirectory
	case fs.ModeSymlink:
		attributes.Type = exnode.TypeSymlink
		attributes.LinkTarget, err = os.Readlink(entry.Path)
	}
	return attributes, err
}

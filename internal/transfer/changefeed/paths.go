package changefeed

import (
	"context"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

func newPollRequest(resolvedRoot string, after exnode.Version, wait time.Duration) *pb.PollChangesRequest {
	return &pb.PollChangesRequest{Path: []byte(resolvedRoot), AfterRevision: uint64(after), WaitNanos: int64(wait), IncludeStaged: true}
}

// resolveRootAgain follows a symlink that has appeared in the path of a root that did not exist.
// If there is one, it returns the first response for its target instead of response.
func (f *Feed) resolveRootAgain(ctx context.Context, response *pb.PollChangesResponse) (*pb.PollChangesResponse, error) {
	resolved, exists, err := f.reader.ResolveEntry(ctx, f.root, true)
	if err == nil && resolved != f.resolvedRoot {
		response, err = f.reader.Files.PollChanges(ctx, newPollRequest(resolved, 0, 0))
	}
	if err != nil {
		return nil, err
	}
	f.withLock(func() {
		if f.awaitsRoot = !exists; resolved != f.resolvedRoot {
			f.resolvedRoot, f.revision = resolved, exnode.Version(response.GetRevision())
			f.queueScan(f.root, 0)
		}
	})
	return response, nil
}

// FollowRootLink takes a new target of a symlink in the root's path for a successor of the root, once the former one has been delivered.
// It returns that target, or "". It belongs to the goroutine of Poll, and must follow a call of that.
func (f *Feed) FollowRootLink(ctx context.Context) (target string) {
	if f.resolvedRoot == f.root || !f.IsCurrent() {
		return ""
	}
	target, exists, err := f.reader.ResolveEntry(ctx, f.root, true)
	if err != nil || !exists || target == f.resolvedRoot {
		return ""
	}
	for _, blocked := range f.discardItems(f.root, true) {
		f.consumer.ReportLoss(string(blocked.Path), false)
	}
	f.withLock(func() {
		f.resolvedRoot, f.vacancies[f.root] = target, f.revision
		f.queueScan(f.root, 0)
	})
	return target
}

// StatPaths is [listing.Reader.StatPaths] for paths at or below the root. It belongs to the goroutine of Poll.
func (f *Feed) StatPaths(ctx context.Context, paths []string, includeExtents bool) ([]listing.Entry, error) {
	resolvedPaths := make([]string, len(paths))
	for index, entryPath := range paths {
		resolvedPaths[index] = string(f.encodePath(entryPath))
	}
	return f.reader.StatPaths(ctx, resolvedPaths, includeExtents)
}

// findUnit returns the path of the unit that an entry is or lies in, or "". That is the outermost of the consumer's unit and the
// published output at outputPath, if any. A directory also stays a unit while it is being delivered, and once it has lost data.
// The caller holds the mutex.
func (f *Feed) findUnit(entryPath string, isDirectory bool, outputPath string) string {
	if !f.consumer.IsRequired(entryPath, isDirectory) {
		return ""
	}
	unit := f.consumer.FindUnit(entryPath, isDirectory)
	for ancestor := entryPath; ; ancestor = path.Dir(ancestor) {
		known := f.backlog[ancestor]
		isKept := known != nil && (known.isRunning || known.LossRevision != 0)
		if (ancestor == outputPath || isKept) && (unit == "" || len(ancestor) < len(unit)) {
			unit = ancestor
		}
		if ancestor == f.root {
			return unit
		}
	}
}

// findEntryUnit requires the mutex.
func (f *Feed) findEntryUnit(e entry) string {
	return f.findUnit(e.Path, e.isDirectory(), e.OutputPath)
}

// decodeOutputPath takes an output that contains the root for the root itself.
func (f *Feed) decodeOutputPath(outputPath string) string {
	switch {
	case outputPath == "":
		return ""
	case exnode.IsWithin(f.resolvedRoot, outputPath):
		return f.root
	default:
		return f.decodePath([]byte(outputPath))
	}
}

func (f *Feed) decodePath(path []byte) string {
	return listing.ReplaceRoot(string(path), f.resolvedRoot, f.root)
}

func (f *Feed) encodePath(path string) []byte {
	return []byte(listing.ReplaceRoot(path, f.root, f.resolvedRoot))
}

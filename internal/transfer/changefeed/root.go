package changefeed

import (
	"context"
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

// StatPaths is [listing.Reader.StatPaths] for paths at or below the root. It belongs to the goroutine of Poll.
func (f *Feed) StatPaths(ctx context.Context, paths []string, includeExtents bool) ([]listing.Entry, error) {
	resolvedPaths := make([]string, len(paths))
	for index, entryPath := range paths {
		resolvedPaths[index] = string(f.encodePath(entryPath))
	}
	return f.reader.StatPaths(ctx, resolvedPaths, includeExtents)
}

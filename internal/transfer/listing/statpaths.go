package listing

import (
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const maxPathsPerRequest = 1024

// StatPaths returns an entry for each of paths, in order. That of an absent path has an empty Path.
// No entry is read at an earlier revision than those that precede it.
func (r Reader) StatPaths(ctx context.Context, paths []string, includeExtents bool) (entries []Entry, _ error) {
	for len(entries) < len(paths) {
		request, sentAt := &pb.StatBatchRequest{IncludeExtents: includeExtents, OmitReplicas: r.OmitReplicas}, time.Now()
		for _, path := range paths[len(entries):min(len(paths), len(entries)+maxPathsPerRequest)] {
			request.Paths = append(request.Paths, []byte(path))
		}
		response, err := r.Files.StatBatch(ctx, request)
		if err != nil {
			return nil, err
		} else if fileCount := len(response.GetFiles()); fileCount == 0 || fileCount > len(request.GetPaths()) {
			return nil, fmt.Errorf("manager returned %d entries for %d paths", fileCount, len(request.GetPaths()))
		}
		depots := pbconv.NewDepotTable(response.GetDepots())
		for _, file := range response.GetFiles() {
			entry, err := DecodeEntry(file, depots, sentAt)
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

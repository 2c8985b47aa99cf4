package maintenanceservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sort"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxStatusFiles is the number of files that a status names.
const maxStatusFiles = 20

// maxDamagedFilePage keeps a page of the longest paths within the size of a message.
const maxDamagedFilePage = 2000

// ListDamagedFiles returns a page of the files that have extents below k, the worst first, or their sums for some trees.
func (s *Service) ListDamagedFiles(ctx context.Context, request *pb.ListDamagedFilesRequest) (*pb.ListDamagedFilesResponse, error) {
	if request.GetOffset() != 0 {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this client is too old to list more than one page of damaged files; upgrade it to the managers' release"))
	}
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	survey, _, err := s.surveyDamage(ctx, view)
	if err != nil {
		return nil, err
	}
	if paths := request.GetSummedPaths(); len(paths) > 0 {
		sums, err := sumDamage(ctx, view, survey.Ranking, paths)
		isPartial := survey.IsPartial || survey.IsTruncated()
		return &pb.ListDamagedFilesResponse{Files: sums, TotalFiles: survey.FileCount, IsPartial: isPartial}, err
	}
	if after := decodeRank(request.GetAfter()); request.GetAfter() != nil && endsBefore(survey, after) {
		if survey, err = s.surveyLaterRanks(ctx, view, after); err != nil {
			return nil, err
		}
	}
	start := findPageStart(survey.Ranking, request.GetAfter())
	remaining := survey.Ranking[start:]
	files, err := describeDamagedFiles(ctx, view, remaining[:min(len(remaining), int(request.GetLimit()), maxDamagedFilePage)])
	return &pb.ListDamagedFilesResponse{
		Files: files, PrecedingFiles: survey.SkippedCount + int64(start), TotalFiles: survey.FileCount, IsPartial: survey.IsPartial,
	}, err
}

// sumDamage returns the damage at or below each of paths. It holds the descriptions of only one page of ranking at a time.
func sumDamage(ctx context.Context, view *catalog.View, ranking []plan.DamagedContent, paths [][]byte) ([]*pb.DamagedFile, error) {
	if len(paths) > maxDamagedFilePage {
		err := fmt.Errorf("summed_paths has %d elements, and the limit is %d", len(paths), maxDamagedFilePage)
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	sums, sumsByPath := make([]*pb.DamagedFile, len(paths)), map[string]*pb.DamagedFile{}
	for index, root := range paths {
		sums[index] = &pb.DamagedFile{Path: root}
		sumsByPath[string(root)] = sums[index]
	}
	for page := range slices.Chunk(ranking, maxDamagedFilePage) {
		files, err := describeDamagedFiles(ctx, view, page)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, file := range files {
			// The description of a file that the caller may not see is no absolute path.
			for root := string(file.GetPath()); len(root) > 1 && path.IsAbs(root); root = path.Dir(root) {
				if sum := sumsByPath[root]; sum != nil {
					sum.UnderReplicatedExtents += file.GetUnderReplicatedExtents()
					sum.LostExtents += file.GetLostExtents()
				}
			}
		}
	}
	return sums, nil
}

func decodeRank(file *pb.DamagedFile) plan.DamagedContent {
	return plan.DamagedContent{
		Content: exnode.ContentID(file.GetContentId()),
		Damage:  plan.Damage{UnderReplicatedExtents: file.GetUnderReplicatedExtents(), LostExtents: file.GetLostExtents()},
	}
}

func findPageStart(ranking []plan.DamagedContent, after *pb.DamagedFile) int {
	last := decodeRank(after)
	return sort.Search(len(ranking), func(index int) bool { return after == nil || plan.CompareRanks(ranking[index], last) > 0 })
}

// describeDamagedFiles gives a file its path only if the caller may see that path.
func describeDamagedFiles(ctx context.Context, view *catalog.View, ranking []plan.DamagedContent) (files []*pb.DamagedFile, _ error) {
	access := view.NewAccess(catalog.GetCaller(ctx))
	for _, damaged := range ranking {
		description := fmt.Sprintf("(content %d, which has been purged)", damaged.Content)
		content, found, err := view.GetContent(damaged.Content)
		if found {
			description, err = view.DescribeContent(access, content)
		}
		if err != nil {
			return nil, err
		}
		files = append(files, &pb.DamagedFile{
			Path: []byte(description), ContentId: uint64(damaged.Content), UnderReplicatedExtents: damaged.UnderReplicatedExtents, LostExtents: damaged.LostExtents,
		})
	}
	return files, nil
}

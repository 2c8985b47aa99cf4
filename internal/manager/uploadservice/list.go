package uploadservice

import (
	"cmp"
	"context"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListUploads describes the uploads to a tree, and the ended ones that have left it unfinished.
func (s *Service) ListUploads(ctx context.Context, request *pb.ListUploadsRequest) (*pb.ListUploadsResponse, error) {
	view, err := s.catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	access, response := view.NewAccess(catalog.GetCaller(ctx)), &pb.ListUploadsResponse{}
	if response.Uploads, err = view.ListUploads(access, string(request.GetPath())); err == nil && request.GetIncludeMissing() {
		response.MissingPaths, err = access.ListMissingPaths(string(request.GetPath()))
	}
	for _, info := range response.GetUploads() {
		upload, _, uploadErr := view.GetUpload(catalog.UploadID(info.GetId()))
		run, runErr := view.DescribeAttempt(upload)
		info.Run, info.Shard, err = run, upload.Shard, cmp.Or(err, uploadErr, runErr)
	}
	return response, cmp.Or(err, view.RedactUploadSizes(access, response.GetUploads()), view.TruncateHiddenRoots(access, response.GetUploads(), string(request.GetPath())))
}

// AbortUploads ends the uploads to a tree, and clears its marks.
func (s *Service) AbortUploads(ctx context.Context, request *pb.AbortUploadsRequest) (*pb.AbortUploadsResponse, error) {
	result, err := s.catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_AbortUploads{AbortUploads: request}})
	if err != nil {
		return nil, err
	}
	view := s.catalog.OpenLocalView()
	defer view.Close()
	access, uploads := view.NewAccess(catalog.GetCaller(ctx)), result.GetAbortUploads().GetUploads()
	return result.GetAbortUploads(), cmp.Or(view.RedactUploadSizes(access, uploads), view.TruncateHiddenRoots(access, uploads, string(request.GetPath())))
}

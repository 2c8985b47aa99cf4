package uploadservice

import (
	"cmp"
	"context"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FinishRun returns once managers at k sites have the step, which may have published outputs.
func (s *Service) FinishRun(ctx context.Context, request *pb.FinishRunRequest) (*pb.FinishRunResponse, error) {
	result, err := s.catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_FinishRun{FinishRun: request}})
	if err != nil {
		return nil, err
	}
	view := s.catalog.OpenLocalView()
	upload, _, err := view.GetUpload(catalog.UploadID(request.GetToken().GetId()))
	siteCount := cmp.Or(upload.Policy.MinReplicas, view.Settings().DefaultReplicas)
	view.Close()
	if err != nil {
		return nil, err
	}
	return result.GetFinishRun(), s.catalog.WaitDurable(ctx, catalog.Revision(result.GetRevision()), siteCount)
}

// ListStagedOutputs returns one page of the outputs that an upload has yet to see published.
func (s *Service) ListStagedOutputs(ctx context.Context, request *pb.ListStagedOutputsRequest) (*pb.ListStagedOutputsResponse, error) {
	view, err := s.catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	upload, err := view.RequireUpload(request.GetToken(), catalog.GetCaller(ctx).GetName())
	if err != nil {
		return nil, err
	}
	response, err := view.ListStagedOutputs(upload, request)
	if err == nil {
		response.Run, err = view.GetRunStatus(upload)
	}
	return response, err
}

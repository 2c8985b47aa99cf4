package upload

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// ConcatenateOptions are as in package client. Of Options, only IfVersion, RequiredDirectory and KeepMode apply.
type ConcatenateOptions struct {
	Options
	KeepMinReplicas bool
	ReplaceParts    func(unsaved map[exnode.ContentID]bool) error
}

// Concatenate atomically replaces the saved files parts by one file that has their bytes, in
// order, and the policy of the first without its retention. No data moves. It fails if a part's Content has changed.
func (e *Engine) Concatenate(ctx context.Context, parts []exnode.File, remotePath string, attributes exnode.Attributes, options ConcatenateOptions) (exnode.Version, error) {
	attributes.Type = exnode.TypeFile
	var response *pb.ConcatenateResponse
	sendRequest := func() (err error) {
		response, err = e.cluster.Uploads.Concatenate(ctx, options.newRequest(parts, remotePath, attributes))
		return err
	}
	// The catalog refuses while a part is below k, which repair may correct.
	err := e.cluster.RetryWhileRefused(ctx, nil, func() error {
		requestErr := sendRequest()
		if connect.CodeOf(requestErr) != connect.CodeResourceExhausted || options.ReplaceParts == nil {
			return requestErr
		}
		contents := make([]exnode.ContentID, len(parts))
		for index, part := range parts {
			contents[index] = part.Content
		}
		unsaved, err := e.cluster.FindUnsaved(ctx, contents)
		if err != nil || len(unsaved) == 0 {
			return cmp.Or(err, requestErr)
		}
		if err := options.ReplaceParts(unsaved); err != nil {
			return err
		}
		return sendRequest()
	})
	return exnode.Version(response.GetVersion()), err
}

func (o ConcatenateOptions) newRequest(parts []exnode.File, remotePath string, attributes exnode.Attributes) *pb.ConcatenateRequest {
	request := &pb.ConcatenateRequest{
		RequestId: managerclient.NewRequestID(), Destination: []byte(remotePath), Commit: o.newCommit(attributes, 0), KeepsMinReplicas: o.KeepMinReplicas,
	}
	for _, part := range parts {
		request.Sources = append(request.Sources, &pb.ConcatenateRequest_Source{Path: []byte(part.Path), ContentId: uint64(part.Content)})
		request.Commit.Size += part.Size
	}
	return request
}

package client

import (
	"context"

	"github.com/suvela/depotfs/internal/transfer/upload"
)

// RunUploadBatch keeps directories unfinished while runUploads saves into them with several calls, which must use its context.
// If it fails or the process is killed, they stay so until a batch with the same identity succeeds.
// directories must not be empty. Those below their common ancestor must exist.
func (c *Client) RunUploadBatch(ctx context.Context, directories []string, identity string, runUploads func(context.Context) error) error {
	cleaned := make([]string, len(directories))
	for index, directory := range directories {
		var err error
		if cleaned[index], err = cleanPath(directory); err != nil {
			return classifyError(err)
		}
	}
	return classifyError(c.uploads.RunBatch(ctx, cleaned, identity, upload.Options{}, runUploads))
}

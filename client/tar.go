package client

import (
	"context"
	"io"

	"github.com/suvela/depotfs/internal/transfer/download"
)

// GetTar is [Client.Get] into a POSIX tar archive, whose members start with the name of remotePath. It writes no local
// file, and only verified bytes. After an error the archive ends inside a member, so that tar rejects it.
// options must not have Follow, Shard or OnDryRun.
func (c *Client) GetTar(ctx context.Context, remotePath string, output io.Writer, options GetOptions) (GetResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		_ = download.WriteFailedTar(output) // err is the cause
		return GetResult{}, err
	}
	c.hints.PrepareDownload()
	defer c.startSpeedReports(c.depots.network.Receive, options.OnSpeedReport)()
	result, err := c.downloads.GetTar(ctx, remotePath, output, options.toInternal())
	return GetResult(result), classifyError(err)
}

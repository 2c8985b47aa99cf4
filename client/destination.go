package client

import (
	"context"

	"github.com/suvela/depotfs/internal/transfer/listing"
)

// ResolveDestination is [Client.ResolvePath], or without followsLast [Client.ResolveParent], for a path at which the caller is
// going to save. It fails with [ErrPermission] at another user's symlink where the caller had a private directory.
func (c *Client) ResolveDestination(ctx context.Context, remotePath string, followsLast bool) (string, error) {
	if _, err := cleanPath(remotePath); err != nil {
		return "", err
	}
	resolved, err := listing.Reader{Files: c.files}.ResolveDestination(ctx, remotePath, followsLast)
	return resolved, classifyError(err)
}

package client

import "context"

// StatPrefixes returns the entries at "/a", "/a/b" and so on up to remotePath, normally from one request.
// The result ends before the first of them that does not exist, which is not an error. A regular
// file includes its first extent, as from [Client.StatRange].
func (c *Client) StatPrefixes(ctx context.Context, remotePath string) ([]Entry, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return nil, err
	}
	entries, err := c.exNodes.StatPrefixes(ctx, remotePath)
	return entries, classifyError(err)
}

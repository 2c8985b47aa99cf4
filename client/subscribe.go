package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/suvela/depotfs/internal/transfer/subscription"
)

// SubscribeOptions configures [Client.Subscribe]. Every field is optional.
type SubscribeOptions struct {
	// Include and Exclude are as in [GetOptions]. An output is the outermost file or
	// directory that an Include matches, or without Include each published output and each file outside those.
	Include, Exclude []string
	// FromNow skips what exists at the first start.
	FromNow bool
	// Shard selects the outputs whose paths hash to it. They are delivered into the subdirectory shard-INDEX-of-COUNT.
	Shard Shard
	// InPlace and FollowLocalLinks are as in [GetOptions].
	InPlace, FollowLocalLinks bool
	// OnDelivered is called for each output once it is whole and on disk. An error ends the subscription.
	OnDelivered func(localPath string) error
	// Process is then called for one output at a time, while downloads go on. After an error or a restart, the call is repeated.
	// To go on after a failure, as "subscribe --exec" does, return nil.
	Process func(ctx context.Context, localPath string) error
	// OnNotice is told what the subscription waits for or may not read, and what was removed before it arrived. It may be called concurrently.
	OnNotice func(message string)
}

// Subscribe delivers each output below remotePath into localDirectory, until ctx ends, and then returns nil. It
// outlasts outages and a full disk. Its position is stored in localDirectory, so a later call continues from it.
// An output that changes is delivered again, and one that the user has deleted is not.
func (c *Client) Subscribe(ctx context.Context, remotePath, localDirectory string, options SubscribeOptions) error {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return err
	}
	if options.OnDelivered == nil {
		options.OnDelivered = func(string) error { return nil }
	}
	if options.OnNotice == nil {
		options.OnNotice = func(string) {}
	}
	return classifyError(subscription.Run(ctx, subscription.Config{
		Files: c.files, Downloads: c.downloads, Cluster: fmt.Sprintf("%.16x", sha256.Sum256(c.dialer.Credentials.Authority.RawSubjectPublicKeyInfo)),
		RemoteRoot: remotePath, LocalDirectory: filepath.Clean(localDirectory), Include: options.Include, Exclude: options.Exclude, FromNow: options.FromNow,
		InPlace: options.InPlace, FollowLocalLinks: options.FollowLocalLinks, Shard: options.Shard,
		OnDelivered: options.OnDelivered, Process: options.Process, OnNotice: options.OnNotice,
	}))
}

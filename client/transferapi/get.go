package transferapi

import (
	"time"

	"github.com/suvela/depotfs/internal/base/shard"
)

// GetOptions selects what Client.Get fetches.
type GetOptions struct {
	// Include and Exclude are glob patterns, in which "**" spans directories. A pattern with a "/" matches the path
	// relative to the downloaded root, or the whole remote path; any other matches a name at any depth. One that ends
	// in "/" matches only directories. A match on a directory covers its contents. Exclude wins, and an empty Include
	// selects everything. An Include that matches nothing is an client.ErrNotFound.
	Include, Exclude []string
	// Follow downloads files while they are being uploaded, and returns once
	// everything is delivered and no upload has been open for Linger.
	Follow bool
	Linger time.Duration
	// Partial accepts a tree that an upload has not finished, and also downloads its unpublished outputs. Otherwise
	// Get delivers what is saved or published, and then fails with client.ErrConflict and an client.UnfinishedError.
	Partial bool
	// SkipSync returns without waiting for the disk, which mostly speeds up small files
	// (journal/download-writes.md). It is off because a power cut can then leave wrong
	// bytes under a final name. Set it for a scratch copy that would not outlive a crash.
	SkipSync bool
	// InPlace overwrites a file that may be written but not replaced, as in a sticky or read-only directory.
	// It is off because a kill or a power cut during that copy leaves neither version.
	InPlace bool
	// FollowLocalLinks accepts a local path through a symlink that has the name of a component of the remote path.
	// It is off because an earlier download may have created that symlink, with a target that its uploader chose.
	FollowLocalLinks bool
	// Shard makes Get fetch only its share into a destination that several hosts write; see docs/shards.md.
	// The result then counts that share. It cannot be combined with Follow or OnDryRun.
	Shard shard.Shard
	// OnProgress, if set, is called often, never concurrently. It must not block.
	OnProgress func(Progress)
	// OnNotice, if set, is told what the download waits for, and what the destination
	// did not allow, such as setting permissions. It is never called concurrently, and must not block.
	OnNotice func(message string)
	// OnSpeedReport, if set, is told every second, and once at the end, what limits the rate. It must not block.
	OnSpeedReport func(SpeedReport)
	// OnDryRun, if set, makes the call a dry run, which writes nothing and reads no depot. It is called for each file
	// and symlink that would be written, and the result is what a download would return. It cannot be combined with Follow.
	OnDryRun func(remotePath string, size int64)
}

// GetResult counts the regular files that a download delivered.
type GetResult struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// TransferredBytes leaves out what the destination already had.
	TransferredBytes int64 `json:"transferred_bytes"`
	// AwaitsShards means that a shard has its share, and that others have yet to deliver theirs.
	AwaitsShards bool `json:"awaits_shards,omitempty"`
}

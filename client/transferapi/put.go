package transferapi

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
)

// PutOptions selects how files are saved. The zero value selects the cluster's defaults.
type PutOptions struct {
	// Replicas is k, the least number of sites that hold each extent. If it is zero, a file has the k of the one
	// that it replaces. It always keeps that one's added replicas and pinned sites.
	Replicas int
	// Sites each get one replica.
	Sites []exnode.Site
	// Retention, if set, removes the files that long after they are saved. It never shortens the life of an unchanged file.
	Retention time.Duration
	// ExtentSize, if set, replaces the automatic choice. Copies keep the extents of their source.
	ExtentSize int64
	// IfVersion and RequiredDirectory are conditions; see package client. IfVersion needs a single file.
	IfVersion         *exnode.Version
	RequiredDirectory string
	// KeepMode gives a new content the mode of the regular file that it replaces, if any, instead of its source's.
	// It is implied for a stream without GetAttributes.
	KeepMode bool
	// Checksum makes Put compare the content of every file, whatever its times say.
	Checksum bool
	// SkipExisting makes Put skip a file whose source has an unchanged status, without a read of that or of its replicas, and count it in
	// [PutResult.UncheckedFiles]. Silent damage is then left to the audit. It excludes Checksum and RemoveSource.
	SkipExisting bool
	// Include and Exclude select what Put saves. They are patterns as in [GetOptions], relative to each local directory.
	// Put fails with client.ErrNotFound if an include matches nothing.
	Include, Exclude []string
	// Watch, if set, makes Put follow its sources. It then waits out outages of any length.
	Watch *WatchOptions
	// Outputs have the form SIGNAL:PATTERN, where SIGNAL is "rename", "marker" or "next", and "#" in PATTERN matches a counter.
	// Put stages each file or directory that one matches, and publishes it as a whole once it is complete; see docs/outputs.md.
	Outputs []string
	// Atomic makes the source one output, which appears at the destination, or replaces it, only once all of it is saved.
	Atomic bool
	// If PartCount is set, the source is part number Part, from 0, of a tree that several hosts write. An output is published once
	// all parts have it or have passed it. Attempt is an ID that all parts of one job share, and that no other job has.
	Part, PartCount int
	Attempt         string
	// Shard makes Put send only its share of a source that several hosts read; see docs/shards.md. The result then counts that share.
	Shard shard.Shard
	// RemoveSource makes Put remove each local file and symbolic link once exactly that version is saved, and each output as a whole once it
	// is published. A watch removes only outputs until its run has succeeded. Put keeps, with a notice, a file that has changed since or
	// is known to have a writer. Where it cannot detect writers, as on a shared file system, only a signal other than age lets a file go.
	RemoveSource bool
	// Partial makes Put leave the destination directory unfinished, for a later Put to continue and finish.
	// It makes Import save the export of an unfinished tree as a finished one. Otherwise Import saves all
	// that the export has, leaves the same directories unfinished, and fails with client.ErrConflict and an client.UnfinishedError.
	Partial bool
	// DryRun makes Put change nothing. It reports the files that it would send to OnAction, and counts only those.
	DryRun bool
	// OnAction, OnProgress and OnNotice, if set, are called from one goroutine at a time and must not block.
	// A notice says why the upload is waiting, or names a file that it left out or that may be incomplete.
	OnAction   func(PutAction)
	OnProgress func(Progress)
	OnNotice   func(message string)
	// OnSpeedReport, if set, is told every second, and once at the end, what limits the rate. It must not block.
	OnSpeedReport func(SpeedReport)
}

// WatchOptions make Client.Put save the entries of its sources as they appear.
type WatchOptions struct {
	// MinAge is how long an entry must stay unchanged before it is saved, unless a rename or a marker has completed
	// its output. A file also waits while a process of this host has it open for writing.
	MinAge time.Duration
	// UntilFile, if set, is a local path. Once it holds a status, Put saves the rest and returns. Unless it holds
	// exactly 0 or is a directory, Put then removes nothing more, leaves the run unfinished, and fails.
	UntilFile string
	// ByAge makes each file that no element of [PutOptions.Outputs] matches an output, which is complete once unchanged for MinAge.
	ByAge bool
	// KeepLast is how many of the newest published outputs of each pattern RemoveSource leaves until the run has succeeded. Nil selects 1.
	KeepLast *int
	// StartTime, if set, replaces the call of Put as the start of the attempt. Neither "next" nor success completes what was written earlier.
	StartTime time.Time
}

// PutAction is something that Put has done to a regular file, or would do in a dry run.
type PutAction struct {
	// Kind is "save", "remove" for the removal of the local file, or "publish" for an output, which may be a directory.
	Kind       string `json:"action"`
	LocalPath  string `json:"local_path"`
	RemotePath string `json:"path"`
	Size       int64  `json:"size"`
}

// PutResult counts the regular files that are saved, whether or not they had to be sent.
type PutResult struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// TransferredBytes is what this client sent to depots, repeats included.
	TransferredBytes int64 `json:"transferred_bytes"`
	// RepeatedBytes is the part of TransferredBytes that was sent again because a depot failed or was slow.
	RepeatedBytes int64 `json:"repeated_bytes,omitempty"`
	// ExpiringFiles is the part of Files that has a retention.
	ExpiringFiles int64 `json:"expiring_files,omitempty"`
	// FilesMadePermanent is the part of Files that has no retention, at a path whose file had one.
	FilesMadePermanent int64 `json:"files_made_permanent,omitempty"`
	// UncheckedFiles is the part of Files that SkipExisting has skipped without a read of their replicas.
	UncheckedFiles int64 `json:"unchecked_files,omitempty"`
	// IncompletePaths are the first of the IncompleteOutputs that were never completed, and that the close of the run has kept as .NAME.~incomplete~.
	IncompleteOutputs int64    `json:"incomplete_outputs,omitempty"`
	IncompletePaths   []string `json:"incomplete_paths,omitempty"`
	// Version and Content are set if the source is a single file.
	Version exnode.Version   `json:"version,omitempty"`
	Content exnode.ContentID `json:"-"`
	// AwaitsShards means that a shard has saved its share, and has left the completion of the transfer to another.
	AwaitsShards bool `json:"awaits_shards,omitempty"`
}

package client

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload"
)

// PutOptions selects how files are saved. The zero value selects the cluster's defaults.
type PutOptions struct {
	// Replicas is k, the least number of sites that hold each extent.
	Replicas int
	// Sites each get one replica.
	Sites []exnode.Site
	// Retention, if set, removes the files that long after they are saved.
	Retention time.Duration
	// ExtentSize, if set, replaces the automatic choice. Copies keep the extents of their source.
	ExtentSize int64
	// IfVersion and RequiredDirectory are conditions; see the package documentation. IfVersion needs a single file.
	IfVersion         *exnode.Version
	RequiredDirectory string
	// VerifyAll makes Put and Import have every file that they would skip re-read on its depots. By
	// default, beyond the first 8 GiB, depots skip what they verified in the last half repair window.
	VerifyAll bool
	// OnProgress and OnNotice, if set, are called from one goroutine at a time and must not block.
	// A notice says why the upload is waiting, or that it left out a special file.
	OnProgress func(PutProgress)
	OnNotice   func(message string)
}

func (o PutOptions) toInternal() upload.Options {
	options := upload.Options{
		Replicas: o.Replicas, Sites: o.Sites, Retention: o.Retention, ExtentSize: o.ExtentSize,
		IfVersion: o.IfVersion, RequiredDirectory: o.RequiredDirectory, VerifyAll: o.VerifyAll, OnNotice: o.OnNotice,
	}
	if o.OnProgress != nil {
		options.OnProgress = func(progress upload.Progress) { o.OnProgress(PutProgress(progress)) }
	}
	return options
}

// Options is the field name under which [PutStreamOptions] embeds [PutOptions].
type Options = PutOptions

// PutStreamOptions are the options of [Client.PutStream].
type PutStreamOptions struct {
	Options
	// SizeHint, if set, is the expected length. An upload that cannot fit is then refused early.
	SizeHint int64
	// FailsFollowers makes readers that follow the destination fail if this upload does, for the
	// next T or until the file is saved. By default a failed stream leaves no trace.
	FailsFollowers bool
	// GetAttributes, if set, is called at the end of the input. It supplies the file's mode,
	// modification time and metadata, or an error that aborts the upload.
	GetAttributes func() (exnode.Attributes, error)
}

func (o PutStreamOptions) toInternal() upload.StreamOptions {
	return upload.StreamOptions{Options: o.Options.toInternal(), SizeHint: o.SizeHint, FailsFollowers: o.FailsFollowers, GetAttributes: o.GetAttributes}
}

// PutProgress is the state of an upload. The totals grow while the source is scanned.
type PutProgress struct {
	Files, TotalFiles int64
	Bytes, TotalBytes int64
}

// PutResult counts the regular files that are saved, whether or not they had to be sent.
type PutResult struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// TransferredBytes is what this client sent to depots, repeats included.
	TransferredBytes int64 `json:"transferred_bytes"`
	// RepeatedBytes is the part of TransferredBytes that was sent again because a depot failed or was slow.
	RepeatedBytes int64 `json:"repeated_bytes,omitempty"`
	// Version and Content are set if the source is a single file.
	Version exnode.Version   `json:"version,omitempty"`
	Content exnode.ContentID `json:"-"`
}

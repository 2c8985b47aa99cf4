package client

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download"
)

// ChecksumOptions are the options of [Client.Checksum].
type ChecksumOptions struct {
	// OnlyMD5 avoids reading a file whose MD5 is stored. Its SHA-256 may then be empty.
	OnlyMD5 bool
	// Partial accepts a tree that an upload has not finished.
	Partial bool
}

// ChecksumResult counts the regular files whose digests [Client.Checksum] has found.
type ChecksumResult struct {
	Files int64
	// ComputedFiles had to be read.
	ComputedFiles int64
	// UnstoredFiles will have to be read again, because the caller may not write them, or they were replaced meanwhile.
	UnstoredFiles int64
}

// Checksum calls onFile with each regular file at or below remotePath, in the order of List, and with its Checksums
// set. It reads the files whose digests are not stored yet, and stores them. Managers cannot verify a digest, so they
// accept it only from a caller who may write the file. A file that fails does not stop the others; an error of onFile does.
func (c *Client) Checksum(ctx context.Context, remotePath string, options ChecksumOptions, onFile func(exnode.File) error) (ChecksumResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return ChecksumResult{}, err
	}
	result, err := c.downloads.Checksum(ctx, remotePath, download.ChecksumOptions{NeedsSHA256: !options.OnlyMD5, Partial: options.Partial, OnFile: onFile})
	return ChecksumResult(result), classifyError(err)
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// MakeDirectory creates a directory and any missing parents. It reports
// whether the directory is new; an existing one is left unchanged.
func (c *Client) MakeDirectory(ctx context.Context, remotePath string, metadata map[string]string) (created bool, err error) {
	return c.makeDirectory(ctx, remotePath, metadata, &pb.MakeDirectoryRequest{})
}

// DirectoryOptions are the conditions of [Client.SetDirectoryMetadata]; see the package documentation.
type DirectoryOptions struct {
	RequiredDirectory string
}

// SetDirectoryMetadata is [Client.MakeDirectory], but it replaces the metadata
// of an existing directory, which only its owner or an admin may do.
func (c *Client) SetDirectoryMetadata(ctx context.Context, remotePath string, metadata map[string]string, options DirectoryOptions) error {
	request := &pb.MakeDirectoryRequest{ReplaceMetadata: true, RequiredDirectory: []byte(options.RequiredDirectory)}
	_, err := c.makeDirectory(ctx, remotePath, metadata, request)
	return err
}

func (c *Client) makeDirectory(ctx context.Context, remotePath string, metadata map[string]string, request *pb.MakeDirectoryRequest) (created bool, err error) {
	remotePath, err = cleanPath(remotePath)
	if err != nil {
		return false, err
	}
	attributes := exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o755, ModTime: time.Now(), Metadata: metadata}
	request.RequestId, request.Path, request.Attributes = managerclient.NewRequestID(), []byte(remotePath), pbconv.EncodeAttributes(attributes)
	response, err := c.files.MakeDirectory(ctx, request)
	return response.GetCreated(), classifyError(err)
}

// Move atomically renames a file or tree to exactly destination, and returns the number of entries moved. No data is
// copied. A file replaces a file, which goes to the trash, and a directory is merged into a directory unless a file's name clashes.
// An entry that leaves a private directory gets a mode that keeps it private.
func (c *Client) Move(ctx context.Context, source, destination string) (entryCount int64, err error) {
	moved, err := c.MoveTree(ctx, source, destination)
	return moved.Entries, err
}

// MoveTree is [Client.Move], but also counts the entries that got a stricter mode. It counts no bytes.
func (c *Client) MoveTree(ctx context.Context, source, destination string) (moved TreeSize, err error) {
	return c.moveEntry(ctx, source, destination, false)
}

// MoveToExistingDirectory is [Client.MoveTree], but fails with [ErrNotFound] instead of creating the parent of destination.
func (c *Client) MoveToExistingDirectory(ctx context.Context, source, destination string) (moved TreeSize, err error) {
	return c.moveEntry(ctx, source, destination, true)
}

// MoveToResolvedDestination is [Client.MoveTree] to the path that resolve returns. isImplied means that resolve chose
// the path only because its parent is a directory now. If that has gone before the move, resolve is called once more.
func (c *Client) MoveToResolvedDestination(ctx context.Context, source string, resolve func() (destination string, isImplied bool, err error)) (destination string, moved TreeSize, err error) {
	for isRepeated := false; ; isRepeated = true {
		destination, isImplied, err := resolve()
		if err != nil {
			return "", TreeSize{}, err
		}
		move := c.MoveTree
		if isImplied {
			move = c.MoveToExistingDirectory
		}
		if moved, err := move(ctx, source, destination); isRepeated || !isImplied || !errors.Is(err, ErrNotFound) {
			return destination, moved, err
		}
	}
}

func (c *Client) moveEntry(ctx context.Context, source, destination string, requiresParent bool) (moved TreeSize, err error) {
	if source, err = cleanPath(source); err != nil {
		return moved, err
	}
	if destination, err = cleanPath(destination); err != nil {
		return moved, err
	}
	err = c.changeCurrentEntry(ctx, source, func(ifVersion exnode.Version) error {
		request := &pb.MoveRequest{RequestId: managerclient.NewRequestID(), Source: []byte(source), Destination: []byte(destination), IfSourceVersion: uint64(ifVersion)}
		if requiresParent {
			request.RequiredDirectory = []byte(path.Dir(destination))
		}
		response, err := c.files.Move(ctx, request)
		moved = TreeSize{Entries: response.GetEntries(), RestrictedEntries: response.GetRestrictedEntries()}
		return classifyError(err)
	})
	return moved, err
}

// maxConditionalAttempts bounds the attempts at a path that keeps changing. The next one has no condition.
const maxConditionalAttempts = 4

// RemoveOptions selects what [Client.Remove] may remove.
type RemoveOptions struct {
	// Recursive removes a directory with its contents. Otherwise it must be empty.
	Recursive bool
	// ExpectedType, if set, treats an entry of any other type as not found.
	ExpectedType exnode.FileType
	// IfVersion is a condition; see the package documentation. It must not be version zero.
	IfVersion *exnode.Version
	// IfFinished causes [ErrPrecondition] for a directory that is unfinished, or into which a tree is being saved.
	IfFinished bool
	// IfRecreatable causes [ErrPrecondition] for a directory whose permissions a later write below its path might not
	// restore: one that is another user's or that its group may write, unless it has the mode of an implicit parent.
	IfRecreatable bool
	// Purge bypasses the trash, so that nothing can be restored. Depots free the replicas in the background.
	Purge bool
	// DryRun checks and counts the removal, but changes nothing.
	DryRun bool
}

// Remove atomically moves a file or tree to the trash, and returns the number of entries removed.
func (c *Client) Remove(ctx context.Context, remotePath string, options RemoveOptions) (entryCount int64, err error) {
	if remotePath, err = cleanPath(remotePath); err != nil {
		return 0, err
	}
	if options.IfVersion != nil {
		if *options.IfVersion == 0 {
			return 0, fmt.Errorf("%w: IfVersion is 0, but a path that does not exist cannot be removed", ErrInvalid)
		}
		return c.sendRemoval(ctx, remotePath, options, *options.IfVersion)
	}
	if options.DryRun {
		return c.sendRemoval(ctx, remotePath, options, 0)
	}
	err = c.changeCurrentEntry(ctx, remotePath, func(ifVersion exnode.Version) (err error) {
		entryCount, err = c.sendRemoval(ctx, remotePath, options, ifVersion)
		return err
	})
	return entryCount, err
}

// changeCurrentEntry calls change with the version of remotePath, and again after a conflict. A request can reach a
// manager long after its call has failed. With that condition, it cannot affect what has been saved at the path since.
func (c *Client) changeCurrentEntry(ctx context.Context, remotePath string, change func(ifVersion exnode.Version) error) error {
	for range maxConditionalAttempts {
		entry, err := c.Stat(ctx, remotePath)
		if errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		// Every entry is newer than version 1. After any other failure of the lookup, the change reports its own error.
		if err := change(max(entry.Version, 1)); !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return change(0)
}

// sendRemoval has no version condition if ifVersion is zero.
func (c *Client) sendRemoval(ctx context.Context, remotePath string, options RemoveOptions, ifVersion exnode.Version) (entryCount int64, _ error) {
	response, err := c.files.Remove(ctx, &pb.RemoveRequest{
		RequestId: managerclient.NewRequestID(), Path: []byte(remotePath), Recursive: options.Recursive, Purge: options.Purge, DryRun: options.DryRun,
		ExpectedType: pbconv.EncodeFileType(options.ExpectedType), IfVersion: uint64(ifVersion), IfFinished: options.IfFinished, IfRecreatable: options.IfRecreatable,
	})
	return response.GetEntries(), classifyError(err)
}

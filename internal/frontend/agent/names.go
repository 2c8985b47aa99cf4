package agent

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// entryReply describes an entry. Names are bytes, because they need not be UTF-8.
type entryReply struct {
	// RelativePath is empty for the path of the request itself.
	RelativePath []byte      `json:"relative_path,omitempty"`
	Type         string      `json:"type"`
	Size         int64       `json:"size"`
	Mode         fs.FileMode `json:"mode"`
	Owner        string      `json:"owner"`
	ModTime      float64     `json:"mtime"`
	LinkTarget   []byte      `json:"destination,omitempty"`
	Handle       string      `json:"handle,omitempty"`
	// ResolvedPath is set by openFile. A read passes it back, so that the files beside it can be read ahead.
	ResolvedPath []byte `json:"resolved_path,omitempty"`
	// Content is set by openFile on request, for a file of at most one block.
	Content []byte `json:"content,omitempty"`
}

func (c *call) describeEntry(entry client.Entry) entryReply {
	return entryReply{
		Type: string(entry.Type), Size: entry.Size, Mode: entry.Mode.Perm(), Owner: entry.Owner, LinkTarget: []byte(entry.LinkTarget),
		ModTime: float64(entry.ModTime.UnixMicro()) / 1e6, Handle: c.formatHandle(entry),
	}
}

// resolvePath follows the symlinks in remotePath. The result need not exist.
func (c *call) resolvePath(remotePath string, followsLast bool) (string, error) {
	resolve := c.Client.ResolveParent
	if followsLast {
		resolve = c.Client.ResolvePath
	}
	resolved, err := resolve(c.ctx, remotePath)
	return resolved, refineError(err, client.ErrPrecondition, syscall.ELOOP)
}

// resolveDestination is resolvePath for a path that is going to be written.
func (c *call) resolveDestination(remotePath string, followsLast bool) (string, error) {
	resolved, err := c.Client.ResolveDestination(c.ctx, remotePath, followsLast)
	return resolved, refineError(err, client.ErrPrecondition, syscall.ELOOP)
}

// findEntry calls stat for the entry that remotePath leads to. An existing path without symlinks takes one request.
func (c *call) findEntry(remotePath string, followsLast bool, stat func(context.Context, string) (client.Entry, error)) (client.Entry, error) {
	entry, err := stat(c.ctx, remotePath)
	mayHaveSymlink := errors.Is(err, client.ErrNotFound) || followsLast && entry.Type == exnode.TypeSymlink || strings.Contains(remotePath, "/..")
	if !mayHaveSymlink {
		return entry, err
	}
	switch resolved, resolveErr := c.resolvePath(remotePath, followsLast); {
	case resolveErr != nil:
		return client.Entry{}, resolveErr
	case resolved == path.Clean(remotePath):
		return entry, err
	default:
		return stat(c.ctx, resolved)
	}
}

// statListed returns the entry that a listing shows at remotePath.
func (c *call) statListed(ctx context.Context, remotePath string) (client.Entry, error) {
	if c.query.Has("partial") {
		return c.Client.Stat(ctx, remotePath)
	}
	return c.Client.StatInPlace(ctx, remotePath)
}

// statPath does not follow a symlink in the last component, unless the query has "follow".
func (c *call) statPath() error {
	entry, err := c.findEntry(c.path, c.query.Has("follow"), c.statListed)
	if err != nil {
		return err
	}
	return c.sendJSON(c.describeEntry(entry))
}

// listDirectory sends the entry at the path, and then its children or, with "recursive", its descendants.
func (c *call) listDirectory() (err error) {
	root := path.Clean(c.path)
	if strings.Contains(c.path, "/..") {
		if root, err = c.resolvePath(c.path, false); err != nil {
			return err
		}
	}
	var replies []entryReply
	for entry, err := range c.Client.List(c.ctx, root, client.ListOptions{
		Recursive: c.query.Has("recursive"), IncludeMarkers: !c.query.Has("partial"),
		IncludeRoot: true, ResolveSymlinks: true, FailOnMove: true, Prefetch: true,
	}) {
		if err != nil && len(replies) > 0 { // the directory did exist, so it must not read as absent
			return refineError(err, client.ErrNotFound, syscall.ESTALE)
		} else if err != nil {
			return refineError(err, client.ErrPrecondition, syscall.ELOOP)
		}
		if len(replies) == 0 && entry.Type == exnode.TypeSymlink { // it leads to nothing
			return newPathError(c.path, syscall.ENOENT)
		}
		reply := c.describeEntry(entry)
		reply.RelativePath = []byte(strings.TrimPrefix(entry.Path[len(root):], "/"))
		replies = append(replies, reply)
	}
	return c.sendJSON(replies)
}

package agent

import (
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

// resolveDestination follows the symlinks in a path that is going to be written. The result need not exist.
func (c *call) resolveDestination(remotePath string, followsLast bool) (string, error) {
	resolved, err := c.Client.ResolveDestination(c.ctx, remotePath, followsLast)
	return resolved, refineError(err, client.ErrPrecondition, syscall.ELOOP)
}

// findEntry returns the entry that remotePath leads to.
func (c *call) findEntry(remotePath string, options client.LookupOptions) (client.Entry, error) {
	entry, err := c.Client.Lookup(c.ctx, remotePath, options)
	return entry, refineError(err, client.ErrPrecondition, syscall.ELOOP)
}

// findListedEntry is findEntry for what a listing shows, which can be a placeholder.
func (c *call) findListedEntry(remotePath string, followsLast bool) (client.Entry, error) {
	return c.findEntry(remotePath, client.LookupOptions{FollowLast: followsLast, IncludeMarkers: !c.query.Has("partial")})
}

// statPath does not follow a symlink in the last component, unless the query has "follow".
func (c *call) statPath() error {
	entry, err := c.findListedEntry(c.path, c.query.Has("follow"))
	if err != nil {
		return err
	}
	return c.sendJSON(c.describeEntry(entry))
}

// listDirectory sends the entry at the path, and then its children or, with "recursive", its descendants.
func (c *call) listDirectory() (err error) {
	root := path.Clean(c.path)
	if strings.Contains(c.path, "/..") {
		if root, err = c.Client.ResolveParent(c.ctx, c.path); err != nil {
			return refineError(err, client.ErrPrecondition, syscall.ELOOP)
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

package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// CopyTree is [Client.Import] for the directory source, from [Client.Stat], whose contents go into remotePath. It leaves out what
// options.Exclude matches. As with [Client.GetCopyMode], no more users can read an entry of the copy than can read its source.
// Unless options.Partial is set, an unfinished source is an [UnfinishedError], and nothing is copied.
// The listing of source is kept in a temporary file in temporaryDirectory, which is as in [os.CreateTemp].
func (c *Client) CopyTree(ctx context.Context, source Entry, remotePath, temporaryDirectory string, options PutOptions) (PutResult, error) {
	root, err := c.ResolveDestination(ctx, remotePath, true)
	if err != nil {
		return PutResult{}, err
	}
	file, err := os.CreateTemp(temporaryDirectory, "depotfs-copy-")
	if err != nil {
		return PutResult{}, err
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // the open file outlives its name
	header := exnode.PortableHeader{Root: source.Path, Authority: c.dialer.Credentials.Authority.Raw}
	if err := exnode.WritePortable(file, header, c.listCopies(ctx, source, root, options)); err != nil {
		return PutResult{}, classifyError(err)
	}
	portable, err := exnode.OpenPortable(file)
	if err != nil {
		return PutResult{}, err
	}
	return c.Import(ctx, portable, root, options)
}

// listCopies yields the entries at and below source, each with the mode of its copy at or below root.
func (c *Client) listCopies(ctx context.Context, source Entry, root string, options PutOptions) iter.Seq2[exnode.ExNode, error] {
	return func(yield func(exnode.ExNode, error) bool) {
		filter, filterErr := pattern.NewFilter(nil, options.Exclude)
		rootMode, modeErr := c.GetCopyMode(ctx, source, root)
		groups, groupsErr := c.listGroups(ctx, root)
		if err := cmp.Or(filterErr, modeErr, groupsErr); err != nil {
			yield(exnode.ExNode{}, err)
			return
		}
		var unfinished exnode.UnfinishedError
		recordMarks := func(directory exnode.File) {
			if !options.Partial {
				unfinished.AddDirectory(directory)
			}
		}
		reader := listing.Reader{Files: c.files, SkipLeaseWait: true}
		for entry, err := range reader.List(ctx, source.Path, listing.Options{
			Recursive: true, IncludeRoot: true, IncludeExtents: true, Prefetch: true, FailOnMove: true, Exclude: options.Exclude, OnUnfinished: recordMarks,
		}) {
			name := cmp.Or(strings.TrimPrefix(strings.TrimPrefix(entry.Path, source.Path), "/"), ".")
			if err == nil && !filter.IsSelected(name, entry.Type == exnode.TypeDirectory) {
				continue
			} else if entry.Unreadable {
				err = listing.NewUnreadableError(entry.File)
			}
			destination := path.Join(root, name)
			group, isKnown := groups[destination]
			if !isKnown {
				group, isKnown = groups[path.Dir(destination)]
			}
			if entry.Type == exnode.TypeDirectory && isKnown {
				groups[destination] = group
			}
			recordMarks(entry.File)
			node := exnode.ExNode{File: entry.File, Extents: reader.Extents(ctx, entry)}
			if node.Mode = getExplicitMode(node.Mode); name == "." {
				node.Mode = rootMode
			} else if !isKnown || group != node.Group {
				node.Mode = getModeInOtherGroup(node.File)
			}
			if !yield(node, err) {
				return
			}
		}
		if err := listing.WrapUnfinished(unfinished); err != nil {
			yield(exnode.ExNode{}, err)
		}
	}
}

// listGroups returns, by path, the group of root's parent and of each entry at or below root, as far as they exist.
func (c *Client) listGroups(ctx context.Context, root string) (map[string]string, error) {
	groups := map[string]string{}
	if parent, err := c.Stat(ctx, path.Dir(root)); err == nil {
		groups[parent.Path] = parent.Group
	}
	for entry, err := range c.List(ctx, root, ListOptions{Recursive: true, IncludeRoot: true, Prefetch: true}) {
		if err == nil {
			groups[entry.Path] = entry.Group
		} else if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPermission) { // the copy reports a refusal that concerns it
			return nil, err
		}
	}
	return groups, nil
}

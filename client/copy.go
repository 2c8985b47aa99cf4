package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload"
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
	copyRecords := map[string][]byte{}
	if err := exnode.WritePortable(file, header, c.listCopies(ctx, source, root, options, copyRecords)); err != nil {
		return PutResult{}, classifyError(err)
	}
	portable, err := exnode.OpenPortable(file)
	if err != nil {
		return PutResult{}, err
	}
	return c.runUpload(root, options, func(destination upload.Destination) (upload.Result, error) {
		return c.uploads.Import(ctx, portable, destination, upload.Options(options), copyRecords)
	})
}

// listCopies yields the entries at and below source, each with the mode of its copy at or below root.
// It adds the files whose copies inherit the protection of an only copy to copyRecords.
func (c *Client) listCopies(
	ctx context.Context, source Entry, root string, options PutOptions, copyRecords map[string][]byte,
) iter.Seq2[exnode.ExNode, error] {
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
			Recursive: true, IncludeRoot: true, IncludeExtents: true, Prefetch: true, FailOnMove: true,
			Exclude: options.Exclude, OnUnfinished: recordMarks,
		}) {
			name := cmp.Or(strings.TrimPrefix(strings.TrimPrefix(entry.Path, source.Path), "/"), ".")
			if err == nil && !filter.IsSelected(name, entry.Type == exnode.TypeDirectory) {
				continue
			} else if entry.Unreadable {
				err = listing.NewUnreadableError(entry.File)
			}
			recordMarks(entry.File)
			if record := fingerprint.RecordCopy(entry.SourceFingerprint, uint64(entry.Content)); record != nil {
				copyRecords[entry.Path] = record
			}
			node := exnode.ExNode{File: entry.File, Extents: reader.Extents(ctx, entry)}
			if node.Mode = groups.addCopy(entry.File, path.Join(root, name)); name == "." {
				node.Mode = rootMode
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

// destinationGroups has the group of each entry of a destination by its path, as far as that is known.
type destinationGroups map[string]string

// addCopy returns the mode for the copy of source at destination, which keeps the group of the entry there, or gets its directory's.
func (g destinationGroups) addCopy(source exnode.File, destination string) fs.FileMode {
	group, isKnown := g[destination]
	if !isKnown {
		group, isKnown = g[path.Dir(destination)]
	}
	if isKnown && source.Type == exnode.TypeDirectory {
		g[destination] = group
	}
	if source.Mode = getExplicitMode(source.Mode); isKnown && group == source.Group {
		return source.Mode
	}
	return getModeInOtherGroup(source)
}

// listGroups returns the groups of root's parent and of the entries at or below root.
func (c *Client) listGroups(ctx context.Context, root string) (destinationGroups, error) {
	groups := destinationGroups{}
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

// GetCopyMode returns the mode with which a copy of source at remotePath is readable by no more users than
// source is. That is source's own, without the bits of the group and others if the copy leaves a private directory.
// If the copy may get another group, its group and others keep only the bits that every user has for source.
func (c *Client) GetCopyMode(ctx context.Context, source Entry, remotePath string) (fs.FileMode, error) {
	source.Mode = getExplicitMode(source.Mode)
	for parent := path.Dir(source.Path); len(parent) > 1 && !exnode.IsWithin(path.Clean(remotePath), parent); parent = path.Dir(parent) {
		directory, err := c.Stat(ctx, parent)
		if err != nil || directory.Mode&0o001 == 0 || directory.Group != "" && directory.Mode&0o010 == 0 {
			return source.Mode &^ 0o077, err
		}
	}
	if source.Mode>>3&0o007 == source.Mode&0o007 {
		return source.Mode, nil
	}
	// The copy gets the group of the file that it replaces, or else its directory's. That of a missing directory is unknown.
	groupSource, err := c.Stat(ctx, remotePath)
	if errors.Is(err, ErrNotFound) {
		groupSource, err = c.Stat(ctx, path.Dir(remotePath))
	}
	if !errors.Is(err, ErrNotFound) && (err != nil || groupSource.Group == source.Group) {
		return source.Mode, err
	}
	return getModeInOtherGroup(source.File), nil
}

// getExplicitMode keeps the copy of an implicit parent, which cannot have the sticky bit, from being writable by everyone.
func getExplicitMode(mode fs.FileMode) fs.FileMode {
	if mode&fs.ModeSticky != 0 {
		return mode.Perm() &^ 0o022
	}
	return mode
}

// getModeInOtherGroup leaves the group and others only the bits that every user has for source.
func getModeInOtherGroup(source exnode.File) fs.FileMode {
	groupBits, otherBits := source.Mode>>3&0o007, source.Mode&0o007
	if source.Group != "" {
		otherBits &= groupBits
	}
	return source.Mode&^0o077 | (groupBits&otherBits)<<3 | otherBits
}

package objectstore

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// symlinkSuffix follows the name of a symlink in the key of its object, whose content is the target. That is
// the convention of "rclone --links". A regular file with the same key hides the object.
const symlinkSuffix = ".rclonelink"

// maxConcurrentSymlinkLookups lets the lookups for one page share a request.
const maxConcurrentSymlinkLookups = 16

// describeSymlink returns the regular file that stands for a symlink. It has no content ID and no version.
func describeSymlink(link client.Entry) client.Entry {
	sum := md5.Sum([]byte(link.LinkTarget))
	link.Path, link.Type, link.Mode, link.Version = link.Path+symlinkSuffix, exnode.TypeFile, defaultObjectMode, 0
	link.Size, link.Checksums.MD5, link.SourceFingerprint = int64(len(link.LinkTarget)), hex.EncodeToString(sum[:]), nil
	return link
}

func (o Object) isSymlink() bool { return o.entry.LinkTarget != "" }

// getSymlinkPath returns the path of the symlink that the name may stand for.
func (n Name) getSymlinkPath() (linkPath string, isValid bool) {
	linkPath, hasSuffix := strings.CutSuffix(n.getSortKey(), symlinkSuffix)
	return linkPath, hasSuffix && exnode.ValidatePath(linkPath) == nil
}

// statWithSymlinks calls stat for the path of name, and then for the symlink that it may stand for.
func statWithSymlinks(name Name, stat func(string) (client.Entry, error)) (client.Entry, error) {
	entry, err := stat(name.getPath())
	linkPath, isValid := name.getSymlinkPath()
	if !isValid || ignoreNotFound(err) != nil || entry.Type == exnode.TypeFile {
		return entry, err
	}
	if link, err := stat(linkPath); link.Type == exnode.TypeSymlink {
		return describeSymlink(link), nil
	} else if ignoreNotFound(err) != nil {
		return client.Entry{}, err
	}
	return entry, err
}

// findPassedSymlinks returns the objects that sort at or after sortKey although their symlinks, which are below root, do not.
// The path of each is a prefix of sortKey.
func (s Store) findPassedSymlinks(ctx context.Context, root, sortKey string) ([]client.Entry, error) {
	links := make([]client.Entry, len(sortKey)+1)
	var group errgroup.Group
	group.SetLimit(maxConcurrentSymlinkLookups)
	for length := len(root) + 2; length <= len(sortKey) && exnode.IsWithin(sortKey, root); length++ {
		if linkPath := sortKey[:length]; sortKey[length:] <= symlinkSuffix && exnode.ValidatePath(linkPath) == nil {
			group.Go(func() error {
				link, err := s.statListed(ctx, linkPath)
				if link.Type == exnode.TypeSymlink {
					links[length] = describeSymlink(link)
				} else if errors.Is(err, client.ErrPermission) {
					return nil // the listing reports it, if it concerns that
				}
				return ignoreNotFound(err)
			})
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(links, func(link client.Entry) bool { return link.Path == "" }), err
}

// pendingSymlinks has the objects that a listing has yet to reach, in order of path.
type pendingSymlinks []client.Entry

func (p *pendingSymlinks) addObjects(objects ...client.Entry) {
	for _, object := range objects {
		index, found := slices.BinarySearchFunc(*p, object, func(a, b client.Entry) int { return strings.Compare(a.Path, b.Path) })
		if !found {
			*p = slices.Insert(*p, index, object)
		}
	}
}

// yieldBefore yields the objects that sort before next, and drops one that next hides. It reports whether the listing continues.
func (p *pendingSymlinks) yieldBefore(next client.Entry, yield func(client.Entry, error) bool) bool {
	for ; len(*p) > 0 && getKey((*p)[0].File) <= getKey(next.File); *p = (*p)[1:] {
		if isHidden := (*p)[0].Path == next.Path && next.Type == exnode.TypeFile; !isHidden && !yield((*p)[0], nil) {
			return false
		}
	}
	return true
}

// replaceSymlinks replaces each symlink in entries, a listing that begins with its root, by
// its object, at the position of that. findPassed returns the objects of the symlinks that precede the listing.
func replaceSymlinks(entries iter.Seq2[client.Entry, error], findPassed func() ([]client.Entry, error)) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var pending pendingSymlinks
		isRoot := true
		for entry, err := range entries {
			if err == nil && isRoot {
				var passed []client.Entry
				passed, err = findPassed()
				pending.addObjects(passed...)
			} else if err == nil && !pending.yieldBefore(entry, yield) {
				return
			}
			if !isRoot && entry.Type == exnode.TypeSymlink {
				pending.addObjects(describeSymlink(entry))
			} else if isRoot = false; !yield(entry, err) || err != nil {
				return
			}
		}
		slices.Values(pending)(func(object client.Entry) bool { return yield(object, nil) })
	}
}

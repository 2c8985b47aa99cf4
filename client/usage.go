package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const maxConcurrentListings, maxUsageWalks = 16, 4

// DirectoryUsage is the size of one directory's tree.
type DirectoryUsage struct {
	Usage
	Path, Owner string
	// Unreadable means that the caller may not list the directory, so nothing below it is named or counted.
	Unreadable bool
	// HasUncountedEntries is as in [exnode.Tree].
	HasUncountedEntries bool
}

func newDirectoryUsage(entry Entry) DirectoryUsage {
	usage := Usage{Files: entry.Tree.Files, Directories: entry.Tree.Directories, Bytes: entry.Tree.Bytes}
	if entry.Type != exnode.TypeDirectory {
		usage = Usage{Files: 1, Bytes: entry.Size}
	}
	return DirectoryUsage{Usage: usage, Path: entry.Path, Owner: entry.Owner, Unreadable: entry.Unreadable, HasUncountedEntries: entry.Tree.HasUncountedEntries}
}

// Usage is the size of a tree, before replication. It omits the entries of the directories that the caller may not list.
type Usage struct {
	Files       int64 `json:"files"`
	Directories int64 `json:"directories"`
	Bytes       int64 `json:"bytes"`
}

// Usage returns the size of the file or tree at remotePath. A symlink counts as a file.
func (c *Client) Usage(ctx context.Context, remotePath string) (Usage, error) {
	usages, err := c.ListUsage(ctx, remotePath, 0)
	if err != nil {
		return Usage{}, err
	}
	return usages[0].Usage, nil
}

// SiteUsage says where the files of a tree are.
type SiteUsage struct {
	Bytes int64 `json:"bytes"` // before replication
	// SiteBytes has how many of them each site holds in good replicas on reachable depots.
	SiteBytes map[exnode.Site]int64 `json:"site_bytes"`
	// HasUnreadableEntries means that the totals omit what the caller may not read.
	HasUnreadableEntries bool `json:"has_unreadable_entries,omitempty"`
}

// GetSiteUsage reads the record of every extent at or below remotePath. It fails with [ErrConflict] if an entry is moved meanwhile.
func (c *Client) GetSiteUsage(ctx context.Context, remotePath string) (SiteUsage, error) {
	return walkTree(ctx, c, remotePath, func(root string) (SiteUsage, error) {
		usage := SiteUsage{SiteBytes: map[exnode.Site]int64{}}
		for request := (&pb.SumSiteUsageRequest{Path: []byte(root), Cursor: &pb.ExtentCursor{}}); request.Cursor != nil; {
			page, err := c.maintenance.SumSiteUsage(ctx, request)
			if err != nil {
				return usage, err
			}
			for site, byteCount := range page.GetSiteBytes() {
				usage.SiteBytes[exnode.Site(site)] += byteCount
			}
			usage.Bytes, request.Cursor = usage.Bytes+page.GetBytes(), page.GetNextCursor()
			usage.HasUnreadableEntries = usage.HasUnreadableEntries || page.GetHasUnreadableEntries()
		}
		return usage, nil
	})
}

// ListUsage returns the usage of remotePath and of the directories up to maxDepth levels below it, each before its subdirectories.
func (c *Client) ListUsage(ctx context.Context, remotePath string, maxDepth int) ([]DirectoryUsage, error) {
	root, err := c.Lookup(ctx, remotePath, LookupOptions{FollowLast: true})
	if err == nil && root.Unreadable && root.Type == exnode.TypeDirectory {
		err = classifyError(listing.NewUnreadableError(root.File))
	}
	var usages []DirectoryUsage
	if err == nil && maxDepth > 0 {
		usages, err = c.listUsageBelow(ctx, newDirectoryUsage(root), maxDepth)
	}
	if err != nil {
		return nil, err
	}
	usages = append(usages, newDirectoryUsage(root))
	slices.SortFunc(usages, func(a, b DirectoryUsage) int {
		return strings.Compare(exnode.DirectoryPrefix(a.Path), exnode.DirectoryPrefix(b.Path))
	})
	return usages, nil
}

// listUsageBelow repeats a walk during which anything in the tree was moved, until two in a row find the same directories.
func (c *Client) listUsageBelow(ctx context.Context, root DirectoryUsage, maxDepth int) (usages []DirectoryUsage, err error) {
	for attempt := range maxUsageWalks {
		previous := usages
		if usages, err = c.walkUsageBelow(ctx, root, maxDepth); !errors.Is(err, ErrConflict) {
			break
		} else if attempt > 0 && slices.EqualFunc(usages, previous, func(a, b DirectoryUsage) bool { return a.Path == b.Path }) {
			return usages, nil
		}
	}
	return usages, err
}

// walkUsageBelow fails with ErrConflict if a move may have hidden or repeated a directory.
func (c *Client) walkUsageBelow(ctx context.Context, root DirectoryUsage, maxDepth int) (usages []DirectoryUsage, _ error) {
	err := listing.Reader{Files: c.files}.GuardWalk(ctx, root.Path, func() (err error) {
		for level := []DirectoryUsage{root}; maxDepth > 0 && len(level) > 0 && err == nil; maxDepth-- {
			level, err = c.listSubdirectoryUsage(ctx, level)
			usages = append(usages, level...)
		}
		return err
	})
	return usages, classifyError(err)
}

func (c *Client) listSubdirectoryUsage(ctx context.Context, parents []DirectoryUsage) ([]DirectoryUsage, error) {
	children := make([][]DirectoryUsage, len(parents))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentListings)
	for index, parent := range parents {
		if parent.Unreadable || parent.Directories == 0 {
			continue
		}
		group.Go(func() error {
			for entry, err := range c.List(ctx, parent.Path, ListOptions{Brief: true}) {
				if err != nil && !errors.Is(err, ErrNotFound) { // a directory may be removed meanwhile
					return err
				}
				if entry.Type == exnode.TypeDirectory {
					children[index] = append(children[index], newDirectoryUsage(entry))
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(children...), err
}

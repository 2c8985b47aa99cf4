package objectstore

import (
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// maxConcurrentRemovals lets the removals of a batch share rounds of consensus.
const maxConcurrentRemovals = 64

// Deletion is one key of a call to DeleteObjects.
type Deletion struct {
	Key          string
	Precondition Precondition
}

// DeleteObjects removes objects, and then the directories that only they kept
// in use. It returns one result per deletion; an absent key is a success.
func (s Store) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	if err := s.CheckBucket(ctx, bucket); err != nil {
		return nil, err
	}
	results, directories := make([]error, len(deletions)), make([]string, len(deletions))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRemovals)
	for index, deletion := range deletions {
		group.Go(func() error {
			name := Name{bucket, deletion.Key}
			var isDeleted bool
			if isDeleted, results[index] = s.deleteObject(ctx, Destination{name, deletion.Precondition}); isDeleted {
				directories[index] = path.Dir(name.getSortKey())
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in results
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		if directory != "" {
			group.Go(func() error { return s.pruneDirectories(ctx, directory) })
		}
	}
	return results, group.Wait()
}

// deleteObject reports whether the key existed.
func (s Store) deleteObject(ctx context.Context, target Destination) (isDeleted bool, err error) {
	if err := target.Validate(); err != nil {
		return false, err
	}
	err = s.writeConditionally(ctx, target, func(ifVersion *exnode.Version) error {
		if target.isDirectoryMarker() {
			return s.removeDirectoryMarker(ctx, target.getPath())
		}
		err := client.ErrNotFound
		if ifVersion == nil || *ifVersion != 0 {
			_, err = s.Client.Remove(ctx, target.getPath(), client.RemoveOptions{ExpectedType: exnode.TypeFile, IfVersion: ifVersion})
		}
		if linkPath, isValid := target.getSymlinkPath(); isValid && ignoreNotFound(err) == nil { // or the key would still be listed
			_, linkErr := s.Client.Remove(ctx, linkPath, client.RemoveOptions{ExpectedType: exnode.TypeSymlink})
			if !errors.Is(linkErr, client.ErrNotFound) {
				return linkErr
			}
		}
		return err
	})
	return err == nil, ignoreNotFound(err)
}

func (s Store) removeDirectoryMarker(ctx context.Context, directory string) error {
	entry, err := s.Client.Stat(ctx, directory)
	if err != nil {
		return err
	} else if entry.Type != exnode.TypeDirectory || !isObject(entry.File) {
		return client.ErrNotFound
	}
	return s.Client.SetDirectoryMetadata(ctx, directory, nil, client.DirectoryOptions{RequiredDirectory: directory})
}

// pruneDirectories removes directory and its ancestors below the bucket, while they are empty and are not markers.
// A private directory stays, because the next key below it would create a public one.
func (s Store) pruneDirectories(ctx context.Context, directory string) error {
	for ; path.Dir(directory) != "/"; directory = path.Dir(directory) {
		var unused exnode.File
		for entry, err := range s.Client.List(ctx, directory, client.ListOptions{IncludeRoot: true, PageSize: 1}) {
			if errors.Is(err, client.ErrNotFound) {
				break
			}
			if err != nil || entry.Path != directory || entry.Type != exnode.TypeDirectory || isObject(entry.File) || entry.IsPrivate() {
				return err
			}
			unused = entry.File
		}
		if unused.Path == "" { // a concurrent request has removed it, and may not reach its parent
			continue
		}
		if err := s.removeDirectory(ctx, unused, true); isDirectoryInUse(err) || errors.Is(err, client.ErrPermission) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// removeDirectory removes a directory if it is empty and finished, and has not become a marker since it was listed.
// ifRecreatable is as in [client.RemoveOptions].
func (s Store) removeDirectory(ctx context.Context, directory exnode.File, ifRecreatable bool) error {
	_, err := s.Client.Remove(ctx, directory.Path, client.RemoveOptions{
		ExpectedType: exnode.TypeDirectory, IfVersion: &directory.Version, IfFinished: true, IfRecreatable: ifRecreatable, Purge: true,
	})
	return ignoreNotFound(err)
}

func isDirectoryInUse(removalErr error) bool {
	return errors.Is(removalErr, client.ErrPrecondition) || errors.Is(removalErr, client.ErrConflict)
}

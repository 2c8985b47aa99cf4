// Package zarrchunk distinguishes a zarr chunk that is not saved yet from one that does not exist. zarr lists no
// directory, so it never sees an unfinished marker, and it reads an absent chunk as the array's fill value.
package zarrchunk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"sync"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

var (
	// chunkNamePattern matches the last component of a chunk's key in zarr formats 2 and 3, with either separator.
	chunkNamePattern = regexp.MustCompile(`^(c|[0-9]+)(\.[0-9]+)*$`)
	metadataNames    = []string{"zarr.json", ".zarray", ".zgroup", ".zmetadata"}
)

// ConfirmAbsence takes a canonical path whose lookup has failed with notFoundErr. It returns a [client.UnfinishedError]
// for a chunk of an unfinished zarr store, the entry of a chunk that has been saved since, and otherwise [client.ErrNotFound].
// Metadata below an unfinished marker gets the same error, because zarr looks for it when it lists the arrays of a group.
func ConfirmAbsence(ctx context.Context, c *client.Client, remotePath string, notFoundErr error) (client.Entry, error) {
	if slices.Contains(metadataNames, path.Base(remotePath)) {
		marker, found, err := c.StatMarker(ctx, path.Dir(remotePath))
		if found {
			err = newUnfinishedError(path.Dir(marker.Path), marker.Tree.Unfinished)
		}
		return client.Entry{}, cmp.Or(err, notFoundErr)
	}
	if !chunkNamePattern.MatchString(path.Base(remotePath)) {
		return client.Entry{}, notFoundErr
	}
	if _, err := checkAncestors(ctx, c, remotePath); err != nil {
		return client.Entry{}, err
	}
	return c.Stat(ctx, remotePath) // an upload may have saved it, and finished, since the first lookup
}

func newUnfinishedError(directory string, marks []exnode.UnfinishedMark) error {
	return fmt.Errorf("%w; partial=True in Python, or --partial, reads what is saved", &client.UnfinishedError{Path: directory, Marks: marks})
}

// checkAncestors returns the existing ancestors of chunkPath, innermost first, and an error if its store is unfinished.
func checkAncestors(ctx context.Context, c *client.Client, chunkPath string) ([]client.Entry, error) {
	var ancestorPaths []string
	for ancestor := chunkPath; ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		ancestorPaths = append(ancestorPaths, path.Dir(ancestor))
	}
	ancestors, err := statExisting(ctx, c, ancestorPaths)
	if err != nil {
		return nil, err
	}
	return ancestors, checkStoreFinished(ctx, c, ancestors)
}

// checkStoreFinished takes the ancestors of a chunk, innermost first. A running upload marks each directory that it
// has not finished, so its marks above the store do not count. "put --partial" leaves a mark only on the root of its run.
func checkStoreFinished(ctx context.Context, c *client.Client, ancestors []client.Entry) error {
	if !slices.ContainsFunc(ancestors, func(ancestor client.Entry) bool { return len(ancestor.Tree.GetDirectMarks()) > 0 }) {
		return nil
	}
	var metadataPaths []string
	for _, ancestor := range ancestors {
		for _, name := range metadataNames {
			metadataPaths = append(metadataPaths, path.Join(ancestor.Path, name))
		}
	}
	metadataFiles, err := statExisting(ctx, c, metadataPaths)
	if err != nil || len(metadataFiles) == 0 {
		return err
	}
	storeRoot := path.Dir(metadataFiles[len(metadataFiles)-1].Path)
	// Python and the gateway save files that have no source. A store that they have created is no part of the run around it.
	hasSource := slices.ContainsFunc(metadataFiles, func(file client.Entry) bool { return len(file.SourceFingerprint) > 0 })
	// The import of an unfinished export saves no fingerprints, has only the export's marks, and stays interrupted.
	isImported := !hasSource && slices.ContainsFunc(ancestors, func(ancestor client.Entry) bool { return ancestor.Path == storeRoot && ancestor.HasSourceMode })
	for _, ancestor := range ancestors {
		marks := ancestor.Tree.GetDirectMarks()
		if slices.ContainsFunc(marks, func(mark exnode.UnfinishedMark) bool {
			return hasSource && mark.State == exnode.UploadEnded || isImported && mark.State != exnode.UploadActive || exnode.IsWithin(ancestor.Path, storeRoot)
		}) {
			return newUnfinishedError(ancestor.Path, marks)
		}
	}
	return nil
}

// statExisting looks remotePaths up concurrently, and returns the entries of those that exist, in order.
func statExisting(ctx context.Context, c *client.Client, remotePaths []string) ([]client.Entry, error) {
	entries, errs := make([]client.Entry, len(remotePaths)), make([]error, len(remotePaths))
	var lookups sync.WaitGroup
	for index, remotePath := range remotePaths {
		lookups.Go(func() {
			if entry, err := c.Stat(ctx, remotePath); !errors.Is(err, client.ErrNotFound) {
				entries[index], errs[index] = entry, err
			}
		})
	}
	lookups.Wait()
	return slices.DeleteFunc(entries, func(entry client.Entry) bool { return entry.Path == "" }), cmp.Or(errs...)
}

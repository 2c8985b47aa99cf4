// Package objectstore maps the buckets, objects and multipart uploads of S3 to
// the depotfs namespace. All its state is in the catalog.
//
// A bucket is a top-level directory and an object is a regular file. A symlink is an
// object with a suffix. An object whose key ends in "/", a directory marker, is metadata on a directory.
package objectstore

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// Store is safe for concurrent use. Its errors are those of package s3error or of package client.
type Store struct {
	Client *client.Client
	// Replicas is the k of new objects. Zero selects the cluster's default.
	Replicas int
	// Partial shows what is saved instead of placeholders, so that a copy of an unfinished tree succeeds.
	Partial bool
	// Lost, if set, keeps a listing and a HEAD from describing a file that has a lost extent as whole.
	Lost *LostContents

	copyRecord []byte // see withOriginal
}

// Bucket is a top-level directory.
type Bucket struct {
	Name    string
	ModTime time.Time
}

// ValidateBucketName applies the legacy rules of S3, which admit more existing directories than the current ones.
func ValidateBucketName(name string) error {
	const alphanumerics = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	if strings.IndexAny(name, alphanumerics) != 0 || strings.Trim(name, alphanumerics+"._-") != "" || len(name) > exnode.MaxNameLength {
		return s3error.InvalidBucketName.Errorf(`bucket name %q must start with a letter or digit, and have up to %d letters, digits, ".", "_" and "-"`, name, exnode.MaxNameLength)
	}
	return nil
}

// Name identifies an object. Methods of Store require one that passed Validate.
type Name struct {
	Bucket, Key string
}

// SplitName splits "/BUCKET/KEY", whose first slash is optional.
func SplitName(text string) Name {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(text, "/"), "/")
	return Name{bucket, key}
}

// Validate rejects a name that does not map to exactly one canonical path.
func (n Name) Validate() error {
	if err := ValidateBucketName(n.Bucket); err != nil {
		return err
	}
	if n.Key == "" || exnode.ValidatePath(n.getPath()) != nil {
		return s3error.InvalidArgument.Errorf(`key %q cannot be a path: it must have no empty, "." or ".." element and no NUL byte, `+
			"at most %d bytes between slashes, and at most %d bytes with its bucket", n.Key, exnode.MaxNameLength, exnode.MaxPathLength)
	}
	return nil
}

func (n Name) isDirectoryMarker() bool { return strings.HasSuffix(n.Key, "/") }

// getBucketPath returns the directory that each write requires. A commit would otherwise create a deleted bucket, like any other parent.
func (n Name) getBucketPath() string { return "/" + n.Bucket }

func (n Name) getPath() string { return strings.TrimSuffix(n.getSortKey(), "/") }

// getSortKey returns the position of the name in a catalog listing.
func (n Name) getSortKey() string { return "/" + n.Bucket + "/" + n.Key }

// ListBuckets returns the top-level directories that have valid bucket names, in order of name.
func (s Store) ListBuckets(ctx context.Context) ([]Bucket, error) {
	var buckets []Bucket
	for entry, err := range s.Client.List(ctx, "/", client.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		if name := entry.Path[1:]; entry.Type == exnode.TypeDirectory && ValidateBucketName(name) == nil {
			buckets = append(buckets, Bucket{Name: name, ModTime: clampTime(entry.ModTime)})
		}
	}
	slices.SortFunc(buckets, func(a, b Bucket) int { return strings.Compare(a.Name, b.Name) })
	return buckets, nil
}

// CheckBucket returns NoSuchBucket unless bucket exists.
func (s Store) CheckBucket(ctx context.Context, bucket string) error {
	entry, err := s.Client.Stat(ctx, "/"+bucket)
	if errors.Is(err, client.ErrNotFound) || err == nil && entry.Type != exnode.TypeDirectory {
		return s3error.NoSuchBucket.Errorf("bucket %q does not exist", bucket)
	}
	return err
}

// CreateBucket creates a top-level directory.
func (s Store) CreateBucket(ctx context.Context, bucket string) error {
	created, err := s.Client.MakeDirectory(ctx, "/"+bucket, nil)
	if err == nil && !created {
		return s3error.BucketAlreadyOwnedByYou.Errorf("bucket %q already exists", bucket)
	}
	return err
}

// DeleteBucket removes a bucket that holds nothing but plain directories and unlisted kept versions.
// Each removal is conditional, so a file that is saved meanwhile is never lost.
func (s Store) DeleteBucket(ctx context.Context, bucket string) error {
	if err := s.CheckBucket(ctx, bucket); err != nil {
		return err
	}
	var directories, keptVersions []exnode.File
	for entry, err := range s.Client.List(ctx, "/"+bucket, client.ListOptions{Recursive: true, IncludeRoot: true}) {
		if err != nil {
			return err
		}
		isKept := !s.Partial && exnode.HasKeptName(entry.Path[len(bucket)+1:])
		if !isKept && (entry.Type != exnode.TypeDirectory || isObject(entry.File)) {
			return s3error.BucketNotEmpty.Errorf("bucket %q contains the %s %q", bucket, entry.Type, entry.Path)
		}
		if len(entry.Tree.Unfinished) > 0 {
			return s3error.BucketNotEmpty.Errorf("%v", &client.UnfinishedError{Path: entry.Path, Marks: entry.Tree.Unfinished})
		}
		if !isKept {
			directories = append(directories, entry.File)
		} else if !exnode.HasKeptName(path.Dir(entry.Path)[len(bucket)+1:]) {
			keptVersions = append(keptVersions, entry.File)
		}
	}
	if err := s.removeKeptVersions(ctx, bucket, keptVersions); err != nil {
		return err
	}
	for _, directory := range slices.Backward(directories) {
		if err := s.removeDirectory(ctx, directory, false); isDirectoryInUse(err) {
			return s3error.BucketNotEmpty.Errorf("%v", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// removeKeptVersions moves entries to the trash if no listing shows any of them, so that no client could have deleted them.
func (s Store) removeKeptVersions(ctx context.Context, bucket string, entries []exnode.File) error {
	if len(entries) == 0 {
		return nil
	}
	for entry, err := range s.Client.List(ctx, "/"+bucket, client.ListOptions{Recursive: true, IncludeMarkers: true}) {
		if err != nil {
			return err
		} else if entry.Type != exnode.TypeDirectory || exnode.HasKeptName(entry.Path[len(bucket)+1:]) {
			return s3error.BucketNotEmpty.Errorf("bucket %q contains the %s %q", bucket, entry.Type, entry.Path)
		}
	}
	for _, entry := range entries {
		_, err := s.Client.Remove(ctx, entry.Path, client.RemoveOptions{Recursive: true, IfVersion: &entry.Version})
		if isDirectoryInUse(err) {
			return s3error.BucketNotEmpty.Errorf("%v", err)
		} else if ignoreNotFound(err) != nil {
			return err
		}
	}
	return nil
}

// explainNotFound returns NoSuchBucket or NoSuchKey for an object that is absent.
func (s Store) explainNotFound(ctx context.Context, name Name) error {
	if err := s.CheckBucket(ctx, name.Bucket); err != nil {
		return err
	}
	return s3error.NoSuchKey.Errorf("key %q does not exist in bucket %q", name.Key, name.Bucket)
}

// checkNotThroughSymlink takes an absent path. It fails if the symlinks in its first elements lead to an entry, which a client would take for removed.
// Following them would give one object two keys, so that a move from one to the other would delete it.
func (s Store) checkNotThroughSymlink(ctx context.Context, remotePath string, resolve func(context.Context, string) (string, error)) error {
	resolved, err := resolve(ctx, remotePath)
	if errors.Is(err, client.ErrPrecondition) || err == nil && resolved == remotePath { // the first is a loop
		return nil
	} else if err == nil {
		_, err = s.statListed(ctx, resolved)
	}
	if err != nil {
		return ignoreNotFound(err)
	}
	return s3error.KeyPathConflict.Errorf("%q leads through a symlink, which the gateway does not follow; use %q", remotePath, resolved)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

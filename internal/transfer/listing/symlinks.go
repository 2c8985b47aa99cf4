package listing

import (
	"context"
	"fmt"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxSymlinkCount is the number of symlinks that Linux follows in one path.
const maxSymlinkCount = 40

// ResolvePath returns the canonical path that remotePath stands for once the symlinks in it are followed, including
// the last component if followsLast is set. The result need not exist. It takes one request, and one more for each symlink.
func (r Reader) ResolvePath(ctx context.Context, remotePath string, followsLast bool) (string, error) {
	resolved, _, err := r.ResolveEntry(ctx, remotePath, followsLast)
	return resolved, err
}

// ResolveDestination is ResolvePath for a path at which the caller is going to save. It
// refuses to follow another user's symlink where the caller had a private directory.
func (r Reader) ResolveDestination(ctx context.Context, remotePath string, followsLast bool) (string, error) {
	resolved, _, err := r.followSymlinks(ctx, remotePath, followsLast, true)
	return resolved, err
}

// ResolveEntry is ResolvePath, and also reports whether the caller can see an entry at the result.
func (r Reader) ResolveEntry(ctx context.Context, remotePath string, followsLast bool) (resolved string, exists bool, _ error) {
	return r.followSymlinks(ctx, remotePath, followsLast, false)
}

func (r Reader) followSymlinks(ctx context.Context, remotePath string, followsLast, isDestination bool) (resolved string, exists bool, _ error) {
	resolved, exists, remaining := "/", true, splitPath(remotePath)
	isDirectory := true // of resolved
	for symlinkCount := 0; len(remaining) > 0; {
		// A ".." applies to what precedes it only after that has been resolved, so each prefix is looked up in order.
		request, prefix := &pb.StatBatchRequest{}, resolved
		for _, name := range remaining {
			prefix = path.Join(prefix, name)
			request.Paths = append(request.Paths, []byte(prefix))
		}
		response, err := r.Files.StatBatch(ctx, request)
		if err != nil {
			return "", false, err
		}
		for _, file := range response.GetFiles() {
			name := remaining[0]
			if name == ".." && !isDirectory {
				return "", false, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q does not exist, because %q is not a directory", remotePath, resolved))
			}
			remaining, exists = remaining[1:], file.GetAttributes() != nil
			if file.GetAttributes().GetType() != pb.FileType_FILE_TYPE_SYMLINK || len(remaining) == 0 && !followsLast {
				resolved, isDirectory = path.Join(resolved, name), file.GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY
				continue
			}
			symlinkCount++
			if err := checkSymlink(file, remotePath, symlinkCount, isDestination); err != nil {
				return "", false, err
			}
			target := string(file.GetAttributes().GetLinkTarget())
			remaining = append(splitPath(target), remaining...)
			if path.IsAbs(target) {
				resolved = "/"
			}
			break
		}
	}
	return resolved, exists, nil
}

// checkSymlink takes a link that is about to be followed, as the symlinkCount-th in remotePath.
func checkSymlink(link *pb.File, remotePath string, symlinkCount int, isDestination bool) error {
	if symlinkCount > maxSymlinkCount {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%q: too many levels of symbolic links", remotePath))
	} else if isDestination && link.GetRedirectsPrivatePath() {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("refusing to save through %s's symlink %q, because that path was private before; to save at its target %q, name that",
			link.GetOwner(), link.GetPath(), link.GetAttributes().GetLinkTarget()))
	}
	return nil
}

func splitPath(remotePath string) []string {
	return strings.FieldsFunc(remotePath, func(character rune) bool { return character == '/' })
}

// ReplaceRoot returns the path below newRoot that corresponds to remotePath, which is at or below oldRoot.
func ReplaceRoot(remotePath, oldRoot, newRoot string) string {
	switch {
	case oldRoot == newRoot:
		return remotePath
	case remotePath == oldRoot:
		return newRoot
	default:
		return exnode.DirectoryPrefix(newRoot) + strings.TrimPrefix(remotePath, exnode.DirectoryPrefix(oldRoot))
	}
}

func (e *Entry) replaceRoot(oldRoot, newRoot string) {
	e.Path = ReplaceRoot(e.Path, oldRoot, newRoot)
	if e.OutputPath != "" && exnode.IsWithin(e.OutputPath, oldRoot) {
		e.OutputPath = ReplaceRoot(e.OutputPath, oldRoot, newRoot)
	}
}

// withReportedRoot makes OnUnfinished get the directories of actualRoot under reportedRoot, and translates StartAfter the other way.
func (o Options) withReportedRoot(actualRoot, reportedRoot string) Options {
	if strings.HasPrefix(o.StartAfter, exnode.DirectoryPrefix(reportedRoot)) {
		o.StartAfter = ReplaceRoot(o.StartAfter, reportedRoot, actualRoot)
	}
	if onUnfinished := o.OnUnfinished; onUnfinished != nil {
		o.OnUnfinished = func(directory exnode.File) {
			directory.Path = ReplaceRoot(directory.Path, actualRoot, reportedRoot)
			onUnfinished(directory)
		}
	}
	return o
}

// listThroughSymlinks implements [Options.ResolveSymlinks]. A path without symlinks costs no further request.
func (r Reader) listThroughSymlinks(ctx context.Context, root string, options Options, yield func(Entry, error) bool) {
	includesRoot := options.IncludeRoot
	options.ResolveSymlinks, options.IncludeRoot = false, true
	// listAs yields the entries of actualRoot, and reports whether it did. It yields nothing if the first result is rejected.
	listAs := func(actualRoot string, isRejected func(Entry, error) bool) bool {
		isFirst, actualOptions := true, options.withReportedRoot(actualRoot, root)
		for entry, err := range r.List(ctx, actualRoot, actualOptions) {
			if isFirst && isRejected(entry, err) {
				return false
			}
			isSkipped := isFirst && !includesRoot && entry.Type == exnode.TypeDirectory
			isFirst = false
			if err == nil {
				entry.replaceRoot(actualRoot, root)
			}
			if !isSkipped && !yield(entry, err) {
				break
			}
		}
		return true
	}
	isAbsent := func(_ Entry, err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }
	if listAs(root, func(entry Entry, err error) bool { return isAbsent(entry, err) || entry.Type == exnode.TypeSymlink }) {
		return
	}
	options.Include, options.Exclude = nil, nil // the manager would also match patterns against the resolved path
	for _, followsLast := range []bool{true, false} {
		resolved, err := r.ResolvePath(ctx, root, followsLast)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		if listAs(resolved, func(entry Entry, err error) bool {
			return followsLast && !options.RequiresTarget && isAbsent(entry, err)
		}) {
			return
		}
	}
}

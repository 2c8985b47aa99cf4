package download

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

// declareParents looks up the directories above an output whose attributes the tree lacks, as after a restart, so that
// none is created more open than it is in the cluster. It returns [fetch.ErrContentReplaced] if one is absent or hidden.
func (f *outputFollower) declareParents(ctx context.Context, output string) error {
	if err := f.restrictRootMode(ctx); err != nil {
		return err
	}
	var paths []string
	for parent := path.Dir(output); len(parent) > len(f.remoteRoot); parent = path.Dir(parent) {
		if !f.tree.IsDeclared(f.getLocalName(parent)) {
			paths = append(paths, parent)
		}
	}
	entries, err := f.feed.StatPaths(ctx, paths, false)
	for index, entry := range entries {
		if entry.Path == "" || entry.Type != exnode.TypeDirectory {
			err = fetch.ErrContentReplaced
			continue
		}
		entry.Path = paths[index]
		f.AddDirectory(ctx, entry)
	}
	return err
}

// newRootMarker is an empty file that exists from the creation of a subscription's directory until restrictRootMode.
const newRootMarker = StateDirectoryName + "/new-root"

// CreateStateDirectory creates the state directory of a subscription, and localDirectory, unless they exist.
func CreateStateDirectory(localDirectory string) error {
	_, statErr := os.Stat(localDirectory)
	err := cmp.Or(os.MkdirAll(localDirectory, fs.ModePerm), os.MkdirAll(filepath.Join(localDirectory, StateDirectoryName), 0o700))
	if err != nil || statErr == nil {
		return err
	}
	return os.WriteFile(filepath.Join(localDirectory, newRootMarker), nil, 0o600)
}

// restrictRootMode removes the group's and others' permissions that the remote root lacks from a directory that
// CreateStateDirectory has created. It returns [fetch.ErrContentReplaced] if the remote root is absent or hidden.
func (f *outputFollower) restrictRootMode(ctx context.Context) error {
	if f.isRootModeFinal {
		return nil
	}
	markerPath := filepath.Join(f.localPath, newRootMarker)
	if _, err := os.Lstat(markerPath); os.IsNotExist(err) {
		f.isRootModeFinal = true
		return nil
	}
	entries, err := f.feed.StatPaths(ctx, []string{f.remoteRoot}, false)
	if err != nil || entries[0].Path == "" {
		return cmp.Or(err, fetch.ErrContentReplaced)
	}
	info, err := os.Stat(f.localPath)
	if err != nil {
		return err
	}
	if excessBits := info.Mode() & 0o077 &^ getLocalMode(entries[0].Mode); excessBits != 0 && entries[0].Type == exnode.TypeDirectory {
		if err := os.Chmod(f.localPath, info.Mode()&^excessBits); err != nil { // some file systems have no modes
			f.results.reportNotice(fmt.Sprintf("The local directory keeps permissions that %q lacks: %v", f.remoteRoot, err))
		}
	}
	_ = os.Remove(markerPath) // if it remains, the next start repeats this step
	f.isRootModeFinal = true
	return nil
}

package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
)

const (
	// Format 2 only adds recordPut to the journal, so a directory of format 1 needs just a new manifest.
	untaggedFormatVersion = 1
	formatVersion         = 2

	manifestName    = "depot.json"
	lockName        = "depot.lock"
	expiryLogName   = "expired"
	allocationsName = "allocations"
	segmentsName    = "segments"
)

// manifest is written last when a directory is initialised, so its presence marks a complete one.
type manifest struct {
	Format int            `json:"format"`
	ID     exnode.DepotID `json:"id"` // derived from Secret
	Secret string         `json:"secret"`
}

// dataDirectory knows the names of a store's files and holds the lock on them.
type dataDirectory struct {
	path     string
	secret   exnode.DepotSecret // zero until the directory is initialised
	lock     *flock.Flock
	lockInfo fs.FileInfo
}

func lockDirectory(path string) (*dataDirectory, error) {
	for _, name := range []string{allocationsName, segmentsName} {
		if err := os.MkdirAll(filepath.Join(path, name), 0o700); err != nil {
			return nil, err
		}
	}
	d := &dataDirectory{path: path, lock: flock.New(filepath.Join(path, lockName))}
	isLocked, err := d.lock.TryLock()
	if !isLocked {
		return nil, cmp.Or(err, errors.New("another depot process is using it"))
	}
	if d.lockInfo, err = os.Stat(d.lock.Path()); err == nil {
		err = d.loadManifest()
	}
	if err != nil {
		d.unlock()
		return nil, err
	}
	return d, nil
}

func (d *dataDirectory) unlock() { _ = d.lock.Close() }

func (d *dataDirectory) loadManifest() error {
	var content manifest
	path := filepath.Join(d.path, manifestName)
	err := cmp.Or(jsonfile.CheckVersion(path, "format", untaggedFormatVersion, formatVersion), jsonfile.Read(path, &content))
	if errors.Is(err, fs.ErrNotExist) {
		return d.checkUnused()
	} else if err != nil {
		return err
	}
	if d.secret, err = exnode.ParseHex[exnode.DepotSecret](content.Secret); err != nil || d.secret.DepotID() != content.ID {
		return fmt.Errorf("%s is damaged: its secret does not match ID %s", manifestName, content.ID)
	}
	if content.Format < formatVersion {
		return d.writeManifest() // an older binary would take the new records for damage
	}
	return nil
}

func (d *dataDirectory) writeManifest() error {
	content := manifest{Format: formatVersion, ID: d.secret.DepotID(), Secret: exnode.FormatHex(d.secret)}
	if err := jsonfile.Write(filepath.Join(d.path, manifestName), content); err != nil {
		return err
	}
	return platform.SyncDirectory(d.path)
}

// checkUnused keeps a new store from deleting, as unlisted, files that it did not write.
func (d *dataDirectory) checkUnused() error {
	paths, err := d.listDataFiles()
	if len(paths) > 0 {
		return fmt.Errorf("%s is missing but %s exists; restore %[1]s, or give a new depot a directory of its own", manifestName, paths[0])
	}
	return err
}

func (d *dataDirectory) isInitialised() bool { return d.secret != exnode.DepotSecret{} }

func (d *dataDirectory) initialise() error {
	d.secret = exnode.NewDepotSecret()
	// The journal's names must be durable before the manifest's.
	if err := platform.SyncDirectory(d.path); err != nil {
		return err
	}
	if err := platform.SyncDirectory(filepath.Join(d.path, "..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return d.writeManifest()
}

// checkAttached fails if the directory was emptied or replaced under the
// running store, whose writes to open files would then succeed and be lost.
func (d *dataDirectory) checkAttached() error {
	info, err := os.Stat(d.lock.Path())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, d.lockInfo) {
		return fmt.Errorf("directory %s was emptied or replaced; restart the depot", d.path)
	}
	return err
}

func (d *dataDirectory) getSegmentPath(number uint32) string {
	return filepath.Join(d.path, segmentsName, fmt.Sprintf("%08x", number))
}

// getDataPath returns the file that holds a stored entry. The number keeps
// apart concurrent attempts to store the same allocation.
func (d *dataDirectory) getDataPath(value *entry) string {
	if value.kind == inSegment {
		return d.getSegmentPath(value.number)
	}
	return filepath.Join(d.path, allocationsName, fmt.Sprintf("%s.%x", value.id, value.number))
}

func (d *dataDirectory) syncSubdirectory(name string) error {
	return platform.SyncDirectory(filepath.Join(d.path, name))
}

func (d *dataDirectory) listDataFiles() (paths []string, err error) {
	for _, name := range []string{allocationsName, segmentsName} {
		files, err := os.ReadDir(filepath.Join(d.path, name))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			paths = append(paths, filepath.Join(d.path, name, file.Name()))
		}
	}
	return paths, nil
}

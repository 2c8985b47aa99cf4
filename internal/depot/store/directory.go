package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

const (
	formatVersion = 2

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
	disk.FileSystem
	path   string
	queue  *diskqueue.Queue
	secret exnode.DepotSecret // zero until the directory is initialised
	lock   io.Closer

	stalledWriteCount atomic.Int64
}

// ReadID returns the ID of the depot in a directory. The error matches [fs.ErrNotExist] if it holds none.
func ReadID(directory string) (exnode.DepotID, error) {
	secret, err := (&dataDirectory{FileSystem: disk.OS, path: directory}).readSecret()
	return secret.DepotID(), err
}

// acquire creates the subdirectories that are missing, and takes the lock.
func (d *dataDirectory) acquire() (err error) {
	for _, name := range []string{allocationsName, segmentsName} {
		if err := d.MkdirAll(d.getPath(name)); err != nil {
			return err
		}
	}
	d.unlock()
	d.lock, err = d.Lock(d.getPath(lockName))
	return err
}

func (d *dataDirectory) unlock() {
	if d.lock != nil {
		_ = d.lock.Close()
		d.lock = nil
	}
}

func (d *dataDirectory) loadManifest() (err error) {
	if d.secret, err = d.readSecret(); errors.Is(err, fs.ErrNotExist) {
		return d.checkUnused()
	}
	return err
}

func (d *dataDirectory) readSecret() (none exnode.DepotSecret, _ error) {
	data, err := disk.ReadFile(d, d.getPath(manifestName))
	if err != nil {
		return none, err
	}
	var content manifest
	// A newer manifest is reported by its format, even if its other fields do not decode.
	if err := json.Unmarshal(data, &content); err != nil && (content.Format == 0 || content.Format == formatVersion) {
		return none, fmt.Errorf("%s is damaged: %w", manifestName, err)
	} else if content.Format != formatVersion {
		return none, fmt.Errorf(`%s: "format" is %d, expected %d`, manifestName, content.Format, formatVersion)
	}
	secret, err := exnode.ParseHex[exnode.DepotSecret](content.Secret)
	if err != nil || secret.DepotID() != content.ID {
		return none, fmt.Errorf("%s is damaged: its secret does not match ID %s", manifestName, content.ID)
	}
	return secret, nil
}

func (d *dataDirectory) writeManifest() error {
	data, err := json.MarshalIndent(manifest{Format: formatVersion, ID: d.secret.DepotID(), Secret: exnode.FormatHex(d.secret)}, "", "  ")
	if err != nil {
		return err
	}
	return disk.ReplaceFile(d, d.getPath(manifestName), append(data, '\n'))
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

// initialise gives the directory its ID. The journal must be durable already.
func (d *dataDirectory) initialise() error {
	d.secret = exnode.NewDepotSecret()
	if err := d.SyncDirectory(d.getPath("..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return d.writeManifest()
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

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
	defer d.watchWrite()()
	return d.SyncDirectory(d.getPath(name))
}

func (d *dataDirectory) listDataFiles() (paths []string, err error) {
	for _, subdirectory := range []string{allocationsName, segmentsName} {
		names, err := d.ListNames(d.getPath(subdirectory))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, filepath.Join(d.path, subdirectory, name))
		}
	}
	return paths, nil
}

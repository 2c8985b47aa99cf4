// Package hints keeps what one client process has learned about the network for the next. A hint only
// selects among nodes that are authenticated as usual, so a lost, stale or wrong one costs only time.
package hints

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	formatVersion = 1
	// fileTimeout bounds the wait for a file system that has stalled, as a shared home directory can.
	fileTimeout = time.Second
)

// Hints is the content of a File.
type Hints struct {
	Managers managerclient.History `json:"managers,omitzero"`
	Depots   DepotHistory          `json:"depots,omitzero"`
	// IsFirewalled means that direct connections to other sites were dropped.
	IsFirewalled bool `json:"is_firewalled,omitempty"`
}

type storedHints struct {
	Version int `json:"version"`
	Hints
}

// File holds the hints of one host for one cluster. Any number of processes may
// use it at once: each replaces it atomically, and the last one wins.
type File struct {
	path   string
	loaded []byte // the encoding of what Load returned
}

// Load reads the file in directory for a key, which names the cluster and the client's place in
// the network. A file that is missing, stalled, damaged or of another version has no hints.
func Load(directory string, key ...string) (*File, Hints) {
	hostname, _ := os.Hostname() // hosts at several sites may share a home directory
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", hostname, key))
	file := &File{path: filepath.Join(directory, fmt.Sprintf("hints-%x.json", digest[:8]))}
	var stored storedHints
	var data []byte
	err := runWithTimeout(func() (err error) {
		data, err = os.ReadFile(file.path)
		return err
	})
	if err != nil || json.Unmarshal(data, &stored) != nil || stored.Version != formatVersion {
		stored = storedHints{}
	}
	file.loaded, _ = encodeHints(stored.Hints) // what was decoded can be encoded
	return file, stored.Hints
}

// runWithTimeout leaves operation running if it takes longer than fileTimeout.
func runWithTimeout(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-time.After(fileTimeout):
		return os.ErrDeadlineExceeded
	}
}

func encodeHints(hints Hints) ([]byte, error) {
	return json.Marshal(storedHints{Version: formatVersion, Hints: hints})
}

// Save replaces the file, unless hints are those that were loaded. It does not
// sync, which would take longer than the hints save.
func (f *File) Save(hints Hints) error {
	data, err := encodeHints(hints)
	if err != nil || bytes.Equal(data, f.loaded) {
		return err
	}
	return runWithTimeout(func() error { return f.replaceContent(data) })
}

func (f *File) replaceContent(data []byte) error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(filepath.Dir(f.path), ".hints-*")
	if err != nil {
		return err
	}
	_, err = temporary.Write(data)
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}

package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/journal"
)

// A purge of old files, or an operator, may delete the store's own files while it
// runs. Writes to a deleted journal would succeed and be lost, so the store checks
// these names before it confirms anything, and writes them again from memory.
var metadataNames = [...]string{lockName, manifestName, allocationsName, segmentsName, journal.FileNames[0], journal.FileNames[1]}

// metadataIDs identifies the files that metadataNames referred to when the store last wrote them.
type metadataIDs [len(metadataNames)]disk.FileID

func (d *dataDirectory) readMetadataIDs() (ids metadataIDs, err error) {
	for index, name := range metadataNames {
		info, err := d.Stat(d.getPath(name))
		if err != nil {
			return ids, err
		}
		ids[index] = info.ID
	}
	return ids, nil
}

// recordMetadataIDs accepts the current metadata files as the store's own.
func (s *Store) recordMetadataIDs() error {
	ids, err := s.directory.readMetadataIDs()
	if err == nil {
		s.metadataIDs.Store(&ids)
	}
	return err
}

// findMetadataChange returns nil if every metadata file is still the store's own.
func (s *Store) findMetadataChange() error {
	ids, err := s.directory.readMetadataIDs()
	if err == nil && ids != *s.metadataIDs.Load() {
		return errors.New("a metadata file was replaced")
	}
	return err
}

// checkAttached fails if the directory's path no longer leads to the directory that the store opened.
func (s *Store) checkAttached() error {
	info, err := s.directory.Stat(s.directory.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.ID != s.directoryID {
		return fmt.Errorf("directory %s was unmounted, removed or replaced; restore it, or restart the depot", s.directory.path)
	}
	return err
}

// ensureMetadata returns nil once a restart would find the store's journal and ID.
func (s *Store) ensureMetadata() error {
	if s.findMetadataChange() == nil {
		return nil
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	change := s.findMetadataChange()
	if change == nil {
		return nil
	} else if s.isClosed {
		return fs.ErrClosed
	}
	if err := s.checkAttached(); err != nil {
		return err
	}
	if err := s.rewriteMetadata(); err != nil {
		return fmt.Errorf("restore the metadata files in %s: %w", s.directory.path, err)
	}
	s.config.Logger.Warn("restored metadata files that another program removed", "directory", s.directory.path, "cause", change)
	s.requestFileScan() // whatever removed them may have removed data too
	return nil
}

// rewriteMetadata needs journalMutex.
func (s *Store) rewriteMetadata() error {
	if err := s.directory.acquire(); err != nil {
		return err
	}
	secret, manifestErr := s.directory.readSecret()
	if manifestErr == nil && secret != s.directory.secret {
		return fmt.Errorf("%s now belongs to depot %s", manifestName, secret.DepotID())
	}
	reopened, err := journal.Open(s.directory, s.directory.path)
	if err != nil {
		return err
	}
	// The replay only finds the generation that the new snapshot must replace.
	if _, err = reopened.Replay(func([]byte) error { return nil }); err == nil || errors.Is(err, journal.ErrNoSnapshot) {
		err = reopened.Resize(s.journal.GetSize())
	}
	if err != nil {
		reopened.Close()
		return err
	}
	s.journal.Close()
	s.journal = reopened
	if err := s.writeJournal(true); err != nil {
		return err
	}
	if manifestErr != nil {
		if err := s.directory.writeManifest(); err != nil {
			return err
		}
	}
	return s.recordMetadataIDs()
}

// CheckHealth returns an error if the store could not confirm a lease now.
func (s *Store) CheckHealth() error { return s.syncJournal() }

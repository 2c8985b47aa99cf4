package subscription

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/gofrs/flock"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// The format is described in docs/formats.md.
const (
	formatVersion = 2
	// reserveBytes are given up to store the position when downloads have filled the disk.
	reserveBytes = 512 << 10
)

// record is the content of position.json.
type record struct {
	Version int `json:"version"`
	definition
	progress
}

// definition is what a position is valid for.
type definition struct {
	Cluster string          `json:"cluster"`
	Remote  changefeed.Path `json:"remote"`
	Include []string        `json:"include"`
	Exclude []string        `json:"exclude"`
	Shard   string          `json:"shard,omitempty"`
}

type progress struct {
	changefeed.Position
	// Unprocessed has the local names of the outputs that Config.Process has yet to finish, oldest first.
	Unprocessed []changefeed.Path `json:"unprocessed"`
	// StartedAt is the time of the first start.
	StartedAt time.Time `json:"started_at,omitzero"`
}

// store is the locked state directory of one subscription.
type store struct {
	localDirectory, stateDirectory string
	definition                     definition
	lock                           *flock.Flock
	hasReserve                     bool
	ownerID                        string
	// generation is that of the log of records that the stored position needs.
	generation uint64
	// These are the two directories at the start. The downloads keep writing there if a path changes.
	openedLocalDirectory, openedStateDirectory *os.File
}

func openStore(config Config) (*store, progress, error) {
	s := &store{
		localDirectory: config.LocalDirectory, stateDirectory: filepath.Join(config.LocalDirectory, download.StateDirectoryName),
		definition: definition{
			Cluster: config.Cluster, Remote: changefeed.Path(config.RemoteRoot),
			Include: slices.Sorted(slices.Values(config.Include)), Exclude: slices.Sorted(slices.Values(config.Exclude)),
		},
	}
	if config.Shard.IsDivided() {
		s.definition.Shard = config.Shard.String()
	}
	if err := destination.CheckLocalLinks(s.localDirectory, config.RemoteRoot); err != nil && !config.FollowLocalLinks {
		return nil, progress{}, err
	}
	if err := download.CreateStateDirectory(s.localDirectory); err != nil {
		return nil, progress{}, err
	}
	if err := filepath.WalkDir(s.stateDirectory, checkStateEntry); err != nil {
		return nil, progress{}, fmt.Errorf("%w; to start anew, delete %s", err, s.stateDirectory)
	}
	s.lock = flock.New(s.stateDirectory + "/lock")
	if isLocked, err := s.lock.TryLock(); !isLocked && err == nil { // some network file systems have no locks
		return nil, progress{}, fmt.Errorf("another subscription is running in %s", s.localDirectory)
	}
	s.openedLocalDirectory, _ = os.Open(s.localDirectory)
	s.openedStateDirectory, _ = os.Open(s.stateDirectory) // readProgress or writeNext reports a failure
	stored, err := s.readProgress()
	if err != nil {
		s.close()
		return nil, progress{}, fmt.Errorf("%w; to start anew, delete %s", err, s.stateDirectory)
	}
	s.claimOwnership()
	return s, stored, nil
}

// checkStateEntry refuses what a subscription never creates. A write through a symlink could replace any file of the user.
func checkStateEntry(localPath string, entry fs.DirEntry, err error) error {
	if err == nil && !entry.IsDir() && !entry.Type().IsRegular() {
		return fmt.Errorf("%s is not a regular file or a directory", localPath)
	}
	return err
}

func (s *store) close() {
	_, _, _ = s.lock.Close(), s.openedLocalDirectory.Close(), s.openedStateDirectory.Close() // the end of the process releases them too
}

func (s *store) checkNotReplaced() error {
	return cmp.Or(destination.CheckNotReplaced(s.openedLocalDirectory), destination.CheckNotReplaced(s.openedStateDirectory))
}

func (s *store) getPositionPath() string { return s.stateDirectory + "/position.json" }

func (s *store) readProgress() (progress, error) {
	data, err := os.ReadFile(s.getPositionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return progress{}, nil
	}
	var stored record
	switch err = cmp.Or(err, json.Unmarshal(data, &stored)); {
	case (stored.Version < 1 || stored.Version > formatVersion) && (err == nil || stored.Version != 0):
		return progress{}, fmt.Errorf("%s has version %d, expected 1 to %d", s.getPositionPath(), stored.Version, formatVersion)
	case err != nil:
		return progress{}, fmt.Errorf("%s: %w", s.getPositionPath(), err)
	case stored.Cluster != s.definition.Cluster:
		return progress{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s is subscribed to another cluster", s.localDirectory))
	case stored.Shard != s.definition.Shard:
		return progress{}, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("%s has the subscription of shard %s", s.localDirectory, cmp.Or(stored.Shard, "0/1")))
	case stored.Remote != s.definition.Remote || !slices.Equal(stored.Include, s.definition.Include) || !slices.Equal(stored.Exclude, s.definition.Exclude):
		return progress{}, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("%s is subscribed to %q with the includes %q and the excludes %q", s.localDirectory, stored.Remote, stored.Include, stored.Exclude))
	}
	if err := stored.Validate(string(stored.Remote)); err != nil {
		return progress{}, fmt.Errorf("%s: %w", s.getPositionPath(), err)
	}
	for _, name := range stored.Unprocessed {
		if !filepath.IsLocal(string(name)) {
			return progress{}, fmt.Errorf("%s: the unprocessed name %q is outside %s", s.getPositionPath(), name, s.localDirectory)
		}
	}
	stored.LacksRecords = stored.LacksRecords || stored.Version == 1 && stored.Revision != 0
	s.generation = stored.Records.Generation
	return stored.progress, s.readRecords(&stored.Records)
}

// writeNext does the slow part of storing a position, so that commitNext can follow an announcement at once.
func (s *store) writeNext(next progress) error {
	data, err := json.Marshal(record{Version: formatVersion, definition: s.definition, progress: next})
	if err != nil {
		return err
	}
	writeFiles := func() error { return cmp.Or(s.writeRecords(next.Records), writeSynced(s.getNextPath(), data)) }
	if err = writeFiles(); err != nil && os.Remove(s.stateDirectory+"/reserve") == nil {
		s.hasReserve = false
		return writeFiles()
	}
	return err
}

func (s *store) getNextPath() string { return s.getPositionPath() + ".next" }

// commitNext takes the generation of the records that writeNext was given.
func (s *store) commitNext(generation uint64) error {
	defer s.reserveSpace()
	if err := cmp.Or(os.Rename(s.getNextPath(), s.getPositionPath()), atomicfile.SyncPath(s.stateDirectory)); err != nil {
		return err
	}
	if s.generation != generation {
		s.generation = generation
		s.removeOtherRecords()
	}
	return nil
}

// reserveSpace writes random bytes, which no file system compresses. If the disk is full, the downloads report it.
func (s *store) reserveSpace() {
	if !s.hasReserve {
		data := make([]byte, reserveBytes)
		rand.Read(data)
		s.hasReserve = writeSynced(s.stateDirectory+"/reserve", data) == nil
	}
}

// syncParents makes local names durable. It skips a directory that the user has deleted or replaced, or that may not be listed.
func (s *store) syncParents(names []changefeed.Path) error {
	isSynced := map[string]bool{}
	for _, name := range names {
		for parent := path.Dir(string(name)); !isSynced[parent]; parent = path.Dir(parent) {
			isSynced[parent] = true
			if err := destination.SyncDirectory(s.localDirectory, parent); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeSynced(localPath string, data []byte) error {
	return cmp.Or(os.WriteFile(localPath, data, 0o600), atomicfile.SyncPath(localPath))
}

// A network file system may have no locks, or locks that hold on one host only. There the later of two subscriptions takes over.

var errTakenOver = errors.New("another subscription has started")

func (s *store) getOwnerPath() string { return s.stateDirectory + "/owner" }

// claimOwnership leaves ownerID empty if the disk is full, which must not keep a subscription from starting.
func (s *store) claimOwnership() {
	if ownerID := rand.Text(); writeSynced(s.getOwnerPath(), []byte(ownerID)) == nil {
		s.ownerID = ownerID
	}
}

func (s *store) checkOwnership() error {
	if ownerID, err := os.ReadFile(s.getOwnerPath()); err == nil && s.ownerID != "" && string(ownerID) != s.ownerID {
		return fmt.Errorf("%w in %s", errTakenOver, s.localDirectory)
	}
	return nil
}

// The log of records only grows, and the position says how much of it counts. So one rename commits both.

const recordsPrefix = "records-"

func (s *store) getRecordsPath(generation uint64) string {
	return filepath.Join(s.stateDirectory, fmt.Sprint(recordsPrefix, generation))
}

// readRecords sets log.Tail. If the file is missing or short, as after a purge of scratch, the feed rebuilds the records.
func (s *store) readRecords(log *changefeed.RecordLog) error {
	data, err := os.ReadFile(s.getRecordsPath(log.Generation))
	if log.Tail = data[:max(0, min(log.Size, int64(len(data))))]; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *store) writeRecords(log changefeed.RecordLog) error {
	if len(log.Tail) == 0 {
		return nil
	}
	file, err := os.OpenFile(s.getRecordsPath(log.Generation), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(log.Tail, log.Size-int64(len(log.Tail)))
	return cmp.Or(err, atomicfile.Sync(file), file.Close())
}

// removeOtherRecords leaves what it cannot remove to its next call.
func (s *store) removeOtherRecords() {
	children, _ := os.ReadDir(s.stateDirectory)
	for _, child := range children {
		childPath := filepath.Join(s.stateDirectory, child.Name())
		if strings.HasPrefix(child.Name(), recordsPrefix) && childPath != s.getRecordsPath(s.generation) {
			_ = os.Remove(childPath)
		}
	}
}

// Package subscription delivers each output below a remote path once, across any number of restarts.
//
// An output is announced only after its name is durable, and leaves the stored position only after it has been
// announced. So a crash can repeat an announcement, but can neither lose one nor lose an output.
package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

const (
	// saveInterval stores the progress that no delivery has, such as reported losses.
	saveInterval  = 10 * time.Second
	maxRetryDelay = 30 * time.Second
	// reservedNames keeps an uploaded copy of a subscription's directory from replacing this one's state.
	reservedNames = ".depotfs-*"
)

// Config configures Run. Its callbacks are those of client.SubscribeOptions, and only Process may be nil.
type Config struct {
	Files     pbconnect.FileServiceClient
	Downloads *download.Engine
	// Cluster identifies the catalog whose revisions the position counts.
	Cluster                    string
	RemoteRoot, LocalDirectory string
	Include, Exclude           []string
	FromNow                    bool
	Shard                      shard.Shard
	InPlace, FollowLocalLinks  bool

	OnDelivered func(localPath string) error
	Process     func(ctx context.Context, localPath string) error
	OnNotice    func(message string)
}

type subscription struct {
	Config
	store                  *store
	feed                   *changefeed.Feed
	saveDue, processingDue chan struct{}
	startedAt              time.Time

	mutex sync.Mutex // guards the fields below, and makes them change together with the feed's position
	// An output passes through these two queues of local names.
	unannounced, unprocessed []changefeed.Path
	// processedName is the member of unprocessed that Process is working on, if any.
	processedName changefeed.Path
	lockCounts    map[string]int // by the argument of LockOutputs
}

// Run returns nil once ctx has ended. It fails only for a reason that waiting cannot remove.
func Run(ctx context.Context, config Config) error {
	if _, err := pattern.NewFilter(config.Include, config.Exclude, config.RemoteRoot); err != nil {
		return err
	} else if err := config.Shard.Validate(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	// A subscription renames whole directories as it follows the cluster, which several at different positions cannot do to one copy.
	config.LocalDirectory = config.Shard.JoinDirectory(config.LocalDirectory)
	store, stored, err := openStore(config)
	if err != nil {
		return err
	}
	defer store.close()
	store.reserveSpace()
	s := &subscription{
		Config: config, store: store, feed: changefeed.New(config.Files, config.RemoteRoot, stored.Position), unprocessed: stored.Unprocessed,
		saveDue: make(chan struct{}, 1), processingDue: make(chan struct{}, 1), lockCounts: map[string]int{}, startedAt: cmp.Or(stored.StartedAt, time.Now()),
	}
	s.feed.ConfirmStored(stored.Records)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.saveUntilCancelled(ctx) })
	group.Go(func() error { return s.retryUntilCancelled(ctx, "Delivery is paused", s.deliverOutputs) })
	if config.Process != nil {
		group.Go(func() error { return s.retryUntilCancelled(ctx, "Processing is paused", s.processOutputs) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.saveProgress()
}

func (s *subscription) retryUntilCancelled(ctx context.Context, label string, run func(context.Context) error) error {
	for failureCount := 0; ; failureCount++ {
		err := run(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if connect.CodeOf(err) == connect.CodeUnauthenticated { // a revocation is permanent
			return err
		}
		s.OnNotice(fmt.Sprintf("%s: %v", label, errorkind.Classify(err)))
		_ = wait.Sleep(ctx, wait.ComputeBackoff(time.Second, failureCount, maxRetryDelay)) // run sees the cancellation
	}
}

func (s *subscription) deliverOutputs(ctx context.Context) error {
	if s.FromNow {
		if isExact, err := s.feed.SkipExisting(ctx, s.startedAt); err != nil {
			return err
		} else if !isExact {
			s.OnNotice("The manager's change log begins after the first start, so any outputs that were saved between the two are skipped")
		}
	}
	wait.Notify(s.saveDue)
	options := download.Options{
		Include: s.Include, Exclude: append(slices.Clip(s.Exclude), reservedNames),
		InPlace: s.InPlace, FollowLocalLinks: s.FollowLocalLinks, OnNotice: s.OnNotice, Shard: s.Shard,
	}
	return s.Downloads.FollowOutputs(ctx, s.feed, s.RemoteRoot, s.LocalDirectory, options, s)
}

func (s *subscription) AcceptOutputs(delivery changefeed.Delivery, localNames []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed.FinishDelivery(delivery, nil)
	s.unannounced = append(s.unannounced, pbconv.ConvertStrings[changefeed.Path](localNames)...)
	wait.Notify(s.saveDue)
}

// RenameOutputs queues the outputs that Process has yet to finish under their new names. Of the root, only some entries move.
func (s *subscription) RenameOutputs(directoryName, newDirectoryName string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.Process == nil {
		return 0
	}
	var names []changefeed.Path
	isMovedName := map[changefeed.Path]bool{}
	for index, name := range slices.Concat(s.unprocessed, s.unannounced) {
		newName, isWithin := destination.ReplaceDirectory(string(name), directoryName, newDirectoryName)
		isMoved := isWithin && !destination.IsAbsent(s.LocalDirectory, newName)
		if index < len(s.unprocessed) && (!isMoved || name == s.processedName && !isMovedName[name]) { // finishProcessing removes the latter
			names = append(names, name)
		}
		if isMoved && !isMovedName[name] {
			names, isMovedName[name] = append(names, changefeed.Path(newName)), true
		}
	}
	s.unprocessed = names
	wait.Notify(s.saveDue)
	return len(isMovedName)
}

// appendUnprocessed returns the queue with those of names that are not waiting in it already. It requires the mutex.
func (s *subscription) appendUnprocessed(names []changefeed.Path) []changefeed.Path {
	if s.Process == nil || len(names) == 0 {
		return s.unprocessed
	}
	queue, counts := slices.Clip(s.unprocessed), map[changefeed.Path]int{s.processedName: -1}
	for _, name := range queue {
		counts[name]++
	}
	for _, name := range names {
		if counts[name]++; counts[name] == 1 {
			queue = append(queue, name)
		}
	}
	return queue
}

func (s *subscription) saveUntilCancelled(ctx context.Context) error {
	for hasFailed := false; ; {
		select {
		case <-s.saveDue:
		case <-time.After(saveInterval):
		case <-ctx.Done():
			return nil
		}
		err := s.saveProgress()
		hasLostDirectory := errors.Is(err, fs.ErrNotExist) || errors.Is(err, destination.ErrReplaced) || errors.Is(err, errTakenOver)
		if hasLostDirectory || errors.Is(err, errAnnouncement) {
			return err
		}
		if err != nil && !hasFailed {
			s.OnNotice(err.Error())
		}
		hasFailed = err != nil
	}
}

var errAnnouncement = errors.New("announcing an output")

// saveProgress announces the delivered outputs even if the position cannot be stored, because processing them may be what frees the disk.
func (s *subscription) saveProgress() error {
	s.mutex.Lock()
	names := s.unannounced
	current := progress{Position: s.feed.GetPosition(), Unprocessed: s.appendUnprocessed(names), StartedAt: s.startedAt}
	s.mutex.Unlock()
	if err := s.store.syncParents(names); err != nil {
		return err
	}
	if err := s.store.checkOwnership(); err != nil {
		return err
	}
	writeErr := s.store.writeNext(current)
	if err := s.store.checkNotReplaced(); err != nil { // the new directory lacks these outputs
		return err
	}
	for _, name := range names {
		if err := s.OnDelivered(s.getLocalPath(name)); err != nil {
			return fmt.Errorf("%w: %w", errAnnouncement, err)
		}
	}
	if writeErr == nil {
		writeErr = s.store.commitNext(current.Records.Generation)
	}
	if writeErr == nil {
		s.feed.ConfirmStored(current.Records)
	}
	s.mutex.Lock()
	s.unannounced, s.unprocessed = s.unannounced[len(names):], s.appendUnprocessed(names)
	s.mutex.Unlock()
	wait.Notify(s.processingDue)
	if writeErr != nil {
		return fmt.Errorf("the position is not stored: %w", writeErr)
	}
	return nil
}

func (s *subscription) processOutputs(ctx context.Context) error {
	for ctx.Err() == nil {
		name, err := s.startProcessing(), error(nil)
		if name == "" {
			select {
			case <-s.processingDue:
			case <-ctx.Done():
			}
			continue
		}
		// An output that has been renamed since is queued under its new name too. A delivered symlink may have the name of its former parent.
		if !destination.IsAbsent(s.LocalDirectory, string(name)) {
			err = s.Process(ctx, s.getLocalPath(name))
		}
		if s.finishProcessing(err == nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// getLocalPath returns a path that no program takes for an option.
func (s *subscription) getLocalPath(name changefeed.Path) string {
	localPath := filepath.Join(s.LocalDirectory, string(name))
	if localPath[0] == '-' {
		return "./" + localPath
	}
	return localPath
}

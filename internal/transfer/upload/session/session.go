// Package session is the client's side of one open upload in the catalog. It reserves space, sends
// heartbeats, has extents replicated, registers them, and commits files.
package session

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

const (
	// closeTimeout bounds the CloseUpload of a failed upload. If that fails, the catalog ends the upload after its silence.
	closeTimeout = 5 * time.Second
	// minExpirySilence is below the shortest silence after which the catalog drops an upload.
	minExpirySilence = time.Minute
	// minExpiryWindows is the same for a resumable upload, in repair windows.
	minExpiryWindows = 5
)

// ErrExpired reports that the catalog dropped the upload while its client was suspended or cut off for a long time,
// or has gone back to an earlier state.
var ErrExpired = errors.New("the upload has expired")

// Cluster is what the sessions of one client share.
type Cluster struct {
	Uploads     pbconnect.UploadServiceClient
	Files       pbconnect.FileServiceClient
	Maintenance pbconnect.MaintenanceServiceClient
	Depots      replicate.DepotClient
	Network     *link.Network
	// Site is where the client runs.
	Site exnode.Site
	// Timeout limits every wait without progress.
	Timeout time.Duration
}

// Options describe an upload.
type Options struct {
	// Root is the canonical path at or below which all its files lie.
	Root string
	// Source, if set, makes the upload resumable by a later one with the same Root and Source.
	Source []byte
	Kind   pb.UploadKind
	// Selection is as in [pb.OpenUploadRequest].
	Selection []byte
	// Run, if set, opens the caller's run at Root.
	Run *pb.RunRequest
	// Shard, if set, makes the upload one of several that divide its source.
	Shard *pb.Shard
	// GetClosedBits, if set, returns the closed_bits of a [pb.FileUpdate].
	GetClosedBits func(path string) fs.FileMode
	// GetProgress, if set, returns what each heartbeat reports, or nil. It must not block.
	GetProgress func() *pb.UploadProgress
	// Policy takes the cluster's defaults for its zero fields.
	Policy exnode.Policy
	// ExpectedBytes are reserved at once if they fit, so that Reserve needs no request for them.
	ExpectedBytes int64
	// RequiresNewRoot makes Open fail if Root exists, or an ancestor is a symlink. Open then does not wait for admission either.
	RequiresNewRoot bool
	// IsShared means that each File has a caller of its own, whose cancellation or refusal must not affect the others.
	IsShared bool
	// OnWait, if set, receives the reason each time the upload starts to wait for space or sites.
	OnWait func(reason error)
}

// Session is an open upload. It is safe for concurrent use.
type Session struct {
	// Policy has the cluster's defaults filled in.
	Policy exnode.Policy

	cluster      Cluster
	options      Options
	token        *pb.UploadToken
	isResumed    bool
	stagingName  string
	minLease     time.Duration
	repairWindow time.Duration
	openLatency  time.Duration // of the request that opened the upload

	parent      context.Context
	ctx         context.Context // ends with the session, or with the reason that it cannot go on
	cancel      context.CancelCauseFunc
	heartbeats  sync.WaitGroup
	contestOnce sync.Once

	schedulers     schedulerSet
	ruleHints      atomic.Pointer[[]ruleHint]
	scheduler      *replicate.Scheduler // for Policy
	window         *semaphore.Weighted
	saver          saver
	completion     completionTracker
	reservation    reservation
	depots         []*pb.DepotInfo // guarded, like depotsVersion, by reservation.updateLock
	depotsVersion  uint64
	depotFreeBytes atomic.Int64
	sentBytes      atomic.Int64
	repeatedBytes  atomic.Int64
	answeredAt     atomic.Pointer[time.Time] // when the last heartbeat that the catalog accepted was sent
	runStatus      atomic.Pointer[pb.RunStatus]
	isAdmitted     atomic.Bool // a call of Reserve has succeeded
}

// Open starts or resumes an upload, waiting up to the timeout for enough sites. The session works
// until ctx ends, and the caller must call Close.
func Open(ctx context.Context, cluster Cluster, options Options) (*Session, error) {
	if options.OnWait == nil {
		options.OnWait = func(error) {}
	}
	s := &Session{cluster: cluster, options: options, window: semaphore.NewWeighted(windowWeight)}
	s.reservation.updateLock, s.reservation.hasReportedUnclaimed = semaphore.NewWeighted(1), options.IsShared
	var response *pb.OpenUploadResponse
	sendRequest := func(remainingBytes int64) (err error) {
		sentAt := time.Now()
		response, err = cluster.Uploads.OpenUpload(ctx, &pb.OpenUploadRequest{
			RequestId: managerclient.NewRequestID(), Root: []byte(options.Root), Source: options.Source, Kind: options.Kind,
			Policy: pbconv.EncodePolicy(options.Policy), RemainingBytes: remainingBytes, WriterSite: string(cluster.Site),
			RequiresNewRoot: options.RequiresNewRoot, Selection: options.Selection, SendsDeclarations: true, Run: options.Run,
			Shard: options.Shard, UnclaimedBytes: max(0, remainingBytes-s.getNeededBytes()),
		})
		s.openLatency = time.Since(sentAt)
		return err
	}
	var err error
	if options.RequiresNewRoot {
		err = s.requestSpaceOnce(options.ExpectedBytes, sendRequest)
	} else {
		err = s.requestSpace(ctx, options.ExpectedBytes, true, sendRequest)
	}
	if err != nil {
		return nil, err
	}

	s.token, s.isResumed, s.Policy = response.GetToken(), response.GetResumed(), pbconv.DecodePolicy(response.GetPolicy())
	s.stagingName = string(response.GetStagingName())
	s.depots, s.depotsVersion = response.GetDepots(), response.GetDepotsVersion()
	s.recordRunStatus(response.GetRun())
	s.setRuleHints(response.GetRuleHints())
	s.completion.isDisabled.Store(response.GetRun() != nil)
	s.minLease = time.Duration(response.GetSettings().GetMinLeaseNanos())
	s.repairWindow = time.Duration(response.GetSettings().GetRepairWindowNanos())
	s.answeredAt.Store(new(time.Now()))
	s.saver.requestLimit = min(baseSaveRequests+int(s.openLatency/latencyPerSaveRequest), maxSaveRequests)
	s.saver.observeRevision(s.token.GetGeneration())
	s.parent = ctx
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.schedulers = schedulerSet{ctx: s.ctx, byPolicy: map[string]*replicate.Scheduler{}, config: replicate.Config{
		Depots: cluster.Depots, Network: cluster.Network, Candidates: s.readDirectory(s.depots),
		WriterSite: cluster.Site, Tag: s.token.GetGeneration(), Timeout: cluster.Timeout,
		GetRemainingBytes: s.reservation.getRemainingBytes,
		OnSent:            s.addSentBytes,
	}}
	s.scheduler = s.schedulers.getScheduler(s.Policy)
	s.heartbeats.Go(func() { s.sendHeartbeats(time.Duration(response.GetHeartbeatIntervalNanos())) })
	return s, nil
}

// GetUploadID returns the ID of the upload, which a resumed one keeps.
func (s *Session) GetUploadID() exnode.UploadID { return exnode.UploadID(s.token.GetId()) }

// GetInheritedPolicy returns the policy that the catalog gives a file that replaces one with policy replaced.
func (s *Session) GetInheritedPolicy(replaced exnode.Policy) exnode.Policy {
	return s.Policy.Inherit(replaced, s.options.Policy.MinReplicas != 0)
}

// Outcome says why a session is closed.
type Outcome int

const (
	// Dropped discards the files that are not committed.
	Dropped Outcome = iota
	// Completed also tells followers not to wait for earlier attempts to save the same root.
	Completed
	// Incomplete keeps an upload that was admitted, so that followers do not take a part of the
	// root for the whole. A resumable one also keeps its registered extents.
	Incomplete
)

// Close ends the upload. It fails only if the outcome is Completed and readers may still find the root unfinished.
func (s *Session) Close(outcome Outcome) error {
	s.cancel(nil)
	s.heartbeats.Wait()
	orphanDepots := s.schedulers.close()
	isClosed := s.completion.isCompleted.Load()
	if isClosed && len(orphanDepots) == 0 {
		return nil
	}
	ctx, clearsMarks := s.parent, !isClosed && outcome == Completed && s.options.Kind == pb.UploadKind_UPLOAD_KIND_TREE
	if !clearsMarks {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
		defer cancel()
	}
	keepResumable := outcome == Incomplete && (s.isResumed || s.isAdmitted.Load())
	_, err := s.cluster.Uploads.CloseUpload(ctx, &pb.CloseUploadRequest{
		Token: s.token, KeepResumable: keepResumable, Completed: outcome == Completed, OrphanDepotNumbers: orphanDepots,
	})
	if errorkind.IsCatalogRebuilt(err) && clearsMarks {
		return fmt.Errorf("%w: %w", ErrExpired, err)
	} else if err != nil && clearsMarks {
		return fmt.Errorf("every file is saved, but %q is still marked as unfinished: %w", s.options.Root, err)
	}
	return nil
}

// fail ends the session. An upload that the catalog no longer knows has expired if this client was long silent, if it was superseded, or with the catalog's epoch.
// Otherwise it was aborted, or resumed by another client.
func (s *Session) fail(err error) {
	expirySilence := minExpirySilence
	if len(s.options.Source) > 0 {
		expirySilence = max(expirySilence, minExpiryWindows*s.repairWindow)
	}
	if errorkind.IsCatalogRebuilt(err) || errorkind.IsUploadSuperseded(err) || connect.CodeOf(err) == connect.CodeAborted && time.Since(*s.answeredAt.Load()) > expirySilence {
		err = fmt.Errorf("%w: %w", ErrExpired, err)
	}
	s.cancel(err)
}

// Err returns the reason why the session can save no more files, or nil.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// Done returns a channel that is closed once Err has a reason.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

func (s *Session) addSentBytes(sentBytes, repeatedBytes int64) {
	s.sentBytes.Add(sentBytes)
	s.repeatedBytes.Add(repeatedBytes)
}

// GetSentBytes returns the bytes that the client has sent to depots, and how many of those were repeats.
func (s *Session) GetSentBytes() (sentBytes, repeatedBytes int64) {
	return s.sentBytes.Load(), s.repeatedBytes.Load()
}

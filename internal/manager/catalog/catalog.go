// Package catalog stores the namespace and every exNode. It is a
// deterministic state machine on Pebble, of which each manager has a full copy.
//
// A [Store] applies the commands of a replicated log. A [View] is an immutable
// snapshot of a Store. A [Catalog] joins a Store to its log, to propose
// commands and to take linearizable views.
//
// The state machine is a stack of subpackages, which README.md lists. It enforces every
// safety rule itself (ownership, versions, the health rule), so a stale or racing proposer can be
// rejected but can do no harm. A rejection is a Connect error, which handlers return unchanged.
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pacing"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// Log is the replicated log that feeds a Store. [consensus.Node] implements it.
type Log interface {
	Propose(ctx context.Context, command []byte) (consensus.Result, error)
	ReadBarrier(ctx context.Context) error
	WaitDurable(ctx context.Context, index uint64, siteCount int) error
	LiveSites() int
	Members() []consensus.Member
	IsLeader() bool
}

// Catalog is one manager's access to the replicated catalog.
type Catalog struct {
	store     *Store
	log       Log
	commands  *fairqueue.Queue[pacing.CommandFlow]
	reads     *fairqueue.Queue[string] // by user
	diskGuard *diskGuard               // may be nil

	confirmNotReplaced func(context.Context) error // may be nil
}

// New returns a Catalog. The store must be the state machine of log.
func New(store *Store, log Log) *Catalog {
	return &Catalog{store: store, log: log, commands: pacing.NewCommandQueue(), reads: pacing.NewReadQueue()}
}

// Propose commits a command and returns its result once this manager has
// applied it and no cache under a read lease can hide it. The command's caller is the authenticated peer of ctx, and a
// command without a request ID gets a random one.
//
// After CodeUnavailable the outcome is unknown. Any other error is a
// rejection, and the command had no effect.
func (c *Catalog) Propose(ctx context.Context, command *pb.Command) (*pb.CommandResult, error) {
	confirmedPath := c.findConfirmedPath(command)
	result, err := c.commitCommand(ctx, command)
	if err != nil {
		return nil, cmp.Or(c.confirmAbsence(ctx, command, err), err)
	}
	return result, c.waitForCaches(ctx, command, core.Revision(result.GetRevision()), confirmedPath)
}

func (c *Catalog) commitCommand(ctx context.Context, command *pb.Command) (*pb.CommandResult, error) {
	if len(command.GetRequestId()) == 0 {
		command.RequestId = []byte(rand.Text())
	}
	if length := len(command.GetRequestId()); length > core.MaxRequestIDLength {
		return nil, core.Reject(connect.CodeInvalidArgument, "request_id has %d bytes, the limit is %d", length, core.MaxRequestIDLength)
	}
	if caller := GetCaller(ctx); caller != nil {
		command.Caller = caller
	}
	if err := c.store.CheckDigestConfirmed(); err != nil && command.GetAdvanceTime() == nil { // digests are compared at ticks
		return nil, err
	}
	if err := c.checkDiskSpace(ctx, command); err != nil {
		return nil, err
	}
	if err := c.checkNotReplaced(ctx, command); err != nil {
		return nil, err
	}
	if pacing.IsBackgroundCommand(command) && isPaced(ctx) {
		command.BatchDivisor = uint32(c.store.pacer.GetBatchDivisor(pacing.GetQueueUser(command), time.Now()))
	}
	command.Format, command.ProposeTimeUnixNanos, command.ProposerId = core.FormatVersion, clock.Wall().UnixNano(), c.store.proposerID
	encoded, err := proto.Marshal(command)
	if err != nil {
		return nil, core.Reject(connect.CodeInvalidArgument, "encode command: %v", err)
	}
	// A command embeds a client's request. In the log, a field that no manager knows would stop them all.
	if _, err := decodeCommand(encoded); err != nil {
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	}
	applied, err := c.proposeInTurn(ctx, command, encoded)
	if err != nil {
		return nil, core.WrapUnavailable(err)
	}
	result := applied.Value.(*pb.CommandResult)
	if code := result.GetErrorCode(); code != 0 {
		return nil, connect.NewError(connect.Code(code), errors.New(result.GetErrorMessage()))
	}
	if err := c.checkNotReplaced(ctx, command); err != nil {
		return nil, err
	}
	return result, nil
}

// OpenView returns a linearizable view: it includes every change that any
// manager acknowledged before the call. The caller must close it.
func (c *Catalog) OpenView(ctx context.Context) (*View, error) {
	c.store.metrics.readCount.Inc()
	if err := c.waitForReadBarrier(ctx); err != nil {
		return nil, core.WrapUnavailable(err)
	}
	return c.OpenStaleView(ctx)
}

// OpenStaleView is [Catalog.OpenLocalView] on behalf of the authenticated peer
// of ctx. It fails if the view includes that peer's revocation, and waits until the rows are migrated and verified.
func (c *Catalog) OpenStaleView(ctx context.Context) (*View, error) {
	view := c.store.OpenView()
	for ; view.IsMigrating; view = c.store.OpenView() {
		view.Close()
		select {
		case <-view.Outdated():
		case <-ctx.Done():
			return nil, core.WrapUnavailable(fmt.Errorf("migrating to format %d: %w", core.FormatVersion, ctx.Err()))
		}
	}
	if err := view.verification.waitForResult(ctx); err != nil {
		view.Close()
		return nil, core.WrapUnavailable(err)
	}
	if err := cmp.Or(c.store.checkViewConfirmed(view), view.CheckNotRevoked(GetCaller(ctx), false)); err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// OpenLocalView returns this manager's possibly stale state, without
// blocking. The caller must close it.
func (c *Catalog) OpenLocalView() *View { return c.store.OpenView() }

// IsLeader reports whether this manager believes that it leads the log.
func (c *Catalog) IsLeader() bool { return c.log.IsLeader() }

// GetCaller returns the peer of a request, or nil if a manager acts on its own behalf.
func GetCaller(ctx context.Context) *pb.Caller {
	peer := transport.GetPeer(ctx)
	if peer.Role == "" {
		return nil
	}
	return &pb.Caller{Name: peer.Name, Admin: peer.Role == identity.RoleAdmin, Device: peer.Device, LoginGeneration: peer.LoginGeneration, IsNode: peer.Role.IsNode()}
}

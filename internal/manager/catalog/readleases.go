package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/readlease"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The leases themselves are in each manager's memory. One row records when the last was granted,
// so that a manager that loads its state instead of applying the grants knows whether to wait them out.

const (
	maxLeaseScopes   = 64
	maxCacheIDLength = 32
	// readLeaseHorizon is the catalog time after which a lease has certainly ended. A tick can add time that passed before the grant.
	readLeaseHorizon = readlease.Duration + core.MaxTickIntervals*time.Second
)

// leaseDirectories checks a request and leaves it for updateReadLeases.
func (t *transaction) leaseDirectories(request *pb.RevalidateRequest) error {
	if count, length := len(request.GetScopes()), len(request.GetCacheId()); count > maxLeaseScopes || length > maxCacheIDLength {
		return core.Reject(connect.CodeInvalidArgument, "the request has %d scopes and a cache_id of %d bytes, the limits are %d and %d",
			count, length, maxLeaseScopes, maxCacheIDLength)
	}
	for _, scope := range request.GetScopes() {
		if err := core.ValidatePath(string(scope.GetPath())); err != nil {
			return err
		}
	}
	t.leaseRequest = request
	if len(request.GetScopes()) > 0 {
		t.SetRow(core.NewKey(core.TableReadLease), core.AppendInt64(nil, int64(t.Time())))
	}
	return nil
}

// updateReadLeases is called for each committed transaction, before any view shows it.
func (s *Store) updateReadLeases(t *transaction) {
	if request := t.leaseRequest; request != nil {
		cache := readlease.Cache{User: t.Caller.GetName(), ID: string(request.GetCacheId())}
		scopes := make([]readlease.Scope, len(request.GetScopes()))
		for index, scope := range request.GetScopes() {
			scopes[index] = readlease.Scope{Path: string(scope.GetPath()), IsTree: scope.GetIsTree()}
		}
		s.readLeases.Acknowledge(cache, request.GetAfterRevision())
		s.readLeases.Grant(cache, scopes)
		if request.GetRelease() {
			s.readLeases.Release(cache)
		}
	}
	var changes []readlease.Change
	for _, change := range t.Changes {
		if change.AffectsEntries() {
			changes = append(changes, readlease.Change{Path: change.Path, IsTree: change.AffectsDescendants()})
		}
	}
	s.readLeases.Recall(uint64(t.Revision()), changes)
}

// loadReadLeases is called when the state has been read from the database.
func (s *Store) loadReadLeases(loaded *reader) error {
	grantedAt, found, err := rowstore.Get(&loaded.Rows, core.NewKey(core.TableReadLease), func(_, value []byte) (core.Time, error) { return core.Time(core.DecodeInt64(value)), nil })
	if found && loaded.Time().Sub(grantedAt) < readLeaseHorizon {
		s.readLeases.AssumeUnknownLeases()
	}
	return err
}

// findConfirmedPath returns the tree, if any, whose state the success of command confirms even where it changes
// nothing. An upload skips the files that an earlier one has committed. The command may delete the upload's row.
func (c *Catalog) findConfirmedPath(command *pb.Command) string {
	token, save := command.GetCloseUpload().GetToken(), command.GetSaveFiles()
	if save.GetCompletion() != nil || slices.ContainsFunc(save.GetFiles(), func(update *pb.FileUpdate) bool { return update.GetCommit().GetIsReceipt() }) {
		token = save.GetToken()
	}
	if token == nil || command.GetCloseUpload().GetKeepResumable() {
		return cmp.Or(string(command.GetMakeDirectory().GetPath()), string(command.GetChangeAccess().GetPath()))
	}
	view := c.OpenLocalView()
	defer view.Close()
	switch upload, found, _ := view.GetUpload(core.UploadID(token.GetId())); {
	case !found: // this manager lags, or the command is a retry
		return core.RootPath
	case upload.Kind != pb.UploadKind_UPLOAD_KIND_UNSPECIFIED:
		return upload.Root
	default: // a stream skips nothing
		return ""
	}
}

// confirmAbsence delays the rejection of a removal that found nothing, which a client that retries takes for success.
func (c *Catalog) confirmAbsence(ctx context.Context, command *pb.Command, rejection error) error {
	if command.GetRemove() == nil || connect.CodeOf(rejection) != connect.CodeNotFound {
		return nil
	}
	view := c.OpenLocalView()
	revision := view.Revision()
	view.Close()
	return c.waitForCaches(ctx, command, revision, string(command.GetRemove().GetPath()))
}

// waitForCaches delays the result of the command at revision until no client's cache can hide its changes, or earlier ones of confirmedPath.
func (c *Catalog) waitForCaches(ctx context.Context, command *pb.Command, revision core.Revision, confirmedPath string) error {
	if command.GetCaller() == nil || command.GetRevalidate() != nil { // nobody is told of a manager's own commands
		return nil
	}
	if err := c.store.readLeases.WaitForCaches(ctx, uint64(revision), confirmedPath); err != nil {
		return core.WrapUnavailable(err)
	}
	return nil
}

// GetOldestRecall returns the earliest revision that is waiting for a cache of the caller of ctx, or zero.
func (c *Catalog) GetOldestRecall(ctx context.Context, cacheID []byte) core.Revision {
	return core.Revision(c.store.readLeases.GetOldestRecall(readlease.Cache{User: GetCaller(ctx).GetName(), ID: string(cacheID)}))
}

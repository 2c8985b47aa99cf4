package depotclient

import (
	"context"
	"errors"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// ErrBusy is the error of a Fill that the depot refused because of its load. It had no effect.
var ErrBusy = errors.New("depot is busy")

// FillRequest has Target create allocations whose blocks arrive in any order.
type FillRequest struct {
	Target exnode.Depot
	Items  []FillItem // within [wire.MaxFillBytes]
	Lease  time.Duration
	Tag    uint64 // as in StoreRequest
	// IdleTimeout is how long Target waits for the next block before it seals the complete items
	// and drops the others. Zero means the longest time, 2 minutes.
	IdleTimeout time.Duration
	// StartedIdleTimeout replaces a shorter IdleTimeout once a block has arrived.
	StartedIdleTimeout time.Duration
	// The call fails with ErrBusy if the queue of Target's site exceeds MaxQueuedBytes, or its own fills MaxUnsealedBytes. Both may be nil.
	MaxQueuedBytes, MaxUnsealedBytes *int64
	// Coordinator, if set, is the depot with which those of Target's site exchange their loads.
	Coordinator exnode.Depot
	// IsLocal means that the blocks come from Target's own site.
	IsLocal bool
	// IsRelay means that another site is going to pull the items from Target.
	IsRelay bool
	// WriterRate, with IsLocal, is the bytes per second at which other sites have lately pulled the caller's upload.
	WriterRate int64
	// OnLoad, if set, receives the load in each of Target's messages.
	OnLoad func(*pb.DepotLoad)
	// From the first call of OnProgress on, the allocations accept writes and loads.
	CallOptions
}

// FillItem is one allocation to fill. Target stores only blocks that match Digest.
type FillItem struct {
	Key    exnode.WriteKey
	Length int64
	Digest exnode.Digest
	// Sources are the allocations from which Target pulls. They may still be being filled.
	Sources []exnode.Replica
	// Hashes replaces Sources if the caller sends the blocks.
	Hashes exnode.BlockHashes
}

// FillResult is the result of one item.
type FillResult struct {
	// Err is nil if Target has synced a verified copy that lasts until Deadline. It is
	// ErrIncomplete if a block did not arrive, and otherwise a failure of Target.
	Err      error
	Deadline time.Time
	// SourceErrs is empty if no source failed. Otherwise it has, for each source, nil, an
	// item's error, or ErrUnreachable as seen from Target.
	SourceErrs []error
}

// Fill returns once every item is sealed or has failed. The call's error concerns Target.
func (c *Client) Fill(ctx context.Context, request FillRequest) ([]FillResult, error) {
	getProgress := func(response *pb.FillResponse) *pb.DepotProgress {
		if request.OnLoad != nil {
			request.OnLoad(response.GetLoad())
		}
		return response.GetProgress()
	}
	sentAt := time.Now()
	response, err := callWithProgress(ctx, c, request.Target, pbconnect.DepotServiceFillProcedure, request.encode(), getProgress, request.CallOptions)
	if err != nil {
		return nil, classifyCallError(ctx, request.Target, err)
	} else if response.GetRefused() {
		return nil, ErrBusy
	}
	if err := checkResultCount(request.Target, len(response.GetResults()), len(request.Items)); err != nil {
		return nil, err
	}
	results := make([]FillResult, len(request.Items))
	for index, result := range response.GetResults() {
		results[index] = FillResult{
			Err: wire.DecodeOutcome(result.GetOutcome()), Deadline: sentAt.Add(time.Duration(response.GetLeaseNanos())),
			SourceErrs: decodeSourceOutcomes(request.Items[index].Sources, result.GetSources()),
		}
	}
	return results, nil
}

func (r FillRequest) encode() *pb.FillRequest {
	message := &pb.FillRequest{
		LeaseNanos: int64(r.Lease), Tag: r.Tag, Background: r.Background, StartedIdleTimeoutNanos: int64(r.StartedIdleTimeout),
		IdleTimeoutNanos: int64(r.IdleTimeout), MaxQueuedBytes: r.MaxQueuedBytes, Local: r.IsLocal, Relay: r.IsRelay, WriterRate: r.WriterRate,
		MaxUnsealedBytes: r.MaxUnsealedBytes,
	}
	if r.Coordinator != (exnode.Depot{}) {
		message.Coordinator = encodeFillDepot(r.Coordinator)
	}
	depotIndexes := map[exnode.Depot]uint32{}
	for _, item := range r.Items {
		encoded := &pb.FillRequest_Item{WriteKey: item.Key[:], Length: item.Length, Digest: item.Digest[:], BlockHashes: item.Hashes}
		for _, source := range item.Sources {
			depot := source.Depot
			if _, isListed := depotIndexes[depot]; !isListed {
				depotIndexes[depot] = uint32(len(message.SourceDepots))
				message.SourceDepots = append(message.SourceDepots, encodeFillDepot(depot))
			}
			encoded.Sources = append(encoded.Sources, &pb.FillRequest_Source{DepotIndex: depotIndexes[depot], ReadKey: source.ReadKey[:]})
		}
		message.Items = append(message.Items, encoded)
	}
	return message
}

func encodeFillDepot(depot exnode.Depot) *pb.FillRequest_SourceDepot {
	return &pb.FillRequest_SourceDepot{Id: depot.ID[:], Site: string(depot.Site), Address: depot.Address}
}

// ExchangeLoad sends a depot's load to the coordinator of its site, and returns that of the coordinator with its peers.
func (c *Client) ExchangeLoad(ctx context.Context, coordinator exnode.Depot, load *pb.DepotLoad) (*pb.DepotLoad, error) {
	request := &pb.ExchangeLoadRequest{Load: load}
	response, err := callUnary[pb.ExchangeLoadResponse](ctx, c, coordinator, pbconnect.DepotServiceExchangeLoadProcedure, request)
	return response.GetLoad(), err
}

func decodeSourceOutcomes(sources []exnode.Replica, outcomes []pb.ItemOutcome) (errs []error) {
	if len(outcomes) != len(sources) {
		return nil
	}
	for index, outcome := range outcomes {
		if outcome == pb.ItemOutcome_ITEM_OUTCOME_UNSPECIFIED {
			errs = append(errs, newUnreachableError(sources[index].Depot, errors.New("the receiving depot got no answer")))
		} else {
			errs = append(errs, wire.DecodeOutcome(outcome))
		}
	}
	return errs
}

package depot

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// parseFillItems validates request, and returns its items and their total length.
func parseFillItems(request *pb.FillRequest) (items []depotclient.FillItem, byteCount int64, err error) {
	err = cmp.Or(validateDuration("lease_nanos", request.LeaseNanos), validateDuration("idle_timeout_nanos", request.IdleTimeoutNanos), validateItemCount(len(request.Items)))
	if err != nil {
		return nil, 0, err
	}
	depots := make([]exnode.Depot, len(request.SourceDepots))
	for index, source := range request.SourceDepots {
		if depots[index], err = parseFillDepot(source); err != nil {
			return nil, 0, newInvalidArgumentError(fmt.Errorf("source depot %d: %w", index, err))
		}
	}
	for index, message := range request.Items {
		item, err := parseFillItem(message, depots)
		if err == nil && index > 0 && (item.Hashes == nil) != (items[0].Hashes == nil) {
			err = errors.New("expected sources either for all items or for none")
		}
		if err != nil {
			return nil, 0, newInvalidArgumentError(fmt.Errorf("item %d: %w", index, err))
		}
		items, byteCount = append(items, item), byteCount+item.Length
	}
	if byteCount > wire.MaxFillBytes {
		return nil, 0, newInvalidArgumentError(fmt.Errorf("items have %d bytes, the limit is %d", byteCount, wire.MaxFillBytes))
	}
	return items, byteCount, nil
}

func parseFillDepot(message *pb.FillRequest_SourceDepot) (exnode.Depot, error) {
	id, err := exnode.ParseBytes[exnode.DepotID](message.Id)
	depot := exnode.Depot{ID: id, Site: exnode.Site(message.Site), Address: message.Address}
	return depot, cmp.Or(err, wire.ValidateAddress(message.Address))
}

func parseFillItem(message *pb.FillRequest_Item, depots []exnode.Depot) (depotclient.FillItem, error) {
	key, keyErr := exnode.ParseBytes[exnode.WriteKey](message.WriteKey)
	digest, digestErr := exnode.ParseDigest(message.Digest)
	item := depotclient.FillItem{Key: key, Length: message.Length, Digest: digest}
	if err := cmp.Or(keyErr, digestErr, wire.ValidateLength(item.Length)); err != nil {
		return item, err
	}
	switch {
	case len(message.Sources) > wire.MaxSourceCount:
		return item, fmt.Errorf("sources has %d entries, the limit is %d", len(message.Sources), wire.MaxSourceCount)
	case (len(message.Sources) == 0) == (len(message.BlockHashes) == 0):
		return item, errors.New("expected either sources or block_hashes")
	case len(message.Sources) == 0:
		item.Hashes = message.BlockHashes
		if len(item.Hashes) != exnode.CountBlocks(item.Length)*exnode.HashSize || item.Hashes.Digest() != digest {
			return item, errors.New("block_hashes does not match length and digest")
		}
	}
	for index, source := range message.Sources {
		readKey, err := exnode.ParseBytes[exnode.ReadKey](source.ReadKey)
		if err != nil {
			return item, fmt.Errorf("source %d: %w", index, err)
		} else if int(source.DepotIndex) >= len(depots) {
			return item, fmt.Errorf("source %d: depot_index is %d, but source_depots has %d entries", index, source.DepotIndex, len(depots))
		}
		item.Sources = append(item.Sources, exnode.Replica{Depot: depots[source.DepotIndex], ReadKey: readKey})
	}
	return item, nil
}

// encodeSourceOutcomes returns FillResponse.Result.sources.
func encodeSourceOutcomes(sources []exnode.Replica, failures map[exnode.DepotID]error) (outcomes []pb.ItemOutcome) {
	if len(failures) == 0 {
		return nil
	}
	for _, source := range sources {
		if err := failures[source.Depot.ID]; errors.Is(err, depotclient.ErrUnreachable) {
			outcomes = append(outcomes, pb.ItemOutcome_ITEM_OUTCOME_UNSPECIFIED)
		} else {
			outcomes = append(outcomes, wire.EncodeOutcome(err))
		}
	}
	return outcomes
}

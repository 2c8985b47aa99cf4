package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Limits on what a request may store.
const (
	maxAttributesSize = 16 << 10
	maxSourceLength   = 16 << 10
	maxReplicas       = 256 // of one extent
)

func validateAttributes(attributes *pb.Attributes) error {
	if pbconv.DecodeAttributes(attributes).Type == "" {
		return fmt.Errorf("invalid file type %s", attributes.GetType())
	}
	if size := proto.Size(attributes); size > maxAttributesSize {
		return fmt.Errorf("attributes have %d bytes, the limit is %d", size, maxAttributesSize)
	}
	return nil
}

// ResolvePolicy validates the policy of an upload and fills in its defaults.
func (s Settings) ResolvePolicy(requested *pb.Policy) (exnode.Policy, error) {
	policy := pbconv.DecodePolicy(requested)
	policy.RuleSites, policy.RuleReplicas = nil, 0
	policy.PinnedSites = slices.Compact(slices.Sorted(slices.Values(policy.PinnedSites)))
	policy.MinReplicas = cmp.Or(policy.MinReplicas, s.DefaultReplicas)
	policy.TargetReplicas = max(policy.TargetReplicas, policy.MinReplicas, len(policy.PinnedSites))
	if count := max(policy.TargetReplicas, len(policy.ExcludedSites)); count > maxReplicas {
		return policy, fmt.Errorf("policy has %d replicas or sites, the limit is %d", count, maxReplicas)
	}
	if policy.Retention < 0 {
		return policy, fmt.Errorf("retention %s is negative", policy.Retention)
	}
	for _, site := range slices.Concat(policy.PinnedSites, policy.ExcludedSites) {
		if err := identity.ValidateName(string(site)); err != nil {
			return policy, fmt.Errorf("site: %w", err)
		}
		if slices.Contains(policy.PinnedSites, site) && slices.Contains(policy.ExcludedSites, site) {
			return policy, fmt.Errorf("site %s is both pinned and excluded", site)
		}
	}
	return policy, nil
}

// decodeStoredExtents validates the extents of an update and returns them in
// order of offset, with no content ID and with every replica's state unknown.
func decodeStoredExtents(update *pb.FileUpdate, generation uint64) ([]Extent, error) {
	extents := make([]Extent, len(update.GetExtents()))
	path := string(update.GetPath())
	for index, message := range update.GetExtents() {
		var err error
		if extents[index], err = decodeStoredExtent(message, generation, path); err != nil {
			return nil, fmt.Errorf("extent at offset %d: %w", message.GetOffset(), err)
		}
	}
	slices.SortStableFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	for index := 1; index < len(extents); index++ {
		if previous, extent := extents[index-1], extents[index]; previous.End() > extent.Offset {
			return nil, fmt.Errorf("extents at offsets %d and %d overlap", previous.Offset, extent.Offset)
		}
	}
	return extents, nil
}

func decodeStoredExtent(message *pb.StoredExtent, generation uint64, path string) (Extent, error) {
	offset, length, replicaCount := message.GetOffset(), message.GetLength(), len(message.GetReplicas())
	digest, err := exnode.ParseDigest(message.GetDigest())
	switch {
	case err != nil:
		return Extent{}, err
	case length < 1 || length > exnode.MaxExtentSize:
		return Extent{}, fmt.Errorf("length is %d, expected 1 to %d", length, exnode.MaxExtentSize)
	case offset < 0 || offset > math.MaxInt64-length:
		return Extent{}, fmt.Errorf("expected an offset from 0 to %d", math.MaxInt64-length)
	case replicaCount > maxReplicas:
		return Extent{}, fmt.Errorf("%d replicas exceed the limit of %d", replicaCount, maxReplicas)
	}
	extent := Extent{ExtentID: ExtentID{Offset: offset}, Length: length, Digest: digest, Replicas: make([]Replica, 0, replicaCount)}
	for _, stored := range message.GetReplicas() {
		seed, err := exnode.ParseBytes[exnode.KeySeed](stored.GetKeySeed())
		if err != nil {
			return Extent{}, fmt.Errorf("key_seed: %w", err)
		}
		replica := Replica{Depot: DepotNumber(stored.GetDepotNumber()), Key: seed.DeriveManageKey(generation, path, offset), State: exnode.StateUnknown}
		if extent.FindReplica(replica.Depot, replica.Key) < 0 {
			extent.Replicas = append(extent.Replicas, replica)
		}
	}
	return extent, nil
}

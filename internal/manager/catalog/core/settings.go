package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Settings are the parameters of a cluster.
type Settings struct {
	DefaultReplicas int           // k
	MinLease        time.Duration // T
	RepairWindow    time.Duration // W
}

// DefaultSettings hold until a configure command is applied.
var DefaultSettings = Settings{DefaultReplicas: 3, MinLease: 20 * time.Minute, RepairWindow: 4 * time.Hour}

// Encode converts the settings to a message.
func (s Settings) Encode() *pb.Settings {
	return &pb.Settings{DefaultReplicas: uint32(s.DefaultReplicas), MinLeaseNanos: int64(s.MinLease), RepairWindowNanos: int64(s.RepairWindow)}
}

func decodeSettings(message *pb.Settings) Settings {
	return Settings{
		DefaultReplicas: int(message.GetDefaultReplicas()),
		MinLease:        time.Duration(message.GetMinLeaseNanos()),
		RepairWindow:    time.Duration(message.GetRepairWindowNanos()),
	}
}

// ApplySettings executes the command that configures the cluster.
func (t *Transaction) ApplySettings(message *pb.Settings) error {
	settings := decodeSettings(message)
	if settings.DefaultReplicas < 1 || settings.MinLease <= 0 || settings.RepairWindow <= 0 {
		return Reject(connect.CodeInvalidArgument, "settings %+v must all be positive", settings)
	}
	t.settings = settings
	return nil
}

// MaxTickIntervals is the most tick intervals that one tick adds. It keeps the
// time during which the leader was paused or had no quorum from counting
// against uploads whose heartbeats could not be committed either.
const MaxTickIntervals = 3

// GetTickInterval returns the resolution of catalog time.
func (s Settings) GetTickInterval() time.Duration { return min(time.Second, s.MinLease/10) }

// GetUnlistedLease returns the lease that managers ask for on an allocation that the catalog does not list yet.
func (s Settings) GetUnlistedLease() time.Duration { return 2 * s.MinLease }

// trashWindows is the number of repair windows for which the trash keeps an item, unless its space is needed.
const trashWindows = 6

// GetTrashRetention returns how long the trash keeps an item, unless its space is needed.
func (s Settings) GetTrashRetention() time.Duration {
	return trashWindows * min(s.RepairWindow, time.Duration(1<<62)/trashWindows)
}

// ComputeExpiryTime allows for the lag of catalog time, which must not shorten retention. The tick that is in flight
// and the one after it can each add up to MaxTickIntervals of the time before this command.
func (r *Reader) ComputeExpiryTime(retention time.Duration) Time {
	lag := 2 * MaxTickIntervals * r.settings.GetTickInterval()
	if r.PredatesFormat(5) {
		lag = r.settings.GetTickInterval()
	}
	return r.time.Add(lag).Add(retention)
}

// Limits on what a request may store.
const (
	MaxAttributesSize = 16 << 10
	MaxSourceLength   = 16 << 10
	MaxReplicas       = 256 // of one extent
)

// ResolvePolicy validates the policy of an upload and fills in its defaults.
func (s Settings) ResolvePolicy(requested *pb.Policy) (exnode.Policy, error) {
	policy := pbconv.DecodePolicy(requested)
	policy.RuleSites, policy.RuleReplicas = nil, 0
	policy.PinnedSites = slices.Compact(slices.Sorted(slices.Values(policy.PinnedSites)))
	policy.MinReplicas = cmp.Or(policy.MinReplicas, s.DefaultReplicas)
	policy.TargetReplicas = max(policy.TargetReplicas, policy.MinReplicas, len(policy.PinnedSites))
	if count := max(policy.TargetReplicas, len(policy.ExcludedSites)); count > MaxReplicas {
		return policy, fmt.Errorf("policy has %d replicas or sites, the limit is %d", count, MaxReplicas)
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

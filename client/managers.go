package client

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// managerReplyTimeout covers a new connection across the world, with a lost packet.
const managerReplyTimeout = 3 * time.Second

// ManagerRole is a manager's part in the catalog's consensus.
type ManagerRole string

// The roles. A standby holds a full copy and renews leases, but does not vote.
const (
	RoleLeader  ManagerRole = "leader"
	RoleVoter   ManagerRole = "voter"
	RoleStandby ManagerRole = "standby"
)

// ManagerState is a manager's own account of itself, or ManagerUnreachable.
type ManagerState string

// The states. A manager renews leases in all but the last.
const (
	ManagerReady        ManagerState = "ready"
	ManagerRecovering   ManagerState = "recovering" // it has started, and has not caught up, or not verified its copy
	ManagerStaged       ManagerState = "staged"     // a restore or recovery waits for its activation
	ManagerLeaderless   ManagerState = "leaderless"
	ManagerRenewingOnly ManagerState = "renewing-only" // its storage has failed
	ManagerUnreachable  ManagerState = "unreachable"
)

// ManagerStatus describes one manager. The fields after State are zero if it is unreachable.
type ManagerStatus struct {
	Name    string       `json:"name"`
	Site    exnode.Site  `json:"site"`
	Address string       `json:"address"`
	Role    ManagerRole  `json:"role"`
	State   ManagerState `json:"state"`

	LogIndex     uint64 `json:"log_index"`
	AppliedIndex uint64 `json:"applied_index"`

	Version      string `json:"version,omitempty"`
	StorageFault string `json:"storage_fault,omitempty"` // the cause of ManagerRenewingOnly
	// With less free space than DiskReserveBytes, the catalog must not grow on this disk.
	DiskFreeBytes    int64 `json:"disk_free_bytes"`
	DiskSizeBytes    int64 `json:"-"`
	DiskReserveBytes int64 `json:"-"`
	DescriptorLimit  int64 `json:"-"`
	// ClockOffset is how far its wall clock is ahead of this host's, within the network's delay.
	ClockOffset time.Duration `json:"-"`
	// OutboundBlockedSites have running depots that it cannot connect to. InboundBlockedSites
	// have running depots that cannot connect to it.
	OutboundBlockedSites, InboundBlockedSites []string      `json:"-"`
	Renewal                                   RenewalStatus `json:"-"`

	isDigestUnconfirmed bool
	activationWait      string
	silentDepots        string
}

// RenewalStatus tells whether leases are being renewed.
type RenewalStatus struct {
	// LeasedDepots counts the depots that hold a replica, and RenewedDepots those whose leases are renewed on schedule.
	LeasedDepots, RenewedDepots int64
	// MinLeaseRemaining is how long the replicas on the renewed depots would last if renewal stopped.
	MinLeaseRemaining time.Duration
}

// ManagerGroup is what the managers say about themselves.
type ManagerGroup struct {
	Managers []ManagerStatus // in the order in which they joined
	// HasLeader is false while the catalog is unavailable.
	HasLeader bool
	// Renewal is the account of the manager that knows of the most renewed depots.
	Renewal RenewalStatus
}

// CountReady returns the number of managers that serve the catalog.
func (g ManagerGroup) CountReady() (count int) {
	for _, manager := range g.Managers {
		if manager.State == ManagerReady {
			count++
		}
	}
	return count
}

// GetManagerGroup asks every manager for its state, and waits up to 3 seconds for a
// silent one. It needs no quorum, and fails with [ErrUnavailable] only if none answers.
func (c *Client) GetManagerGroup(ctx context.Context) (ManagerGroup, error) {
	// A connection limit would keep the pool of each call forever, and a survey needs only one connection to each manager.
	dialer := c.dialer
	dialer.Limit = nil
	httpClient := dialer.NewClient(identity.RoleManager)
	defer httpClient.CloseIdleConnections()
	replies := survey.QueryManagers(ctx, httpClient, c.managers.ListAddresses(), min(c.config.Timeout, managerReplyTimeout))
	var newest *pb.GetGroupStatusResponse
	for _, reply := range replies {
		if reply.Err == nil && (len(newest.GetMembers()) == 0 || reply.Status.GetAppliedIndex() > newest.GetAppliedIndex()) {
			newest = reply.Status
		}
	}
	if newest == nil {
		return ManagerGroup{}, classifyError(survey.NewNoReplyError(replies))
	}
	var group ManagerGroup
	for _, member := range newest.GetMembers() {
		manager := ManagerStatus{
			Name: member.GetName(), Site: exnode.Site(member.GetSite()), Address: member.GetAddress(), Role: RoleStandby, State: ManagerUnreachable,
		}
		if member.GetVoter() {
			manager.Role = RoleVoter
		}
		if index := slices.IndexFunc(replies, func(reply survey.Reply) bool { return reply.Status.GetName() == manager.Name }); index >= 0 {
			manager.applyReply(replies[index])
		}
		group.addManager(manager)
	}
	if !group.HasLeader {
		_, group.HasLeader = survey.FindServingFollower(ctx, httpClient, replies, min(c.config.Timeout, managerReplyTimeout))
	}
	group.markLeaderless()
	return group, nil
}

// markLeaderless corrects the managers that still name a leader which neither answers nor serves them.
func (g *ManagerGroup) markLeaderless() {
	for index, manager := range g.Managers {
		if !g.HasLeader && manager.State == ManagerReady {
			g.Managers[index].State = ManagerLeaderless
		}
	}
}

func (g *ManagerGroup) addManager(manager ManagerStatus) {
	g.Managers = append(g.Managers, manager)
	g.HasLeader = g.HasLeader || manager.Role == RoleLeader
	if own, best := manager.Renewal, g.Renewal; own.RenewedDepots > best.RenewedDepots || (best.RenewedDepots == 0 && own.LeasedDepots > best.LeasedDepots) {
		g.Renewal = own
	}
}

func (m *ManagerStatus) applyReply(reply survey.Reply) {
	status, health := reply.Status, reply.Status.GetHealth()
	m.State, m.LogIndex, m.AppliedIndex = ManagerReady, status.GetLast().GetIndex(), status.GetAppliedIndex()
	switch {
	case health.GetStorageFault() != "":
		m.State = ManagerRenewingOnly
	case health.GetActivationWait() != "":
		m.State, m.activationWait = ManagerStaged, health.GetActivationWait()
	case status.GetRecovering():
		m.State = ManagerRecovering
	case status.GetLeader() == "":
		m.State = ManagerLeaderless
	case status.GetLeader() == m.Name:
		m.Role = RoleLeader
	}
	m.isDigestUnconfirmed, m.silentDepots = health.GetIsDigestUnconfirmed(), health.GetSilentDepots()
	if (m.isDigestUnconfirmed || health.GetIsCatalogUnusable()) && m.State == ManagerReady {
		m.State = ManagerRecovering
	}
	m.Version, m.StorageFault, m.DescriptorLimit = health.GetVersion(), health.GetStorageFault(), int64(health.GetDescriptorLimit())
	m.DiskFreeBytes, m.DiskSizeBytes, m.DiskReserveBytes = health.GetDiskFreeBytes(), health.GetDiskSizeBytes(), health.GetDiskReserveBytes()
	m.ClockOffset = time.Unix(0, health.GetWallTimeUnixNanos()).Sub(reply.ReceivedAt)
	m.OutboundBlockedSites, m.InboundBlockedSites = health.GetOutboundBlockedSites(), health.GetInboundBlockedSites()
	m.Renewal = RenewalStatus{health.GetLeasedDepotCount(), health.GetRenewedDepotCount(), time.Duration(health.GetMinLeaseRemainingNanos())}
}

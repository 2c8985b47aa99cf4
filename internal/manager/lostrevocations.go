package manager

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// Depots keep revocations for good, so they have those that a restore or recovery has lost. Some may answer only after its activation.

// revocationBatchSize bounds the rows of one command.
const revocationBatchSize = 256

// runRevocationCheck repeats lost revocations while this manager leads a catalog that is held, until ctx ends.
func (m *manager) runRevocationCheck(ctx context.Context, config Config) {
	for wait.Sleep(ctx, epochCheckInterval) == nil {
		view := m.catalog.OpenLocalView()
		isHeld, _ := view.IsHeld() // an unreadable catalog serves nobody
		view.Close()
		if isHeld && m.catalog.IsLeader() {
			if err := m.repeatRevocations(ctx, config); err != nil && ctx.Err() == nil {
				slog.Warn("repeating the revocations that depots have stored failed", "error", err)
			}
		}
	}
}

// repeatRevocations asks one random depot of each site that has one online.
func (m *manager) repeatRevocations(ctx context.Context, config Config) error {
	depots := m.listUnrevokedDepots()
	online := slices.DeleteFunc(slices.Clone(depots), func(depot catalog.Depot) bool { return m.resolver.Directory.Get(depot.ID).IsOffline() })
	request := &pb.ListKnownManagersRequest{IncludeRevokedNames: true}
	records := queryDepotRecords(ctx, config.Dialer, sampleSites(online, len(online)), surveyTimeout, request)
	for _, depot := range depots { // a site that was not asked still counts as another site
		records = append(records, depotRecord{depot: depot})
	}
	names := slices.DeleteFunc(records.listAgreedRevocations(), func(name string) bool {
		isMember := slices.ContainsFunc(m.node.Members(), func(member consensus.Member) bool { return member.Name == name })
		return isMember || m.access.Revocations.Contains(name)
	})
	revocations := config.newRevocationCommand(names)
	if len(revocations.GetNames()) == 0 {
		return nil
	}
	for batch := range slices.Chunk(revocations.GetNames(), revocationBatchSize) {
		command := &pb.Command{Operation: &pb.Command_RepeatRevocations{RepeatRevocations: config.newRevocationCommand(batch)}}
		if _, err := m.catalog.Propose(transport.WithPeer(ctx, identity.Identity{}), command); err != nil {
			return err
		}
	}
	slog.Info("repeated the revocations that depots have stored", "names", revocations.GetNames())
	m.access.LoadRevocations()
	return config.saveKnownAdmin(m.catalog.OpenLocalView())
}

// newRevocationCommand leaves out this manager's name, and those that no certificate can have.
func (c Config) newRevocationCommand(names []string) *pb.RepeatRevocationsCommand {
	self := c.Dialer.Credentials.Identity
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		principal, device, isDevice := strings.Cut(name, "/")
		return name == self.Name || identity.ValidateName(principal) != nil || isDevice && identity.ValidateName(device) != nil
	})
	return &pb.RepeatRevocationsCommand{Names: names, AdminName: "admin-" + strings.ToLower(rand.Text()[:8]), AdminSite: string(self.Site)}
}

// saveKnownAdmin closes view.
func (c Config) saveKnownAdmin(view *catalog.View) error {
	defer view.Close()
	admin, err := view.FindAdminLogin()
	if err != nil {
		return err
	}
	return c.SaveAdminLogin(admin)
}

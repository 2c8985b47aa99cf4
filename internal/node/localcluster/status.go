package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// WaitUntilReady returns when the catalog has all its voters, and every manager
// serves requests and sees every depot online. Every node must be running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	managers, depots, err := c.listActiveNodes(ctx)
	if err != nil {
		return err
	}
	return runForEach(ctx, managers, func(ctx context.Context, manager Node) error {
		if err := c.waitForManager(ctx, manager, depots); err != nil {
			return fmt.Errorf("%s is not ready (log: %s): %w", manager.Name, manager.LogPath(), err)
		}
		return nil
	})
}

// listActiveNodes omits the managers that an admin has removed, and the depots that one has revoked.
func (c *Cluster) listActiveNodes(ctx context.Context) (managers, depots []Node, err error) {
	admin, err := c.Connect(c.manifest.Nodes[0].Site)
	if err != nil {
		return nil, nil, err
	}
	defer admin.Close()
	principals, err := admin.Service.ListPrincipals(ctx, &pb.ListPrincipalsRequest{})
	if err != nil {
		return nil, nil, err
	}
	members, err := listMembers(ctx, admin)
	if err != nil {
		return nil, nil, err
	}
	revoked := map[string]bool{}
	for _, entry := range principals.GetEntries() {
		revoked[entry.GetPrincipal().GetName()] = entry.GetPrincipal().GetRevoked()
	}
	managers = c.SelectNodes(func(manager Node) bool {
		return slices.ContainsFunc(members, func(member *pb.RaftMember) bool { return member.GetName() == manager.Name })
	})
	return managers, slices.DeleteFunc(c.Depots(), func(depot Node) bool { return revoked[depot.Name] }), nil
}

func (c *Cluster) waitForManager(ctx context.Context, manager Node, depots []Node) error {
	config, err := c.LoadClientConfig(manager.Site)
	if err != nil {
		return err
	}
	config.Managers = []client.Manager{{Address: manager.Address, Site: manager.Site}}
	connection, err := access.Connect(config)
	if err != nil {
		return err
	}
	defer connection.Close()

	var reason error // from the last check that the timeout did not cut short
	err = pollUntil(ctx, c.options.Timeout, func(ctx context.Context) (bool, error) {
		err := checkCatalog(ctx, connection)
		if err == nil {
			err = checkDepots(ctx, connection, depots)
		}
		if ctx.Err() == nil {
			reason = err
		}
		return err == nil, nil
	})
	if err != nil && reason != nil {
		return reason
	}
	return err
}

func listMembers(ctx context.Context, connection *access.Connection) ([]*pb.RaftMember, error) {
	status, err := managerclient.NewService(connection.Managers, pbconnect.NewGroupServiceClient).GetGroupStatus(ctx, &pb.GetGroupStatusRequest{})
	return status.GetMembers(), err
}

// checkCatalog fails unless the catalog has all its voters and the manager serves a linearizable read.
func checkCatalog(ctx context.Context, connection *access.Connection) error {
	members, err := listMembers(ctx, connection)
	if err != nil {
		return err
	}
	sites, voterCount := map[string]bool{}, 0
	for _, member := range members {
		sites[member.GetSite()] = true
		if member.GetVoter() {
			voterCount++
		}
	}
	if expected := min(consensus.DefaultVoterCount, len(sites)); voterCount < expected {
		return fmt.Errorf("the catalog has %d of %d voters", voterCount, expected)
	}
	_, err = managerclient.NewService(connection.Managers, pbconnect.NewFileServiceClient).Stat(ctx, &pb.StatRequest{Path: []byte("/")})
	return err
}

func checkDepots(ctx context.Context, connection *access.Connection, depots []Node) error {
	directory, err := managerclient.NewService(connection.Managers, pbconnect.NewMaintenanceServiceClient).ListDepots(ctx, &pb.ListDepotsRequest{})
	if err != nil {
		return err
	}
	online := map[string]bool{}
	for _, info := range directory.GetDepots() {
		if info.GetOnline() {
			online[info.GetDepot().GetAddress()] = true
		}
	}
	for _, depot := range depots {
		if !online[depot.Address] {
			return fmt.Errorf("%s is offline (log: %s)", depot.Name, depot.LogPath())
		}
	}
	return nil
}

// ScrapeMetrics returns a node's depotfs metrics, each summed over its labels.
func (c *Cluster) ScrapeMetrics(ctx context.Context, member Node) (map[string]float64, error) {
	status, body, err := c.requestPath(ctx, member, "/metrics")
	if err != nil {
		return nil, err
	}
	if status != http.StatusOK {
		return nil, fmt.Errorf("metrics of %s: HTTP status %d", member.Name, status)
	}

	metrics := map[string]float64{}
	for line := range strings.SplitSeq(string(body), "\n") {
		series, text, _ := strings.Cut(line, " ")
		if name, _, _ := strings.Cut(series, "{"); strings.HasPrefix(name, "depotfs_") {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return nil, fmt.Errorf("metric %s of %s: %w", series, member.Name, err)
			}
			metrics[name] += value
		}
	}
	return metrics, nil
}

// requestPath returns the HTTP status and body with which the node answers an admin's GET of urlPath.
func (c *Cluster) requestPath(ctx context.Context, member Node, urlPath string) (status int, body []byte, err error) {
	admin, err := c.Connect(member.Site)
	if err != nil {
		return 0, nil, err
	}
	defer admin.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.Address+urlPath, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Close = true
	response, err := admin.Dialer.NewClient(member.Role).Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

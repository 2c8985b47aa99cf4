package localcluster

import (
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/node"
)

func TestDefaultPlanUsesProductionSettings(t *testing.T) {
	p, err := Options{}.buildPlan()
	require.NoError(t, err)
	require.Len(t, p.sites, 6)
	require.Equal(t, p.sites[:5], p.managers)
	require.Equal(t, node.Settings(catalog.DefaultSettings), p.settings)
}

func TestSettingsFollowShortestLease(t *testing.T) {
	topology := &Topology{Sites: []Site{{Name: "a", Depots: []Depot{{}, {MaxLease: units.Duration(30 * time.Second)}}}, {Name: "b", Manager: true}}}
	p, err := Options{Topology: topology, Capacity: 1000}.buildPlan()
	require.NoError(t, err)
	require.Equal(t, node.Settings{DefaultReplicas: 3, MinLease: 10 * time.Second, RepairWindow: 2 * time.Minute}, p.settings)
	require.Equal(t, p.sites[1:], p.managers)
	require.Equal(t, Depot{Capacity: 1000, MaxLease: node.DefaultMaxLease}, p.sites[0].Depots[0])
	require.Zero(t, topology.Sites[0].Depots[0], "the caller's topology must not change")
}

func TestValidateRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"between 1 and": {Sites: 1000, DepotsPerSite: 1000},
		"no sites":      {Topology: &Topology{}},
		"invalid name":  {Topology: &Topology{Sites: []Site{{Name: "../a"}}}},
		"listed twice":  {Topology: &Topology{Sites: []Site{{Name: "a"}, {Name: "a"}}}},
		"maximum lease": {MaxLease: time.Millisecond},
		"replica count": {Replicas: -1},
	} {
		require.ErrorContains(t, options.Validate(), expected)
	}
}

func TestCheckAdmissionNamesTheShortage(t *testing.T) {
	require.NoError(t, Options{}.CheckAdmission())
	require.ErrorContains(t, Options{Managers: 1}.CheckAdmission(), "with a manager")
	require.ErrorContains(t, Options{MaxLease: time.Minute, MinLease: time.Minute}.CheckAdmission(), "at least 2m0s")
}

func TestUpKeepsUnrelatedFiles(t *testing.T) {
	directory := t.TempDir()
	unrelated := filepath.Join(directory, nodesDirectory)
	require.NoError(t, os.WriteFile(unrelated, nil, 0o600))
	_, err := Up(t.Context(), Options{Directory: directory})
	require.ErrorContains(t, err, "not a cluster directory")
	require.FileExists(t, unrelated)
}

func TestPortBlockOfAnotherUserIsNotReserved(t *testing.T) {
	parentDirectory := t.TempDir()
	for userID, expected := range []bool{true, false} {
		allocator := &PortAllocator{registry: filepath.Join(parentDirectory, registryPrefix+strconv.Itoa(userID)), owner: t.TempDir()}
		require.NoError(t, os.Mkdir(allocator.registry, 0o755))
		require.Equal(t, expected, allocator.reserveBlock(7))
	}
}

func TestPortBlockIsReservedUntilItsOwnerIsDeleted(t *testing.T) {
	first := &PortAllocator{registry: t.TempDir(), owner: t.TempDir()}
	second := &PortAllocator{registry: first.registry, owner: t.TempDir(), candidates: []int{7, 8}}
	require.True(t, first.reserveBlock(7))
	for _, expected := range []int{8, 7} {
		block, _ := second.takeBlock()
		require.Equal(t, expected, block, "a reserved block must be the last choice")
	}
	_, err := second.AllocateAddress(netip.MustParseAddr("127.0.0.1"))
	require.ErrorContains(t, err, "no free port")

	require.NoError(t, os.Remove(first.owner))
	require.True(t, second.reserveBlock(7))
}

func TestDepotAddressReplacesThatOfItsSite(t *testing.T) {
	siteAddress, depotAddress := netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")
	p, err := Options{Topology: &Topology{Sites: []Site{{Name: "a", Address: siteAddress, Depots: []Depot{{Address: depotAddress}, {}}}}}}.buildPlan()
	require.NoError(t, err)
	var addresses []netip.Addr
	for _, member := range new(Cluster).listPlannedNodes(p) {
		addresses = append(addresses, member.config.SourceAddress)
	}
	require.Equal(t, []netip.Addr{siteAddress, depotAddress, siteAddress}, addresses)
}

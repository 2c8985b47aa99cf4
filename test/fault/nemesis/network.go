package nemesis

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

// The manager and the clients of site N have the address 127.0.2.N. Its depots have 127.0.3.N, or one each
// from there to 127.0.31.N, so that a rule can tell their connections from a manager's.
const (
	// siteNetwork holds every site's addresses. Traffic from outside it is never cut.
	siteNetwork  = "127.0.2.0-127.0.31.255"
	depotNetwork = "127.0.3.0-127.0.31.255"
	maxHostCount = 29
	// Nodes listen below firstEphemeralPort, so a packet's destination port shows who opened its connection.
	firstEphemeralPort = 32768
	// maxPacketBytes passes DropLargePackets. It is enough for a heartbeat.
	maxPacketBytes = 1400
)

// GetSiteAddress returns the address of the site with a zero-based index.
func GetSiteAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 2, byte(index + 1)})
}

// GetDepotAddress returns the address of a site's depot host. Both indexes are zero-based.
func GetDepotAddress(siteIndex, hostIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, byte(3 + hostIndex), byte(siteIndex + 1)})
}

// formatSiteAddresses returns the set of all addresses of a node's site.
func formatSiteAddresses(node localcluster.Node) string {
	siteIndex := int(netip.MustParseAddrPort(node.Address).Addr().As4()[3]) - 1
	addresses := []string{GetSiteAddress(siteIndex).String()}
	for hostIndex := range maxHostCount {
		addresses = append(addresses, GetDepotAddress(siteIndex, hostIndex).String())
	}
	return "{ " + strings.Join(addresses, ", ") + " }"
}

// EnableLoopback brings up the only interface of a new network namespace.
func EnableLoopback() error { return runProgram("ip", "link", "set", "lo", "up") }

func addFirewallRules(step Step, allDepots []localcluster.Node) error {
	site := formatSiteAddresses(step.Nodes[0])
	outbound := fmt.Sprintf("ip saddr %s ip daddr %s ip daddr != %[1]s", site, siteNetwork)
	inbound := fmt.Sprintf("ip daddr %s ip saddr %s ip saddr != %[1]s", site, siteNetwork)
	var matches []string
	switch step.Kind {
	case BlockOutbound:
		matches = []string{fmt.Sprintf("%s tcp dport < %d", outbound, firstEphemeralPort)}
	case BlockInbound:
		matches = []string{fmt.Sprintf("%s tcp dport %s", inbound, formatPorts(step.Nodes))}
	case BlockFromDepots:
		matches = []string{fmt.Sprintf("%s ip saddr %s tcp dport %s", inbound, depotNetwork, formatPorts(step.Nodes))}
	case BlockToDepots:
		matches = []string{fmt.Sprintf("%s ip saddr != %s tcp dport %s", outbound, depotNetwork, formatPorts(allDepots))}
	case DropLargePackets:
		size := fmt.Sprint(" meta length > ", maxPacketBytes)
		matches = []string{outbound + size, inbound + size}
	default:
		matches = []string{outbound, inbound}
	}
	return runProgram("nft", fmt.Sprintf("table ip %s { chain input { type filter hook input priority 0; %s drop; }; }",
		step.Nodes[0].Name, strings.Join(matches, " drop; ")))
}

func formatPorts(nodes []localcluster.Node) string {
	ports := make([]string, len(nodes))
	for index, node := range nodes {
		ports[index] = fmt.Sprint(netip.MustParseAddrPort(node.Address).Port())
	}
	return "{ " + strings.Join(ports, ", ") + " }"
}

func removeFirewallRules(step Step) error {
	return runProgram("nft", "delete", "table", "ip", step.Nodes[0].Name)
}

func runProgram(name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

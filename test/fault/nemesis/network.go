package nemesis

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

// Site N has two addresses. Its nodes listen on 127.0.2.N, and its manager and clients connect from
// there. Its depots connect from 127.0.3.N, so that a rule can tell their connections from a manager's.
const (
	// siteNetwork holds every site's addresses. Traffic from outside it is never cut.
	siteNetwork  = "127.0.2.0/23"
	depotNetwork = "127.0.3.0/24"
	// Nodes listen below firstEphemeralPort, so a packet's destination port shows who opened its connection.
	firstEphemeralPort = 32768
	// maxPacketBytes passes DropLargePackets. It is enough for a heartbeat.
	maxPacketBytes = 1400
)

// GetSiteAddress returns the address of the site with a zero-based index.
func GetSiteAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 2, byte(index + 1)})
}

func getDepotSourceAddress(siteAddress netip.Addr) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 3, siteAddress.As4()[3]})
}

// SetDepotSourceAddress makes a stopped depot connect from the second address of its site.
func SetDepotSourceAddress(depot localcluster.Node) error {
	config, err := depot.Directory.LoadConfig()
	if err != nil {
		return err
	}
	config.SourceAddress = getDepotSourceAddress(config.SourceAddress)
	return depot.Directory.SaveConfig(config)
}

// EnableLoopback brings up the only interface of a new network namespace.
func EnableLoopback() error { return runProgram("ip", "link", "set", "lo", "up") }

func addFirewallRules(step Step, allDepots []localcluster.Node) error {
	address := netip.MustParseAddrPort(step.Nodes[0].Address).Addr()
	site := fmt.Sprintf("{ %s, %s }", address, getDepotSourceAddress(address))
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

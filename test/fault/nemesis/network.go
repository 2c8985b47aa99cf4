package nemesis

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

const (
	// siteNetwork holds every site's address. Traffic from outside it is never cut.
	siteNetwork = "127.0.1.0/24"
	// Nodes listen below firstEphemeralPort, so a packet's destination port shows who opened its connection.
	firstEphemeralPort = 32768
)

// GetSiteAddress returns the address of the site with a zero-based index.
func GetSiteAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)})
}

// EnableLoopback brings up the only interface of a new network namespace.
func EnableLoopback() error { return runProgram("ip", "link", "set", "lo", "up") }

func addFirewallRules(step Step) error {
	site := netip.MustParseAddrPort(step.Nodes[0].Address).Addr()
	outbound := fmt.Sprintf("ip saddr %s ip daddr %s ip daddr != %[1]s", site, siteNetwork)
	inbound := fmt.Sprintf("ip daddr %s ip saddr %s ip saddr != %[1]s", site, siteNetwork)
	var matches []string
	switch step.Kind {
	case BlockOutbound:
		matches = []string{fmt.Sprintf("%s tcp dport < %d", outbound, firstEphemeralPort)}
	case BlockInbound:
		for _, node := range step.Nodes {
			matches = append(matches, fmt.Sprintf("%s tcp dport %d", inbound, netip.MustParseAddrPort(node.Address).Port()))
		}
	default:
		matches = []string{outbound, inbound}
	}
	return runProgram("nft", fmt.Sprintf("table ip %s { chain input { type filter hook input priority 0; %s drop; }; }",
		step.Nodes[0].Name, strings.Join(matches, " drop; ")))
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

package harness

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const namespaceVariable = "DEPOTFS_TEST_IN_NAMESPACE"

// EnterNetworkNamespace runs the test again in a child process with user, network and mount namespaces of its own, and
// reports whether the caller is that child. It needs no root, and skips the test without such namespaces, ip or nft.
func EnterNetworkNamespace(t *testing.T) (isChild bool) {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		return true
	}
	runInNamespaces := func(arguments ...string) ([]byte, error) {
		child := exec.CommandContext(t.Context(), "unshare", append([]string{"--map-root-user", "--net", "--mount"}, arguments...)...)
		child.Env = append(os.Environ(), namespaceVariable+"=1", binaryVariable+"="+binaryPath, "PATH="+os.Getenv("PATH")+":/usr/sbin",
			"https_proxy=", "HTTPS_PROXY=", "no_proxy=", "NO_PROXY=")
		return child.CombinedOutput()
	}
	if output, err := runInNamespaces("sh", "-c", "ip link add type veth && nft add table ip probe"); err != nil {
		t.Skipf("cannot configure a network namespace: %v: %s", err, output)
	}
	output, err := runInNamespaces(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	t.Logf("%s", output)
	require.NoError(t, err)
	return false
}

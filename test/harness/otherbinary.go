package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

// createWithOwnBinary has the binary under test create a cluster, which it leaves stopped. This
// build would write its own stored formats, which an earlier release cannot read.
func createWithOwnBinary(t testing.TB, options localcluster.Options) {
	t.Helper()
	flags := map[string]any{
		"sites": options.Sites, "depots-per-site": options.DepotsPerSite, "managers": options.Managers, "capacity": options.Capacity,
		"max-lease": options.MaxLease, "min-lease": options.MinLease, "repair-window": options.RepairWindow, "replicas": options.Replicas,
	}
	if options.Topology != nil {
		path := filepath.Join(t.TempDir(), "topology.json")
		encoded, err := json.Marshal(options.Topology)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		flags["topology"] = path
	}
	arguments := []string{"cluster", "up", "--dir", options.Directory}
	for name, value := range flags {
		if !reflect.ValueOf(value).IsZero() {
			arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
		}
	}
	user := NewUser(t, "")
	user.MustRun(arguments...)
	user.MustRun("cluster", "down", "--dir", options.Directory)
}

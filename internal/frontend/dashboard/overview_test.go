package dashboard

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestRepairCardShowsNoProgressFromAPartialCount(t *testing.T) {
	for _, backlogBytes := range []int64{0, 1} {
		body := fakeCluster{status: client.ClusterStatus{DamageIsPartial: true, RepairBacklogBytes: backlogBytes}}.getPage(t, "", http.StatusOK)
		require.NotContains(t, body, "No backlog")
		require.NotContains(t, body, " done</p>")
	}
}

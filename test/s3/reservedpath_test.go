package s3

import (
	"testing"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestDeletionOfTheLastObjectLetsNoOtherUserTakeItsDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	mira, omar := cluster.LogInNewUser("mira"), cluster.LogInNewUser("omar")
	owner, other := newBucketClient(t, mira.StartGateway(), "runs"), newBucketClient(t, omar.StartGateway(), "runs")
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/data", 1)
	mira.MustRun("put", source, "/runs/42")
	mira.MustRun("chmod", "755", "/runs/42")
	other.send("PUT", "42/added", "").requireError(403, "AccessDenied")
	owner.mustSend("DELETE", "42/data", "")
	other.send("PUT", "42/added", "").requireError(403, "AccessDenied")
	mira.MustRun("trash", "release", "/runs/42")
	other.mustSend("PUT", "42/added", "")
}

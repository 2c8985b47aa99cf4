package s3

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestGatewayActsAsItsUser(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	mira, omar := cluster.LogInNewUser("mira"), cluster.LogInNewUser("omar")
	owner, other := newBucketClient(t, mira.StartGateway(), "run"), newBucketClient(t, omar.StartGateway(), "run")
	owner.mustSend("PUT", "", "")
	for _, key := range []string{"public", "secret", "hidden/file"} {
		owner.mustSend("PUT", key, key)
	}
	mira.MustRun("chmod", "go=", "/run/secret", "/run/hidden")

	// Modes are enforced.
	other.requireContent("public", "public")
	other.requireKeys("prefix=p", "public")
	for _, target := range []string{"secret", "hidden/file", "?list-type=2", "?list-type=2&prefix=hidden/", "?list-type=2&start-after=hidden/a"} {
		other.send("GET", target, "").requireError(403, "AccessDenied")
	}
	other.send("PUT", "public", "replaced").requireError(403, "AccessDenied")
	other.send("PUT", "added", "").requireError(403, "AccessDenied")
	other.send("DELETE", "public", "").requireError(403, "AccessDenied")

	// A copy opens nothing to the group of its destination.
	cluster.MustRun("group", "add", "authors", "mira")
	cluster.MustRun("group", "add", "everyone", "mira", "omar")
	owner.mustSend("PUT", "authors/draft", "draft")
	owner.mustSend("PUT", "everyone/note", "note")
	mira.MustRun("chown", "-R", ":authors", "/run/authors")
	mira.MustRun("chown", "-R", ":everyone", "/run/everyone")
	mira.MustRun("chmod", "640", "/run/authors/draft", "/run/everyone/note")
	owner.mustSend("PUT", "everyone/draft", "", "X-Amz-Copy-Source", "/run/authors/draft")
	other.send("GET", "everyone/draft", "").requireError(403, "AccessDenied")
	owner.mustSend("PUT", "everyone/copy", "", "X-Amz-Copy-Source", "/run/everyone/note")
	other.requireContent("everyone/copy", "note")

	// Parts are private and bypass the trash.
	uploadID, target := owner.createUpload("hidden/large")
	owner.mustSend("PUT", target+"&partNumber=1", "part")
	omar.Run("cat", "/.s3-multipart/parts/"+uploadID+".00001").RequireExitCode(1)
	owner.mustSend("DELETE", target, "")
	require.Empty(t, mira.MustRun("trash", "ls", "--json", "/.s3-multipart").Stdout)

	// A deleted object is in the trash.
	owner.mustSend("DELETE", "public", "")
	mira.MustRun("trash", "restore", "/run/public")
	other.requireContent("public", "public")

	// So is a prefix whose objects were deleted one by one.
	keys := []string{"output/a", "output/level/b", "output/level/c"}
	for _, method := range []string{"PUT", "DELETE"} {
		for _, key := range keys {
			owner.mustSend(method, key, "")
		}
	}
	mira.MustRun("trash", "restore", "/run/output")
	other.requireKeys("prefix=output/", keys...)

	// Objects in many directories share an upload.
	const directoryCount = 64
	harness.WaitUntil(t, "the earlier requests' uploads are closed", func() bool { return mira.MustRun("uploads", "ls", "--json").Stdout == "" })
	var group sync.WaitGroup
	for index := range directoryCount {
		group.Go(func() { owner.mustSend("PUT", fmt.Sprint("many/", index, "/file"), "content") })
	}
	group.Wait()
	require.LessOrEqual(t, len(harness.DecodeLines[struct{}](mira.MustRun("uploads", "ls", "--json"))), 2)

	// No write makes a private file or directory public.
	owner.mustSend("PUT", "secret", "replaced")
	other.send("GET", "secret", "").requireError(403, "AccessDenied")
	_, replacement := owner.createUpload("secret", "x-amz-checksum-algorithm", "CRC32")
	owner.mustSend("PUT", replacement+"&partNumber=1", "part")
	owner.completeUpload(replacement, formatPart(1, "part"))
	owner.requireContent("secret", "part")
	other.send("GET", "secret", "").requireError(403, "AccessDenied")
	owner.mustSend("PUT", "copy", "", "X-Amz-Copy-Source", "run/secret", "X-Amz-Checksum-Algorithm", "SHA256")
	other.send("GET", "copy", "").requireError(403, "AccessDenied")
	_, copied := owner.createUpload("copied-in-parts", "x-amz-checksum-algorithm", "CRC32")
	owner.mustSend("PUT", copied+"&partNumber=1", "", "X-Amz-Copy-Source", "run/secret")
	owner.completeUpload(copied, formatPart(1, "part"))
	owner.requireContent("copied-in-parts", "part")
	other.send("GET", "copied-in-parts", "").requireError(403, "AccessDenied")
	owner.mustSend("PUT", "existing", "public")
	owner.mustSend("PUT", "existing-in-parts", "public")
	owner.mustSend("PUT", "hidden/file", "part")
	for _, key := range []string{"new", "existing"} {
		owner.mustSend("PUT", key, "", "X-Amz-Copy-Source", "run/hidden/file")
		other.send("GET", key, "").requireError(403, "AccessDenied")
		_, copied := owner.createUpload(key+"-in-parts", "x-amz-checksum-algorithm", "CRC32")
		owner.mustSend("PUT", copied+"&partNumber=1", "", "X-Amz-Copy-Source", "run/hidden/file")
		owner.completeUpload(copied, formatPart(1, "part"))
		other.send("GET", key+"-in-parts", "").requireError(403, "AccessDenied")
	}
	owner.mustSend("PUT", "public-copy", "", "X-Amz-Copy-Source", "run/output/a")
	other.requireContent("public-copy", "")
	owner.mustSend("DELETE", "hidden/file", "")
	owner.mustSend("PUT", "hidden/file", "created again")
	other.send("GET", "hidden/file", "").requireError(403, "AccessDenied")
}

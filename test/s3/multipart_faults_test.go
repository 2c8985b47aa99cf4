package s3

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// putAfterContinue requires 100 Continue, calls beforeBody, sends body, and returns the final status.
func (c bucketClient) putAfterContinue(target, body string, beforeBody func()) int {
	request := c.newSignedRequest("PUT", target, body)
	request.Header.Set("Expect", "100-continue")
	var message bytes.Buffer
	require.NoError(c.t, request.Write(&message))
	connection, err := net.DialTimeout("tcp", request.URL.Host, harness.Timeout)
	require.NoError(c.t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	exchangeBytes := func(byteCount int) int {
		require.NoError(c.t, connection.SetDeadline(time.Now().Add(harness.Timeout)))
		_, err := connection.Write(message.Next(byteCount))
		require.NoError(c.t, err)
		received, err := http.ReadResponse(reader, request)
		require.NoError(c.t, err)
		require.NoError(c.t, received.Body.Close())
		return received.StatusCode
	}
	require.Equal(c.t, http.StatusContinue, exchangeBytes(message.Len()-len(body)))
	beforeBody()
	return exchangeBytes(len(body))
}

func testRefusedEmptyPutGetsContinue(t *testing.T, f fixture) {
	require.Equal(t, http.StatusBadRequest, f.plain.putAfterContinue(strings.Repeat("n", 256), "", func() {}))
}

func testPartInFlightDuringAbort(t *testing.T, f fixture) {
	uploadID, target := f.plain.createUpload("key")
	require.Equal(t, http.StatusNotFound, f.plain.putAfterContinue(target+"&partNumber=1", "part", func() { f.secure.mustSend("DELETE", target, "") }))
	require.Empty(t, f.listUploadFiles(t, uploadID))
}

func testMultipartKeepsHigherK(t *testing.T, f fixture) {
	saveWithHigherK := func(key string) {
		f.cli.Command("put", "-", "/"+f.plain.bucket+"/"+key, "--replicas", "3").WithStdin(strings.NewReader("old")).Run().RequireExitCode(0)
	}
	saveWithHigherK("raised-before")
	for key, partReplicas := range map[string]int{"raised-before": 3, "raised-during": 2} {
		uploadID, target := f.plain.createUpload(key, "X-Amz-Checksum-Algorithm", "CRC32")
		f.plain.mustSend("PUT", target+"&partNumber=1", "part")
		require.Equal(t, partReplicas, f.listUploadFiles(t, uploadID)[0].Policy.MinReplicas, key)
		saveWithHigherK(key)
		f.plain.completeUpload(target, formatPart(1, "part")).requireSuccess()
		f.plain.requireContent(key, "part")
		entry, err := f.client.StatRange(t.Context(), "/"+f.plain.bucket+"/"+key, 0, 0)
		require.NoError(t, err)
		require.Equal(t, 3, entry.Policy.MinReplicas, key)
		require.GreaterOrEqual(t, len(entry.FirstExtents[0].Replicas), 3, key)
	}
}

func TestMultipartCompletionSurvivesADeadDepotAtTwoReplicas(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 2, Replicas: 2, MaxLease: 72 * time.Hour})
	c := newBucketClient(t, cluster.StartGateway(), "run")
	c.mustSend("PUT", "", "")
	uploadID, target := c.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32")
	c.mustSend("PUT", target+"&partNumber=1", "part")
	completeAfterDepotLoss(t, cluster, c, uploadID, target)
}

// completeAfterDepotLoss kills a depot that has the only part of an upload of "key".
func completeAfterDepotLoss(t *testing.T, cluster *harness.Cluster, c bucketClient, uploadID, target string) {
	part, err := cluster.NewClient("site-01").StatRange(t.Context(), "/.s3-multipart/parts/"+uploadID+".00001", 0, 0)
	require.NoError(t, err)
	depots := cluster.SelectNodes(func(node localcluster.Node) bool {
		return node.Address == part.FirstExtents[0].Replicas[0].Depot.Address
	})
	require.Len(t, depots, 1)
	cluster.Kill(depots...)
	c.completeUpload(target, formatPart(1, "part")).requireSuccess()
	c.requireContent("key", "part")
}

func TestMultipartDurability(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 2, Replicas: 2, MaxLease: 72 * time.Hour})
	gateway := cluster.StartGateway("--replicas", "3") // repair is not delayed for a last replica
	c := newBucketClient(t, gateway, "run")
	c.mustSend("PUT", "", "")
	uploadID, target := c.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32")
	c.mustSend("PUT", target+"&partNumber=1", "part")

	t.Run("overwrite keeps a higher k", func(t *testing.T) {
		testMultipartKeepsHigherK(t, fixture{plain: newBucketClient(t, cluster.ForTest(t).StartGateway(), "run"), cli: cluster.ForTest(t), client: cluster.NewClient("site-01")})
	})
	t.Run("completion replaces a dead depot", func(t *testing.T) {
		completeAfterDepotLoss(t, cluster, newBucketClient(t, gateway, "run"), uploadID, target)
	})
	t.Run("repeated completion needs k manager sites", func(t *testing.T) {
		c := newBucketClient(t, gateway, "run")
		_, target := c.createUpload("repeated", "X-Amz-Checksum-Algorithm", "CRC32")
		c.mustSend("PUT", target+"&partNumber=1", "part")
		c.completeUpload(target, formatPart(1, "part")).requireSuccess()
		c = newBucketClient(t, cluster.ForTest(t).StartGateway("--timeout", "5s"), "run")
		cluster.Kill(cluster.Managers()[2])
		c.completeUpload(target, formatPart(1, "part")).requireErrorCode("ServiceUnavailable")
	})
}

package s3

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// putBeforeReading sends a body of size bytes without its last omittedBytes, and calls afterSend.
// Only then does it read the response, as Python's HTTP clients do. It returns the status.
func (c bucketClient) putBeforeReading(size, omittedBytes int, afterSend func(*net.TCPConn) error) int {
	request := c.newSignedRequest("PUT", "key", generateContent(size), payloadHashHeader, "UNSIGNED-PAYLOAD")
	var message bytes.Buffer
	require.NoError(c.t, request.Write(&message))
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(c.t, err)
	defer connection.Close()
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(harness.Timeout)))
	_, err = connection.Write(message.Bytes()[:message.Len()-omittedBytes])
	require.NoError(c.t, err)
	require.NoError(c.t, afterSend(connection.(*net.TCPConn)))
	received, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(c.t, err)
	defer received.Body.Close()
	return received.StatusCode
}

func testTruncatedBody(t *testing.T, f fixture) {
	for _, size := range []int{100, 17 << 20, 9 << 20} {
		require.Equal(t, http.StatusBadRequest, f.plain.putBeforeReading(size, 1, (*net.TCPConn).CloseWrite))
	}
	f.plain.requireKeys("")
	// The last body shared its session, in which its extents must not join those of the next one.
	f.plain.mustSend("PUT", "key", "whole")
	f.plain.requireContent("key", "whole")
	f.plain.mustSend("DELETE", "key", "")

	stalled := newBucketClient(t, f.cli.StartGateway("--timeout", "5s"), f.plain.bucket)
	require.Equal(t, http.StatusBadRequest, stalled.putBeforeReading(100, 1, func(*net.TCPConn) error { return nil }))
	f.plain.requireKeys("")
}

func testBucketDeletedDuringPut(t *testing.T, f fixture) {
	status := f.plain.putBeforeReading(9<<20, 1, func(connection *net.TCPConn) error {
		f.secure.mustSend("DELETE", "", "")
		_, err := connection.Write([]byte{0})
		return err
	})
	require.Equal(t, http.StatusNotFound, status)
	f.plain.send("GET", "", "").requireError(404, "NoSuchBucket")
}

// Whichever of a write and DeleteBucket is second must fail. A write must never create the bucket again.
func testWritesRacingWithDeleteBucket(t *testing.T, f fixture) {
	source := f.plain
	source.bucket += "-source"
	source.mustSend("PUT", "", "")
	source.mustSend("PUT", "key", "content")
	runRace := func(key string, write func() response) {
		var deletion response
		var deleter sync.WaitGroup
		deleter.Go(func() { deletion = f.secure.send("DELETE", "", "") })
		written := write()
		deleter.Wait()
		if deletion.status == http.StatusNoContent {
			require.Contains(t, written.body, "<Code>NoSuchBucket</Code>", key)
			f.plain.mustSend("PUT", "", "")
		} else {
			deletion.requireError(409, "BucketNotEmpty")
			written.requireSuccess()
			f.plain.mustSend("DELETE", key, "")
		}
	}
	for range 5 {
		_, target := f.plain.createUpload("multipart", "X-Amz-Checksum-Algorithm", "CRC32")
		f.plain.mustSend("PUT", target+"&partNumber=1", "part")
		runRace("multipart", func() response { return f.plain.completeUpload(target, formatPart(1, "part")) })
		runRace("marker/", func() response { return f.plain.send("PUT", "marker/", "") })
		runRace("copy", func() response { return f.plain.send("PUT", "copy", "", "X-Amz-Copy-Source", source.bucket+"/key") })
	}
}

func testReadsDuringOverwrites(t *testing.T, f fixture) {
	f.plain.mustSend("PUT", "key", "first")
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for index := range 30 {
			f.secure.mustSend("PUT", "key", generateContent(1000+index))
		}
	})
	for range 100 {
		received := f.plain.mustSend("GET", "key", "")
		require.Equal(t, computeETag(received.body), received.header.Get("ETag"))
	}
}

func TestSiteLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	c, content := newBucketClient(t, cluster.StartGateway(), "run"), generateContent(96<<20)
	cluster.Command("put", "-", "/run/large", "--site", "site-01").WithStdin(strings.NewReader(content)).Run().RequireExitCode(0)
	saveUnreplicatedFile(t, cluster.NewClient("site-01"), "/run/unreplicated", content[:2<<20], "site-02", "site-01")

	readBody := func(key string, interrupt func()) (string, error) {
		received, err := c.http.Do(c.newSignedRequest("GET", key, ""))
		require.NoError(t, err)
		defer received.Body.Close()
		require.Equal(t, http.StatusOK, received.StatusCode)
		interrupt()
		body, err := io.ReadAll(received.Body)
		return string(body), err
	}
	body, err := readBody("large", func() { cluster.Kill(cluster.NodesAt("site-01")...) })
	require.NoError(t, err)
	require.True(t, body == content, "a read must survive the loss of the gateway's own site")

	cluster.MustRun("ls", "/run") // waits for a new leader
	gateway := cluster.StartGateway("--timeout", "5s")
	c = newBucketClient(t, gateway, "run")
	var readers sync.WaitGroup
	readers.Go(func() {
		failure := c.send("GET", "unreplicated", "", "Range", "bytes=-1").requireError(500, "InternalError")
		require.Contains(t, failure.body, "1048576", "the error must name the missing extent")
	})
	body, err = readBody("unreplicated", func() {})
	readers.Wait()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a missing extent must abort the response")
	require.True(t, strings.HasPrefix(content[:1<<20], body))
	log := gateway.Stop()
	require.Equal(t, 2, strings.Count(log, "path=/run/unreplicated"), log)
	require.NotContains(t, log, harness.SecretKey)
}

// saveUnreplicatedFile saves an equal share of content at each site, in order.
func saveUnreplicatedFile(t *testing.T, c *client.Client, remotePath, content string, sites ...exnode.Site) {
	savePart := func(content string, sites ...exnode.Site) exnode.File {
		partPath, options := fmt.Sprint(remotePath, sites), client.PutOptions{Replicas: 1, Sites: sites}
		result, err := c.PutStream(t.Context(), strings.NewReader(content), partPath, client.PutStreamOptions{Options: options})
		require.NoError(t, err)
		// A put replaces a pinned site that stalls. These calls wait until the only replica is there.
		_, err = c.Augment(t.Context(), partPath, client.PolicyOptions{Replicas: 1, Sites: sites})
		require.NoError(t, err)
		_, err = c.Trim(t.Context(), partPath, client.PolicyOptions{})
		require.NoError(t, err)
		return exnode.File{Path: partPath, Content: result.Content, Size: result.Bytes}
	}
	parts := []exnode.File{savePart("")} // the file takes this part's policy, which pins no site
	partSize := len(content) / len(sites)
	for index, site := range sites {
		parts = append(parts, savePart(content[index*partSize:][:partSize], site))
	}
	_, err := c.Concatenate(t.Context(), parts, remotePath, exnode.Attributes{}, client.ConcatenateOptions{})
	require.NoError(t, err)
}

func testTooFewSites(t *testing.T, f fixture) {
	c := newBucketClient(t, f.cli.StartGateway("--replicas", "5", "--timeout", "5s"), f.plain.bucket)
	c.send("PUT", "key", "content").requireError(507, "InsufficientStorage")
	status := c.putBeforeReading(96<<20, 0, func(*net.TCPConn) error { return nil })
	require.Equal(t, http.StatusInsufficientStorage, status, "a body that exceeds the socket buffers must get the same status")
	c.requireKeys("")
}

// Package s3 tests "depotfs gateway" against clusters of real processes, with
// requests that the AWS SDK signs. It needs no other program.
package s3

import (
	"os"
	"testing"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

// fixture gives one test its own bucket, through gateways at two sites.
type fixture struct {
	plain, secure bucketClient
	cli           harness.User
	client        *client.Client
}

func TestAPI(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	plain, secure := cluster.StartGateway(), cluster.AdminAt("site-02").StartTLSGateway()
	for bucket, test := range map[string]func(*testing.T, fixture){
		"authentication":     testAuthentication,
		"buckets":            testBuckets,
		"checksums":          testChecksums,
		"command-line-files": testCommandLineFiles,
		"conditional-delete": testConditionalDeletes,
		"conditional-reads":  testConditionalReads,
		"conditional-writes": testConditionalWrites,
		"copy":               testCopy,
		"empty-append":       testEmptyAppend,
		"head-without-md5":   testFirstHeadReadsNoContent,
		"copy-onto-itself":   testCopyOntoItself,
		"delete-last-key":    testDeletionKeepsOtherDirectories,
		"delete-unfinished":  testDeletionKeepsUnfinishedTree,
		"deleted-during-put": testBucketDeletedDuringPut,
		"deleted-in-race":    testWritesRacingWithDeleteBucket,
		"directories":        testDirectories,
		"keys":               testKeys,
		"last-modified":      testLastModifiedIsArrivalTime,
		"legacy-presigned":   testLegacyPresignedURLs,
		"md5":                testMD5OfOtherFiles,
		"md5-of-reader":      testMD5ForAUserWhoMayNotStoreIt,
		"listing":            testListing,
		"move-onto-itself":   testMoveOntoItselfWithMetadataKeepsObject,
		"upload-during-list": testPagedListingShowsUploadThatBeginsDuringIt,
		"two-gateways-list":  testPagedListingContinuesAtAnotherGateway,
		"multipart":          testMultipart,
		"multipart-abort":    testMultipartAbort,
		"part-during-abort":  testPartInFlightDuringAbort,
		"refused-empty-put":  testRefusedEmptyPutGetsContinue,
		"open-run":           testOnlyPublishedOutputsOfAnOpenRunCanBeRead,
		"outputs":            testWriteInsideAnOutputMakesItAnOrdinaryDirectory,
		"output-listing":     testPageShowsOneVersionOfAnOutput,
		"overwrites":         testReadsDuringOverwrites,
		"response-fields":    testResponseFields,
		"sizes":              testSizes,
		"stale-md5":          testStaleMD5IsDropped,
		"symlinks":           testSymlinksAreListedInKeyOrder,
		"symlink-object":     testSymlinkIsAnObjectThatContainsItsTarget,
		"symlink-prefix":     testKeysThroughASymlinkAreNotAbsent,
		"too-few-sites":      testTooFewSites,
		"truncated":          testTruncatedBody,
		"unsupported":        testUnsupported,
		"usage":              testUsageErrors,
	} {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			f := fixture{newBucketClient(t, plain, bucket), newBucketClient(t, secure, bucket), cluster.ForTest(t), cluster.NewClient("site-01")}
			f.plain.mustSend("PUT", "", "")
			test(t, f)
		})
	}
}

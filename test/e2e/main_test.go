// Package e2e tests the depotfs binary against clusters of real processes.
package e2e

import (
	"flag"
	"log"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/suvela/depotfs/test/harness"
)

// minParallelTestCount keeps two cores busy, since the tests often wait for a lease or a timeout to end.
const minParallelTestCount = 4

func TestMain(m *testing.M) {
	// The command line is parsed later, so -parallel overrides this.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelTestCount))); err != nil {
		log.Fatal(err)
	}
	os.Exit(harness.Main(m))
}

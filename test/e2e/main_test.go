// Package e2e tests the depotfs binary against clusters of real processes.
package e2e

import (
	"os"
	"testing"

	"github.com/suvela/depotfs/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

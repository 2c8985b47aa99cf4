//go:build interop

// Package interop tests the front ends with third-party clients, which must be
// installed. Run it with "go test -tags interop ./test/interop".
package interop

import (
	"os"
	"testing"

	"github.com/suvela/depotfs/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

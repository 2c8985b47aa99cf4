//go:build linux

package main

import (
	"testing"
	"time"

	"github.com/suvela/depotfs/exnode"
)

func TestBoundCountsAnExtentOncePerSite(t *testing.T) {
	load := newLinkLoad([]float64{1000, 1000, 100})
	extents := []placedExtent{{digest: exnode.Digest{1}, length: 500, sites: 0b011}, {digest: exnode.Digest{2}, length: 900, sites: 0b101}}
	load.addRead(2, extents)
	load.addRead(2, extents)
	if bound := load.computeBound(); bound != 5*time.Second {
		t.Errorf("bound is %v, expected 5s for 500 bytes on a downlink of 100 bytes/s", bound)
	}
}

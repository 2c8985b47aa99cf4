package download

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// maxMissingBytes is how much of a file may be missing before each further extent is probed.
	maxMissingBytes = 1 << 30
	// maxConcurrentProbes lets the probes of one file share requests.
	maxConcurrentProbes = 256
)

// probeExtent reads the last block, which shows whether extent is absent or has a false length. Only otherwise does it queue the other blocks.
func (j *fileJob) probeExtent(extent exnode.Extent) {
	lastBlockOffset, finished := extent.Offset+(extent.Length-1)/exnode.BlockSize*exnode.BlockSize, make(chan struct{})
	j.transfer.batcher.addSection(j.newPiece(extent, lastBlockOffset, extent.End(), func(fetched *fetch.Range) {
		j.finishPiece(fetched)
		close(finished)
	}))
	<-finished
	j.queuePrefix(extent, lastBlockOffset)
}

package download

import (
	"bytes"
	"context"
	"iter"

	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// ReadSmallFiles reads files that share requests, as those of a download do. Each entry must have its only extent, of at most
// [fetch.MaxRequestBytes]. onRead is called once for each, possibly concurrently, with its verified bytes or with nil after a failure.
func (e *Engine) ReadSmallFiles(ctx context.Context, entries iter.Seq[listing.Entry], onRead func(listing.Entry, []byte)) {
	pieces := startBatcher(fetch.StartOperation(ctx), e)
	defer pieces.stop()
	for entry := range entries {
		pieces.addPiece(&piece{Range: fetch.Range{Content: entry.Content, Extent: entry.FirstExtents[0]}, length: entry.Size, onFinish: func(fetched *fetch.Range) {
			if fetched.Err != nil {
				onRead(entry, nil)
				return
			}
			onRead(entry, bytes.Clone(fetched.Buffer))
		}})
	}
}

// Package replicate stores extents on depots at enough distinct sites. It packs small extents into
// batches, and sends each batch once, to a depot at its own site if it can. Each further depot pulls
// it from the one before, while it arrives there. The package replaces transfers that fail, stall or
// are slow, and refreshes the new allocations until the caller has registered them. It knows
// nothing of files or of the catalog.
package replicate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

// ErrDataChanged reports that two reads of an extent's Data returned different bytes.
var ErrDataChanged = errors.New("source changed during the upload")

// NoSourceError reports the extents that have no Data and none of whose Sources can be read.
// A job fails with it only once its other extents are stored, so it names them all.
type NoSourceError struct {
	Extents []exnode.MissingExtent
}

func (e *NoSourceError) Error() string {
	return fmt.Sprintf("%d extents have no readable replica, including the one at offset %d", len(e.Extents), e.Extents[0].Offset)
}

// Previewer is an optional interface of [Extent.Data].
type Previewer interface {
	// GetPreview returns the reader for bytes that will soon be read again, to be sent.
	GetPreview() io.ReaderAt
}

func getPreview(data io.ReaderAt) io.ReaderAt {
	if previewer, isPreviewer := data.(Previewer); isPreviewer {
		return previewer.GetPreview()
	}
	return data
}

// Extent is a byte range that needs replicas. It belongs to the scheduler from Submit until Wait
// succeeds; after a failure the scheduler may still read Data.
type Extent struct {
	Offset, Length int64
	// Digest may be zero if Data is set. It is then computed while the bytes are sent.
	Digest exnode.Digest
	// Data, if set, supplies the bytes at [Offset, Offset+Length), possibly more than once.
	// Its type must be comparable.
	Data io.ReaderAt
	// Sources are existing allocations from which depots can copy the bytes.
	Sources []exnode.Replica
	// Sites already hold a counted replica. The scheduler appends those of new replicas.
	Sites []exnode.Site
	// Replicas receives the new allocations.
	Replicas []Replica
	// SentLength is how many of its first bytes have been sent before. The scheduler updates it.
	SentLength int64

	job           *Job
	advanceBytes  int64              // of SentLength, which duplicates have reported before the first hop ended
	hashes        exnode.BlockHashes // set if it is sent in ranges
	reportedBytes int64              // to Job.OnProgress
	hasFailedPull bool               // Sources did not deliver it the last time
	isMissing     bool
	isAnnounced   bool // to Job.OnReadable
}

// hasEnded reports whether the extent needs no further replica, although it has too few.
func (e *Extent) hasEnded() bool { return e.isMissing || e.job.err != nil }

// setDigest takes the digest of one read of Data, or zero if that read was not complete.
func (e *Extent) setDigest(digest exnode.Digest) error {
	if e.Digest = cmp.Or(e.Digest, digest); cmp.Or(digest, e.Digest) != e.Digest {
		return ErrDataChanged
	}
	return nil
}

func (e *Extent) reportProgress(byteCount int64) {
	if byteCount > e.reportedBytes && e.job.OnProgress != nil && !e.hasEnded() {
		e.job.OnProgress(byteCount - e.reportedBytes)
		e.reportedBytes = byteCount
	}
}

// Replica is an allocation that a depot has synced and that the catalog does not list yet.
type Replica struct {
	Depot *placement.Candidate
	Seed  exnode.KeySeed
	Key   exnode.ManageKey
}

func (r Replica) toSource() exnode.Replica {
	return exnode.Replica{Depot: r.Depot.Depot, ReadKey: r.Key.ReadKey()}
}

// Job is a group of extents of one file that succeed or fail together.
type Job struct {
	Path    string // an input of the manage keys
	Extents []*Extent
	// PreferredSites get one of the k replicas while they keep up with the other sites.
	PreferredSites []exnode.Site
	// FailFast fails the job as soon as an extent cannot be placed, without waiting for the timeout.
	FailFast bool
	// OnProgress, if set, receives counts of bytes that have reached k depots, but may not be synced. It must not block.
	OnProgress func(byteCount int64)
	// OnReadable, if set, may receive a copy of a large extent that depots serve while they still store it. It must not block.
	OnReadable func(*Extent)

	submittedAt    time.Time
	remainingCount int
	missing        []exnode.MissingExtent
	err            error
	done           chan struct{}
}

// Package replicate stores extents on depots at enough distinct sites. It packs small extents
// into batches, sends each batch once down a chain of depots, replaces chains that fail, stall or
// are slow, and refreshes the new allocations until the caller has registered them. It knows
// nothing of files or of the catalog.
package replicate

import (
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

	job          *Job
	failureCount int
	lastErr      error
	// blockedTime is the time since its last new replica for which the extent could not be placed,
	// or was in a transfer that delivered nothing. Waiting for a free stream does not count.
	blockedTime time.Duration
}

// Replica is an allocation that a depot has synced and that the catalog does not list yet.
type Replica struct {
	Depot *placement.Candidate
	Seed  exnode.KeySeed
	Key   exnode.ManageKey
}

// Job is a group of extents of one file that succeed or fail together.
type Job struct {
	Path    string // an input of the manage keys
	Extents []*Extent
	// FailFast fails the job as soon as an extent cannot be placed, without waiting for the timeout.
	FailFast bool

	remainingCount int
	missing        []exnode.MissingExtent
	err            error
	done           chan struct{}
}

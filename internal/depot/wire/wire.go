// Package wire holds the encodings and limits of the depot protocol that the
// server and the client share. docs/depot-protocol.md is the specification.
package wire

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The data endpoints.
const (
	StorePath = "/v1/store"
	WritePath = "/v1/write"
	LoadPath  = "/v1/load"
)

// DepotIDHeader names the depot that a request is meant for. Any other depot
// refuses the request, so a wiped depot never reports its predecessor's
// allocations as absent.
const DepotIDHeader = "Depotfs-Depot"

// EpochHeader has the catalog epoch of the manager that sends a request.
const EpochHeader = "Depotfs-Epoch"

// QueueHeader says that the sender of a load understands the responses of a depot that queues it.
const QueueHeader = "Depotfs-Accept-Queue"

// ReadTimeHeader has, in an interim response, the time that the disk needs for the section of a load that reads ahead.
const ReadTimeHeader = "Depotfs-Read-Time"

const (
	// QueueReportInterval is the period of the interim responses to a load that waits in a queue.
	QueueReportInterval = 500 * time.Millisecond
	// QueueRetryDelay is the Retry-After of a load that finds the queue full.
	QueueRetryDelay = time.Second
	// QueueReportTimeout is how long a request still counts as queued after a report.
	QueueReportTimeout = 3 * time.Second
)

// DecodedLengthHeader takes the place of Content-Length in a store request whose body is encoded.
const DecodedLengthHeader = "Depotfs-Decoded-Length"

const (
	// MaxBatchItems is the most items that one request may carry.
	MaxBatchItems = 1 << 16
	// MaxFillBytes bounds the items of one Fill together, and so its memory and its open files.
	MaxFillBytes = exnode.MaxExtentSize
	// MaxMessageSize bounds a protobuf message. It allows for MaxBatchItems items.
	MaxMessageSize = 8 << 20
	// MaxSourceCount is the most sources of one item of a Fill.
	MaxSourceCount = 64
	// ProgressInterval is the time between the progress reports of a streamed request.
	ProgressInterval = 125 * time.Millisecond
)

var outcomeErrors = map[pb.ItemOutcome]error{
	pb.ItemOutcome_ITEM_OUTCOME_ABSENT:     depoterr.ErrAbsent,
	pb.ItemOutcome_ITEM_OUTCOME_INCOMPLETE: depoterr.ErrIncomplete,
	pb.ItemOutcome_ITEM_OUTCOME_CORRUPT:    depoterr.ErrCorrupt,
	pb.ItemOutcome_ITEM_OUTCOME_NO_SPACE:   depoterr.ErrNoSpace,
	pb.ItemOutcome_ITEM_OUTCOME_CONFLICT:   depoterr.ErrConflict,
}

// EncodeOutcome returns the outcome for err. An unclassified error is an I/O error.
func EncodeOutcome(err error) pb.ItemOutcome {
	if err == nil {
		return pb.ItemOutcome_ITEM_OUTCOME_OK
	}
	for outcome, kind := range outcomeErrors {
		if errors.Is(err, kind) {
			return outcome
		}
	}
	return pb.ItemOutcome_ITEM_OUTCOME_IO_ERROR
}

// DecodeOutcome is the inverse of EncodeOutcome. An unknown outcome is an I/O error.
func DecodeOutcome(outcome pb.ItemOutcome) error {
	if outcome == pb.ItemOutcome_ITEM_OUTCOME_OK {
		return nil
	}
	if err, isKnown := outcomeErrors[outcome]; isKnown {
		return err
	}
	return depoterr.ErrIO
}

// PackKeys concatenates keys.
func PackKeys[K ~[exnode.KeySize]byte](keys []K) []byte {
	packed := make([]byte, 0, len(keys)*exnode.KeySize)
	for _, key := range keys {
		packed = append(packed, key[:]...)
	}
	return packed
}

// UnpackKeys splits a concatenation of at most MaxBatchItems keys.
func UnpackKeys[K ~[exnode.KeySize]byte](packed []byte) ([]K, error) {
	return parseRecords(packed, exnode.KeySize, exnode.ParseBytes[K])
}

// parseRecords decodes a batch of fixed-size records.
func parseRecords[T any](data []byte, recordSize int, parse func([]byte) (T, error)) ([]T, error) {
	if len(data)%recordSize != 0 || len(data)/recordSize > MaxBatchItems {
		return nil, fmt.Errorf("batch has %d bytes, expected at most %d items of %d bytes each", len(data), MaxBatchItems, recordSize)
	}
	values := make([]T, 0, len(data)/recordSize)
	for record := range slices.Chunk(data, recordSize) {
		value, err := parse(record)
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", len(values), err)
		}
		values = append(values, value)
	}
	return values, nil
}

// ValidateLength checks the length of an allocation.
func ValidateLength(length int64) error {
	if length < 1 || length > exnode.MaxExtentSize {
		return fmt.Errorf("allocation length is %d, expected 1 to %d", length, exnode.MaxExtentSize)
	}
	return nil
}

// ValidateAddress checks that the address of a depot is HOST:PORT and nothing more.
func ValidateAddress(address string) error {
	parsed, urlErr := url.Parse("https://" + address)
	if _, _, err := net.SplitHostPort(address); cmp.Or(err, urlErr) != nil || parsed.Host != address {
		return fmt.Errorf("address is %q, expected HOST:PORT", address)
	}
	return nil
}

package depot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// allocationPath is where plain HTTP clients store and load one unframed allocation.
const allocationPath = "/v1/allocation"

var outcomeCodes = map[pb.ItemOutcome]connect.Code{
	pb.ItemOutcome_ITEM_OUTCOME_ABSENT:     connect.CodeNotFound,
	pb.ItemOutcome_ITEM_OUTCOME_INCOMPLETE: connect.CodeFailedPrecondition,
	pb.ItemOutcome_ITEM_OUTCOME_CORRUPT:    connect.CodeDataLoss,
	pb.ItemOutcome_ITEM_OUTCOME_NO_SPACE:   connect.CodeResourceExhausted,
	pb.ItemOutcome_ITEM_OUTCOME_CONFLICT:   connect.CodeAlreadyExists,
	pb.ItemOutcome_ITEM_OUTCOME_IO_ERROR:   connect.CodeUnavailable,
}

func newItemError(err error) error {
	return connect.NewError(outcomeCodes[wire.EncodeOutcome(err)], err)
}

// parseBearerKey reads a key from a header, since URLs tend to be logged.
func parseBearerKey[K capability](request *http.Request) (exnode.AllocationID, error) {
	key, err := exnode.ParseHex[K](strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if err != nil {
		return exnode.AllocationID{}, fmt.Errorf("header Authorization must be \"Bearer KEY\": %w", err)
	}
	return key.AllocationID(), nil
}

type putResponse struct {
	Allocation   exnode.AllocationID `json:"allocation"`
	Digest       exnode.Digest       `json:"digest"`
	LeaseSeconds float64             `json:"lease_seconds"`
}

func (s *Server) servePut(writer http.ResponseWriter, request *http.Request) error {
	receivedAt := time.Now()
	id, keyErr := parseBearerKey[exnode.WriteKey](request)
	options, optionsErr := wire.ParseStoreOptions(request.URL.Query())
	if err := cmp.Or(keyErr, optionsErr, wire.ValidateLength(request.ContentLength)); err != nil {
		return newInvalidArgumentError(err)
	}
	transfer := s.traffic.beginTransfer(request.Context(), options.Background, s.metrics.receivedBytes)
	defer transfer.end()
	body := uncheckedSource{chunk.NewReader(io.TeeReader(newExchange(writer, request), progressWriter(transfer.recordReceived)))}
	defer body.Release()

	batch := s.store.NewBatch(0)
	batch.Requester = transfer.newDiskRequester()
	waitForSlot := s.beginUpload(request.Context())
	err := batch.Add(id, request.ContentLength, body)
	waitForSlot(func() {})
	results, deadline := batch.Commit(options.Lease)
	if err != nil {
		return newInvalidArgumentError(err)
	} else if results[0] != nil {
		return newItemError(results[0])
	}
	allocation := s.store.Describe([]exnode.AllocationID{id})[0]
	if allocation.Err != nil {
		return newItemError(allocation.Err)
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(putResponse{Allocation: id, Digest: allocation.Digest, LeaseSeconds: deadline.Sub(receivedAt).Seconds()})
	return nil
}

func (s *Server) serveGet(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseBearerKey[exnode.ReadKey](request)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	reader := s.store.NewReader()
	defer reader.Close()
	content, err := reader.Open(id)
	if err != nil {
		return newItemError(err)
	}
	transfer := s.traffic.beginTransfer(request.Context(), false, s.metrics.readBytes)
	defer transfer.end()
	writer.Header().Set("Content-Type", binaryContentType)
	writer.Header().Set("ETag", `"`+content.Digest.String()+`"`)
	if request.Header.Get("Range") == "" && request.Method == http.MethodGet {
		reader.Requester = transfer.newDiskRequester()
		if err := reader.Prefetch(store.Range{ID: id, Length: content.Length}); err != nil {
			return err
		}
	}
	data := content.GetData(0, content.Length)
	http.ServeContent(newExchange(writer, request), request, "", time.Time{}, struct {
		io.Reader
		io.Seeker
	}{io.TeeReader(data, progressWriter(transfer.recordSent)), data})
	return nil
}

// uncheckedSource reads an allocation whose sender gives no digest.
type uncheckedSource struct{ chunk.Reader }

func (uncheckedSource) ReadDigest() (exnode.Digest, error) { return exnode.Digest{}, nil }

// progressWriter advances a transfer by the bytes written to it.
type progressWriter func(byteCount int) error

func (w progressWriter) Write(data []byte) (int, error) {
	return len(data), w(len(data))
}

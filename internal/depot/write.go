package depot

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// serveWrite takes one range of an allocation that a Fill has created. The response is the outcome, as one byte.
func (s *Server) serveWrite(writer http.ResponseWriter, request *http.Request) error {
	source, err := s.openRequestBody(request, newExchange(writer, request))
	if err != nil {
		return newInvalidArgumentError(err)
	}
	defer source.release()
	id, keyErr := parseBearerKey[exnode.WriteKey](request)
	offset, err := strconv.ParseUint(request.URL.Query().Get("offset"), 10, 32)
	if err != nil {
		err = fmt.Errorf("parameter offset: %w", err)
	}
	if err := cmp.Or(keyErr, err, wire.ValidateLength(source.size)); err != nil {
		return newInvalidArgumentError(err)
	}
	body := chunk.NewReader(source)
	defer body.Release()
	transfer := s.traffic.beginTransfer(request.Context(), false, s.metrics.receivedBytes)
	defer transfer.end()
	itemErr, err := s.writeRange(s.store.FindFill(id), int64(offset), source.size, body, transfer)
	if err != nil {
		return newInvalidArgumentError(wire.RejectEOF(err))
	}
	writer.Header().Set("Content-Type", binaryContentType)
	_, _ = writer.Write([]byte{byte(wire.EncodeOutcome(itemErr))})
	return nil
}

// writeRange consumes the body even if fill is nil or fails, so that the sender gets to read the outcome.
func (s *Server) writeRange(fill *store.Fill, offset, length int64, body chunk.Reader, transfer *transfer) (itemErr, bodyErr error) {
	if fill == nil {
		itemErr = depoterr.ErrAbsent
	}
	waitForSlot := s.beginUpload(transfer.ctx)
	defer waitForSlot(func() {})
	for end := offset + length; offset < end; {
		data, err := body.ReadBlocks(end - offset)
		if err != nil {
			return nil, err
		}
		if offset+int64(len(data)) == end { // the last blocks are held back, because the fill's result would release the writer
			waitForSlot(func() {})
		}
		if itemErr == nil {
			itemErr = s.storeBlocks(transfer, len(data), func() error { return fill.Write(offset, data) })
		}
		offset += int64(len(data))
	}
	return itemErr, nil
}

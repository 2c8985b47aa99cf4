package depot

import (
	"cmp"
	"fmt"
	"io"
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
	id, keyErr := parseBearerKey[exnode.WriteKey](request)
	length, isEncoded, bodyErr := parseBodyHeaders(request)
	offset, offsetErr := strconv.ParseUint(request.URL.Query().Get("offset"), 10, 32)
	if offsetErr != nil {
		offsetErr = fmt.Errorf("parameter offset: %w", offsetErr)
	}
	if err := cmp.Or(keyErr, bodyErr, offsetErr, wire.ValidateLength(length)); err != nil {
		return newInvalidArgumentError(err)
	}
	var source io.Reader = newExchange(writer, request)
	if isEncoded {
		frames := s.compression.NewReader(source)
		defer frames.Release()
		source = frames
	}
	body := chunk.NewReader(source)
	defer body.Release()
	transfer := s.traffic.beginTransfer(request.Context(), false, s.metrics.receivedBytes)
	defer transfer.end()
	itemErr, err := s.writeRange(s.store.FindFill(id), int64(offset), length, body, transfer)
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
	for end := offset + length; offset < end; {
		data, err := body.ReadBlocks(end - offset)
		if err != nil {
			return nil, err
		}
		if itemErr == nil {
			itemErr = s.storeBlocks(transfer, len(data), func() error { return fill.Write(offset, data) })
		}
		offset += int64(len(data))
	}
	return itemErr, nil
}

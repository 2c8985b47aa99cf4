package depot

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	binaryContentType   = "application/octet-stream"
	maxLoadRequestBytes = wire.MaxBatchItems * wire.LoadItemSize
	// maxPrefetchBytes ends the items of a load that are read into the page cache together.
	maxPrefetchBytes = exnode.MaxExtentSize
)

// serveLoad streams byte ranges. It does not verify them: the reader does, against a digest that it trusts.
// It waits for the blocks of an allocation that is being filled.
func (s *Server) serveLoad(writer http.ResponseWriter, request *http.Request) error {
	request.Body = http.MaxBytesReader(writer, request.Body, maxLoadRequestBytes)
	exchange := newExchange(writer, request)
	body, err := io.ReadAll(exchange)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	items, err := wire.ParseLoadItems(body)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	release, isAdmitted := s.queueLoad(writer, request)
	if !isAdmitted {
		return nil
	}
	defer release()
	load := loadResponse{
		reader:   s.store.NewReader(),
		transfer: s.beginLoadTransfer(request, items),
		output:   chunk.NewWriter(s.newLoadBody(exchange, request, items)),
	}
	defer load.close()
	var stopCounting func()
	load.onSent, stopCounting = s.countLoad(request, items, load.transfer.isBackground)
	defer stopCounting()
	load.reader.Wait = func(changed <-chan struct{}) error {
		select {
		case <-changed:
			return nil
		case <-request.Context().Done():
			return request.Context().Err()
		}
	}
	load.reader.Requester = load.transfer.newDiskRequester()
	readsAhead := request.URL.Query().Has(wire.ReadAheadParameter)
	if request.Header.Get(wire.QueueHeader) != "" {
		load.reader.Requester.OnWait = func(time.Duration) {
			if readsAhead {
				readTime := s.diskQueue.EstimateReadTime(min(items[0].AllocationLength, wire.SectionBytes))
				writer.Header().Set(wire.ReadTimeHeader, readTime.String())
			}
			writer.WriteHeader(http.StatusProcessing)
		}
	}
	writer.Header().Set("Content-Type", binaryContentType)
	_ = load.writeItems(items, readsAhead) // the caller is gone, or a read failed
	declareBufferedLength(writer, load.output)
	return nil
}

func (l loadResponse) writeItems(items []wire.LoadItem, readsAhead bool) error {
	for len(items) > 0 {
		var ranges []store.Range
		for byteCount := int64(0); len(ranges) < len(items) && byteCount < maxPrefetchBytes; {
			item := items[len(ranges)]
			if readsAhead { // the loads of a section arrive in any order
				item = item.ExtendToSectionEnd()
				item.Offset, item.Length = item.Offset-item.Offset%wire.SectionBytes, item.Length+item.Offset%wire.SectionBytes
				item.WithHashes = item.WithHashes || item.Offset+item.Length == item.AllocationLength
			}
			id := item.Key.AllocationID()
			ranges = append(ranges, store.Range{ID: id, Offset: item.Offset, Length: item.Length, WithHashes: item.WithHashes})
			byteCount += item.Length
		}
		if err := l.reader.Prefetch(ranges...); err != nil {
			return err
		}
		l.reader.Requester.OnWait = nil // no interim response can follow the first byte
		for index, prefetched := range ranges {
			if err := l.writeItem(prefetched.ID, items[index]); err != nil {
				return err
			}
		}
		items = items[len(ranges):]
	}
	return nil
}

// countLoad adds the bytes of a load to the depot's queue until stop is called.
func (s *Server) countLoad(request *http.Request, items []wire.LoadItem, isBackground bool) (onSent func(byteCount int64), stop func()) {
	peer := transport.GetPeer(request.Context())
	isRemote := peer.Site != "" && peer.Site != s.getSite()
	var unsentBytes int64
	if !isBackground {
		unsentBytes = sumLengths(items)
	}
	s.load.addUnsentBytes(unsentBytes, false)
	onSent = func(byteCount int64) {
		if isRemote {
			s.load.outboundBytes.Add(byteCount)
		}
		byteCount = min(byteCount, unsentBytes) // block hashes are extra
		unsentBytes -= byteCount
		s.load.addUnsentBytes(-byteCount, isRemote && peer.Role == identity.RoleDepot)
	}
	return onSent, func() { s.load.addUnsentBytes(-unsentBytes, false) }
}

func sumLengths(items []wire.LoadItem) (byteCount int64) {
	for _, item := range items {
		byteCount += item.Length
	}
	return byteCount
}

// isCopyLoad accepts the parameter urgent only from a depot, which sets it only for a manager's copy.
func isCopyLoad(request *http.Request) bool {
	peer, query := transport.GetPeer(request.Context()), request.URL.Query()
	return peer.Role == identity.RoleDepot && (query.Get("background") == "true" || query.Get("urgent") == "true")
}

func (s *Server) beginLoadTransfer(request *http.Request, items []wire.LoadItem) *transfer {
	peer, query := transport.GetPeer(request.Context()), request.URL.Query()
	started := s.traffic.beginTransfer(request.Context(), query.Get("background") == "true", s.metrics.readBytes)
	if isCopyLoad(request) {
		started.markAsCopy(siteLink{s.getSite(), false})
	} else if isManagerSample(peer, items) {
		started.bandwidthClass = classSample
	}
	return started
}

// isManagerSample reports whether a manager asks for one block. It treats a depot as offline if that is always late.
func isManagerSample(peer identity.Identity, items []wire.LoadItem) bool {
	return peer.Role == identity.RoleManager && len(items) == 1 && items[0].Length <= exnode.BlockSize
}

// declareBufferedLength takes effect only if output still holds the whole response, and then saves the write of a final chunk.
func declareBufferedLength(writer http.ResponseWriter, output chunk.Writer) {
	writer.Header().Set("Content-Length", strconv.Itoa(output.Buffered()))
}

type loadResponse struct {
	reader   *store.Reader
	output   chunk.Writer
	onSent   func(byteCount int64)
	transfer *transfer
}

func (l loadResponse) close() {
	_ = l.output.Flush()
	l.output.Release()
	l.reader.Close()
	l.transfer.end()
}

func (l loadResponse) writeItem(id exnode.AllocationID, item wire.LoadItem) error {
	content, itemErr := l.reader.Open(id)
	if itemErr == nil && content.Length != item.AllocationLength {
		itemErr = depoterr.ErrConflict
	}
	if err := l.output.WriteByte(byte(wire.EncodeOutcome(itemErr))); err != nil || itemErr != nil {
		return err
	}
	if item.WithHashes {
		if err := l.writeSection(content.GetHashes()); err != nil {
			return err
		}
	}
	for offset, end := item.Offset, item.Offset+item.Length; offset < end; {
		length := content.CountPresentBytes(offset, end)
		if length == 0 && offset > item.Offset { // the next read waits, so the caller gets what has been read
			if err := l.output.Flush(); err != nil {
				return err
			}
		}
		length = cmp.Or(length, min(end-offset, exnode.BlockSize))
		if err := l.writeSection(content.GetData(offset, length)); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

func (l loadResponse) writeSection(section *io.SectionReader) error {
	// Under a bandwidth limit each block is sent as soon as it has passed the queue, because readers take a long silence for a failure.
	isLimited, maxLength := l.transfer.shaper.outbound.isSet(), section.Size()
	if isLimited {
		maxLength = exnode.BlockSize
	}
	for offset := int64(0); offset < section.Size(); {
		data, err := l.output.ReserveBlocks(min(section.Size()-offset, maxLength))
		if err != nil {
			return err
		}
		// Truncated bytes are sent as zeros, so the reader finds this item corrupt and still gets the others.
		// An I/O error must not look like corruption, so it ends the response. A repeated request gets its outcome.
		count, err := section.ReadAt(data, offset)
		if err != nil && !errors.Is(err, depoterr.ErrCorrupt) {
			return err
		}
		clear(data[count:])
		if _, err := l.output.Write(data); err != nil {
			return err
		}
		if err := l.transfer.recordSent(len(data)); err != nil {
			return err
		}
		l.onSent(int64(len(data)))
		if isLimited && l.output.Buffered() >= exnode.BlockSize {
			if err := l.output.Flush(); err != nil {
				return err
			}
		}
		offset += int64(len(data))
	}
	return nil
}

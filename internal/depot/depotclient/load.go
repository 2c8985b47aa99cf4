package depotclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// LoadItem asks for a range of the blocks of one extent.
type LoadItem struct {
	Key    exnode.ReadKey
	Length int64         // of the whole extent
	Digest exnode.Digest // of the whole extent
	// BlockCount may be zero, to fetch only the hashes.
	FirstBlock, BlockCount int
	// Hashes, if set, is LoadResult.Hashes from any replica of the same extent.
	// It saves transferring the list again.
	Hashes exnode.BlockHashes
	// OnHashes, if set, receives a transferred hash list as soon as it is verified, before any block.
	OnHashes func(exnode.BlockHashes)
	// ReadsAhead sets [wire.ReadAheadParameter] for the whole load.
	ReadsAhead bool
	// Sources is for LoadThroughCache only.
	Sources wire.CacheSources
}

// LoadResult is the result of one item.
type LoadResult struct {
	// Err is nil if every requested block was delivered. Otherwise a prefix of them was.
	Err error
	// Hashes is the extent's verified hash list, if it was obtained.
	Hashes exnode.BlockHashes
}

// DeliverFunc receives verified bytes of items[itemIndex], which start at
// offset in the extent. data is valid only during the call.
type DeliverFunc func(itemIndex int, offset int64, data []byte) error

var blockBuffers = sync.Pool{New: func() any { return new([exnode.BlockSize]byte) }}

// Load streams blocks from one depot and passes each to deliver, in order and
// on the calling goroutine, as soon as it is verified. It has no timeout.
//
// There is always one result per item. If the call fails, or deliver does, the
// error is returned and is also the result of every unfinished item.
func (c *Client) Load(ctx context.Context, depot exnode.Depot, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.loadFromPath(ctx, depot, wire.LoadPath, items, deliver)
}

// LoadInBackground is like Load, but yields to user transfers and does not count as one.
func (c *Client) LoadInBackground(ctx context.Context, depot exnode.Depot, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.loadFromPath(ctx, depot, wire.LoadPath+"?background=true", items, deliver)
}

// LoadUrgently is like Load, but a depot with a bandwidth limit prefers it to user transfers if the caller is a depot.
func (c *Client) LoadUrgently(ctx context.Context, depot exnode.Depot, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.loadFromPath(ctx, depot, wire.LoadPath+"?urgent=true", items, deliver)
}

// Ping returns nil if depot answers an empty load, for which the caller needs no certificate.
func (c *Client) Ping(ctx context.Context, depot exnode.Depot) error {
	_, err := c.LoadInBackground(ctx, depot, nil, nil)
	return err
}

func (c *Client) loadFromPath(ctx context.Context, depot exnode.Depot, path string, items []LoadItem, deliver DeliverFunc) ([]LoadResult, error) {
	return c.runLoad(ctx, depot, path, loadCall{items: items, deliver: deliver})
}

func (c *Client) runLoad(ctx context.Context, depot exnode.Depot, path string, call loadCall) ([]LoadResult, error) {
	call.policy, call.onQueued = &c.compression, func() { ReportQueued(ctx) }
	call.results = make([]LoadResult, len(call.items))
	err := call.run(ctx, addressedClient{client: c.loads, id: depot.ID}, "https://"+depot.Address+path)
	if failure, isCallerError := errors.AsType[callerError](err); isCallerError {
		err = failure.error
	} else if err != nil {
		err = classifyCallError(ctx, depot, wire.RejectEOF(err))
	}
	for index := call.itemIndex; index < len(call.items); index++ {
		call.results[index].Err = err
	}
	return call.results, err
}

func (i LoadItem) encode() wire.LoadItem {
	offset := int64(i.FirstBlock) * exnode.BlockSize
	length := min(int64(i.BlockCount)*exnode.BlockSize, i.Length-offset)
	// The only block of an extent is checked against the digest directly.
	isOnlyBlock := length == i.Length && length <= exnode.BlockSize
	return wire.LoadItem{Key: i.Key, AllocationLength: i.Length, Offset: offset, Length: length, WithHashes: i.Hashes == nil && !isOnlyBlock}
}

type loadCall struct {
	policy    *compression.Policy
	cached    *CachedLoad // nil for a load of replicas
	items     []LoadItem
	deliver   DeliverFunc
	onQueued  func()
	results   []LoadResult
	itemIndex int // of the first unfinished item
	body      *bufio.Reader
	buffer    *[exnode.BlockSize]byte
}

func (c *loadCall) encodeRequest() ([]byte, error) {
	if c.cached != nil {
		return c.cached.encodeRequest(c.items)
	}
	encoded := make([]byte, 0, len(c.items)*wire.LoadItemSize)
	for index, item := range c.items {
		if err := item.encode().Validate(); err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
		encoded = wire.AppendLoadItem(encoded, item.encode())
	}
	return encoded, nil
}

func (c *loadCall) run(ctx context.Context, client addressedClient, url string) error {
	encoded, err := c.encodeRequest()
	if err != nil {
		return callerError{err}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	if c.cached == nil && slices.ContainsFunc(c.items, func(item LoadItem) bool { return item.ReadsAhead }) {
		query := request.URL.Query()
		query.Set(wire.ReadAheadParameter, "true")
		request.URL.RawQuery = query.Encode()
	}
	if c.policy.HasSpareCPU() {
		request.Header.Set("Accept-Encoding", compression.Coding)
	}
	response, err := client.doQueued(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkStatus(response); err != nil {
		return err
	}
	var body io.Reader = response.Body
	if response.Header.Get("Content-Encoding") == compression.Coding {
		frames := c.policy.NewReader(body)
		defer frames.Release()
		body = frames
	}
	c.body, c.buffer = bufio.NewReader(body), blockBuffers.Get().(*[exnode.BlockSize]byte)
	defer blockBuffers.Put(c.buffer)
	for ; c.itemIndex < len(c.items); c.itemIndex++ {
		if err := c.receiveItem(c.items[c.itemIndex], &c.results[c.itemIndex]); err != nil {
			return err
		}
	}
	if c.cached != nil {
		c.cached.receiveSuspects(c.body)
	}
	_, _ = c.body.ReadByte() // the connection is reused only once the body has reported its end
	return nil
}

// receiveOutcome reports whether more of the item follows.
func (c *loadCall) receiveOutcome(item LoadItem, result *LoadResult) (isOK bool, err error) {
	outcome, err := c.body.ReadByte()
	for ; err == nil && outcome >= wire.QueuedKeepalive && c.cached != nil; outcome, err = c.body.ReadByte() {
		if c.cached.OnKeepalive(); outcome == wire.QueuedKeepalive {
			c.onQueued()
		}
	}
	if err != nil {
		return false, err
	}
	itemErr := wire.DecodeOutcome(pb.ItemOutcome(outcome))
	if errors.Is(itemErr, ErrConflict) {
		itemErr = fmt.Errorf("%w: its length is not %d", ErrCorrupt, item.Length)
	}
	result.Err = cmp.Or(result.Err, itemErr)
	return itemErr == nil, nil
}

// receiveItem consumes the whole response to one item, even a corrupt one, so that the next can follow.
func (c *loadCall) receiveItem(item LoadItem, result *LoadResult) error {
	if isOK, err := c.receiveOutcome(item, result); !isOK {
		return err
	}
	requested := item.encode()
	result.Hashes = item.Hashes
	if requested.WithHashes {
		hashes := make(exnode.BlockHashes, exnode.CountBlocks(item.Length)*exnode.HashSize)
		if _, err := io.ReadFull(c.body, hashes); err != nil {
			return err
		}
		result.verifyHashes(hashes, item.Digest)
		if result.Err == nil && item.OnHashes != nil {
			item.OnHashes(hashes)
		}
	}
	for offset, end := requested.Offset, requested.Offset+requested.Length; offset < end; offset += exnode.BlockSize {
		if c.cached != nil && (requested.WithHashes || offset > requested.Offset) {
			if isOK, err := c.receiveOutcome(item, result); !isOK {
				return err
			}
		}
		block := c.buffer[:min(end-offset, exnode.BlockSize)]
		if _, err := io.ReadFull(c.body, block); err != nil {
			return err
		}
		result.verifyBlock(int(offset/exnode.BlockSize), block, item.Digest)
		if result.Err != nil {
			continue
		}
		if err := c.deliver(c.itemIndex, offset, block); err != nil {
			return callerError{err}
		}
	}
	return nil
}

// verifyHashes sets either r.Hashes or r.Err.
func (r *LoadResult) verifyHashes(hashes exnode.BlockHashes, expected exnode.Digest) {
	if actual := hashes.Digest(); actual != expected {
		r.Err = fmt.Errorf("%w: digest is %s, expected %s", ErrCorrupt, actual, expected)
		return
	}
	r.Hashes = hashes
}

// verifyBlock sets r.Err if block is the first that fails verification.
func (r *LoadResult) verifyBlock(blockIndex int, block []byte, digest exnode.Digest) {
	switch {
	case r.Err != nil:
	case r.Hashes == nil:
		r.verifyHashes(r.Hashes.AppendBlocks(block), digest)
	case exnode.HashBlock(block) != r.Hashes.At(blockIndex):
		r.Err = fmt.Errorf("%w: block %d does not match its hash", ErrCorrupt, blockIndex)
	}
}

package wire

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// ErrChain refuses a request of an early release that names further targets.
var ErrChain = errors.New("a depot does not forward to a chain of others; upgrade the client, or have each depot pull with Fill")

// StoreOptions are the query parameters of a store request.
type StoreOptions struct {
	Lease      time.Duration
	Background bool
	Tag        uint64
	// Coordinator, if set, makes the request count in the depot's load, which its events then report. Its site is not sent.
	Coordinator exnode.Depot
	// IsLocal, with a Coordinator, means that the body comes from the depot's own site, which a certificate does not show.
	IsLocal bool
}

// EncodeQuery returns the options as a URL query.
func (o StoreOptions) EncodeQuery() string {
	query := url.Values{"lease": {o.Lease.String()}, "background": {strconv.FormatBool(o.Background)}, "tag": {strconv.FormatUint(o.Tag, 10)}}
	if o.Coordinator != (exnode.Depot{}) {
		query.Set("coordinator", o.Coordinator.ID.String()+"@"+o.Coordinator.Address)
		query.Set("local", strconv.FormatBool(o.IsLocal))
	}
	return query.Encode()
}

// ParseStoreOptions is the inverse of EncodeQuery. Every parameter is optional.
func ParseStoreOptions(query url.Values) (options StoreOptions, err error) {
	if query.Has("next") {
		return options, fmt.Errorf("parameter next: %w", ErrChain)
	}
	if options.Lease, err = time.ParseDuration(cmp.Or(query.Get("lease"), "0")); err != nil || options.Lease < 0 {
		return options, fmt.Errorf("parameter lease is %q, expected a non-negative duration such as 90s", query.Get("lease"))
	}
	if options.Background, err = strconv.ParseBool(cmp.Or(query.Get("background"), "false")); err != nil {
		return options, fmt.Errorf("parameter background: %w", err)
	}
	if options.Tag, err = strconv.ParseUint(cmp.Or(query.Get("tag"), "0"), 10, 64); err != nil {
		return options, fmt.Errorf("parameter tag: %w", err)
	}
	if options.IsLocal, err = strconv.ParseBool(cmp.Or(query.Get("local"), "false")); err != nil {
		return options, fmt.Errorf("parameter local: %w", err)
	}
	if text := query.Get("coordinator"); text != "" {
		if options.Coordinator, err = parseDepot(text); err != nil {
			return options, fmt.Errorf("parameter coordinator is %q, expected ID@HOST:PORT: %w", text, err)
		}
	}
	return options, nil
}

func parseDepot(text string) (exnode.Depot, error) {
	idText, address, _ := strings.Cut(text, "@")
	id, err := exnode.ParseHex[exnode.DepotID](idText)
	if err == nil {
		err = ValidateAddress(address)
	}
	return exnode.Depot{ID: id, Address: address}, err
}

// ItemHeaderSize is the size of an item's length and write key in a store request. Its bytes follow, and then its digest,
// so that the sender hashes as it sends.
const ItemHeaderSize = 4 + exnode.KeySize

// AppendItemHeader appends what precedes an item's bytes.
func AppendItemHeader(buffer []byte, length int64, key exnode.WriteKey) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(length)), key[:]...)
}

// ReadItemHeader returns the next item's key and length. The error is io.EOF only if the body ends between items.
func ReadItemHeader(body *bufio.Reader) (key exnode.WriteKey, length int64, err error) {
	header, err := body.Peek(ItemHeaderSize)
	if err != nil {
		if len(header) > 0 {
			err = RejectEOF(err)
		}
		return key, 0, err
	}
	key, length = exnode.WriteKey(header[4:]), int64(binary.BigEndian.Uint32(header))
	_, _ = body.Discard(len(header)) // buffered, so it cannot fail
	return key, length, ValidateLength(length)
}

// RejectEOF converts io.EOF to io.ErrUnexpectedEOF, for reads in the middle of an item.
func RejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

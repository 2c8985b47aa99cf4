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

// StoreOptions are the query parameters of a store request. The body is the
// same at every hop of a chain; only Hop and Next change.
type StoreOptions struct {
	Hop          int            // index in the chain of the depot that receives the request
	Next         []exnode.Depot // the depots after it; their sites are not sent
	Lease        time.Duration
	StallTimeout time.Duration
	Background   bool
	Tag          uint64
	// Coordinator, if set, makes the request count in the depot's load, which its events then report. Its site is not sent.
	Coordinator exnode.Depot
	// IsLocal, with a Coordinator, means that the body comes from the depot's own site, which a certificate does not show.
	IsLocal bool
}

// CountHops returns the length of the whole chain.
func (o StoreOptions) CountHops() int { return o.Hop + 1 + len(o.Next) }

// EncodeQuery returns the options as a URL query.
func (o StoreOptions) EncodeQuery() string {
	query := url.Values{
		"hop":           {strconv.Itoa(o.Hop)},
		"lease":         {o.Lease.String()},
		"stall_timeout": {o.StallTimeout.String()},
		"background":    {strconv.FormatBool(o.Background)},
		"tag":           {strconv.FormatUint(o.Tag, 10)},
	}
	for _, depot := range o.Next {
		query.Add("next", formatDepot(depot))
	}
	if o.Coordinator != (exnode.Depot{}) {
		query.Set("coordinator", formatDepot(o.Coordinator))
		query.Set("local", strconv.FormatBool(o.IsLocal))
	}
	return query.Encode()
}

// ParseStoreOptions is the inverse of EncodeQuery. Every parameter is optional.
func ParseStoreOptions(query url.Values) (options StoreOptions, err error) {
	hop, err := strconv.ParseUint(cmp.Or(query.Get("hop"), "0"), 10, 8)
	if err != nil {
		return options, fmt.Errorf("parameter hop: %w", err)
	}
	options.Hop = int(hop)
	if options.Lease, err = parseDuration(query, "lease"); err != nil {
		return options, err
	}
	if options.StallTimeout, err = parseDuration(query, "stall_timeout"); err != nil {
		return options, err
	}
	if options.Background, err = strconv.ParseBool(cmp.Or(query.Get("background"), "false")); err != nil {
		return options, fmt.Errorf("parameter background: %w", err)
	}
	if options.Tag, err = strconv.ParseUint(cmp.Or(query.Get("tag"), "0"), 10, 64); err != nil {
		return options, fmt.Errorf("parameter tag: %w", err)
	}
	for _, text := range query["next"] {
		depot, err := parseDepot(text)
		if err != nil {
			return options, fmt.Errorf("parameter next is %q, expected ID@HOST:PORT: %w", text, err)
		}
		options.Next = append(options.Next, depot)
	}
	if options.IsLocal, err = strconv.ParseBool(cmp.Or(query.Get("local"), "false")); err != nil {
		return options, fmt.Errorf("parameter local: %w", err)
	}
	if text := query.Get("coordinator"); text != "" {
		if options.Coordinator, err = parseDepot(text); err != nil {
			return options, fmt.Errorf("parameter coordinator is %q, expected ID@HOST:PORT: %w", text, err)
		}
	}
	if options.CountHops() > MaxChainLength {
		return options, fmt.Errorf("chain has %d depots, the limit is %d", options.CountHops(), MaxChainLength)
	}
	return options, nil
}

func parseDuration(query url.Values, name string) (time.Duration, error) {
	duration, err := time.ParseDuration(cmp.Or(query.Get(name), "0"))
	if err != nil || duration < 0 {
		return 0, fmt.Errorf("parameter %s is %q, expected a non-negative duration such as 90s", name, query.Get(name))
	}
	return duration, nil
}

func formatDepot(depot exnode.Depot) string { return depot.ID.String() + "@" + depot.Address }

func parseDepot(text string) (exnode.Depot, error) {
	idText, address, _ := strings.Cut(text, "@")
	id, err := exnode.ParseHex[exnode.DepotID](idText)
	if err == nil {
		err = ValidateAddress(address)
	}
	return exnode.Depot{ID: id, Address: address}, err
}

// An item in a store request is its length, one write key per hop, its bytes
// and its digest. The digest comes last so that the sender hashes as it sends.
const itemLengthSize = 4

// GetItemHeaderSize returns the size of what precedes an item's bytes.
func GetItemHeaderSize(hopCount int) int { return itemLengthSize + hopCount*exnode.KeySize }

// AppendItemHeader appends what precedes an item's bytes.
func AppendItemHeader(buffer []byte, length int64, keys []exnode.WriteKey) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(length))
	for _, key := range keys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

// ReadItemHeader returns the next item's length and its key for options.Hop.
// The error is io.EOF only if the body ends between items.
func ReadItemHeader(body *bufio.Reader, options StoreOptions) (key exnode.WriteKey, length int64, err error) {
	header, err := body.Peek(GetItemHeaderSize(options.CountHops()))
	if err != nil {
		if len(header) > 0 {
			err = RejectEOF(err)
		}
		return key, 0, err
	}
	key, length = exnode.WriteKey(header[GetItemHeaderSize(options.Hop):]), int64(binary.BigEndian.Uint32(header))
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

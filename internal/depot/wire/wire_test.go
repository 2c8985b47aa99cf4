package wire_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestErrorKindsSurviveEncoding(t *testing.T) {
	for _, kind := range []error{depoterr.ErrAbsent, depoterr.ErrIncomplete, depoterr.ErrCorrupt, depoterr.ErrNoSpace, depoterr.ErrConflict, depoterr.ErrIO} {
		require.Equal(t, kind, wire.DecodeOutcome(wire.EncodeOutcome(fmt.Errorf("detail: %w", kind))))
	}
	require.NoError(t, wire.DecodeOutcome(wire.EncodeOutcome(nil)))
	require.Equal(t, depoterr.ErrIO, wire.DecodeOutcome(pb.ItemOutcome_ITEM_OUTCOME_UNSPECIFIED))
}

func FuzzParseStoreOptions(f *testing.F) {
	f.Add("lease=90s&background=true&coordinator=00112233445566778899aabbccddeeff@[::1]:7101")
	f.Add("tag=-1&coordinator=@")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		options, err := wire.ParseStoreOptions(query)
		if err != nil {
			return
		}
		query, err = url.ParseQuery(options.EncodeQuery())
		require.NoError(t, err)
		decoded, err := wire.ParseStoreOptions(query)
		require.NoError(t, err)
		require.Equal(t, options, decoded)
	})
}

func FuzzReadItemHeader(f *testing.F) {
	header := wire.AppendItemHeader(nil, 5, exnode.WriteKey{1})
	f.Add(header)
	f.Add(header[:7])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, body []byte) {
		key, length, err := wire.ReadItemHeader(bufio.NewReader(bytes.NewReader(body)))
		require.Equal(t, len(body) == 0, errors.Is(err, io.EOF))
		if err == nil {
			require.True(t, bytes.HasPrefix(body, wire.AppendItemHeader(nil, length, key)))
		}
	})
}

func FuzzParseLoadItems(f *testing.F) {
	f.Add(wire.AppendLoadItem(nil, wire.LoadItem{Key: exnode.ReadKey{1}, AllocationLength: 10, Offset: 2, Length: 8, WithHashes: true}))
	f.Add(wire.AppendLoadItem(nil, wire.LoadItem{AllocationLength: 10, Offset: 1<<32 - 1, Length: 2}))
	f.Fuzz(func(t *testing.T, body []byte) {
		items, err := wire.ParseLoadItems(body)
		if err != nil {
			return
		}
		var encoded []byte
		for _, item := range items {
			require.LessOrEqual(t, item.Offset+item.Length, item.AllocationLength)
			encoded = wire.AppendLoadItem(encoded, item)
		}
		require.Equal(t, string(body), string(encoded))
	})
}

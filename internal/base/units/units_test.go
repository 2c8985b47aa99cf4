package units_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/units"
)

func TestSize(t *testing.T) {
	var size units.Size
	for text, expected := range map[string]units.Size{"1000": 1000, "64MiB": 64 << 20, "2GB": 2e9, "1.5 kib\r": 1536} {
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size, text)
	}
	for _, text := range []string{"", "-1", "1,5GB", "9EiB", "large"} {
		require.ErrorContains(t, size.Set(text), "invalid size", text)
	}
}

func TestDuration(t *testing.T) {
	var duration units.Duration
	for text, expected := range map[string]time.Duration{"0": 0, "90s": 90 * time.Second, "30D": 720 * time.Hour, "1H30M": 90 * time.Minute, "1d12h": 36 * time.Hour, "2w": 336 * time.Hour, "1y1w1d": 373 * 24 * time.Hour} {
		require.NoError(t, duration.Set(text))
		require.Equal(t, expected, time.Duration(duration), text)
	}
	for _, text := range []string{"", "5", "-1s", "-1d", "nand", "1d2w", "w", "300y", "200000d", "d", "6M", "1y6M"} {
		require.ErrorContains(t, duration.Set(text), "invalid duration", text)
	}
}

func TestDurationIsPrintedAsTyped(t *testing.T) {
	var duration units.Duration
	for _, text := range []string{"0s", "10ms", "30s", "20m", "1m0.5s", "72h", "1h10m", "1h0m10s"} {
		require.NoError(t, duration.Set(text))
		require.Equal(t, text, duration.String())
	}
}

func FuzzDuration(f *testing.F) {
	f.Add("1.5d3h")
	f.Add("106751d23h47m16s")
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed units.Duration
		if parsed.Set(text) != nil {
			return
		}
		require.NoError(t, reparsed.Set(parsed.String()))
		require.Equal(t, parsed, reparsed)
	})
}

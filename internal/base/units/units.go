// Package units parses and prints sizes and durations as people type them, in
// flags and in configuration files.
package units

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, spelled 64MiB, 2GB or 1000. It is a flag value.
type Size int64

// Set parses text into the size.
func (s *Size) Set(text string) error {
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	// A comma is refused because it is a decimal mark to some and a thousands separator to others.
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %q: expected a value such as 64MiB, 2GB or 1000", text)
	}
	*s = Size(byteCount)
	return nil
}

// String returns a rounded size for people to read.
func (s Size) String() string { return humanize.IBytes(uint64(max(s, 0))) }

// Type names the value in help text.
func (*Size) Type() string { return "size" }

// UnmarshalJSON accepts a string or a number.
func (s *Size) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) != nil {
		text = string(data)
	}
	return s.Set(text)
}

// Duration is a non-negative time span, spelled 90s, 4h, 30d, 1d12h, 2w or 1y (365 days). It is a flag value.
type Duration time.Duration

const day = 24 * time.Hour

// Set parses text into the duration.
func (d *Duration) Set(text string) error {
	parsed, ok := parseDuration(strings.ToLower(strings.TrimSpace(text)))
	if !ok {
		return fmt.Errorf("invalid duration %q: expected a value such as 90s, 4h, 30d, 2w or 1y, from 0 to 290 years", text)
	}
	// In rclone and systemd, 6M is six months. As a retention, six minutes would remove the files.
	if strings.HasSuffix(strings.TrimSpace(text), "M") && !strings.ContainsAny(text, "hH") {
		return fmt.Errorf("invalid duration %q: M could mean minutes or months; write m for minutes, or days as in 180d", text)
	}
	*d = Duration(parsed)
	return nil
}

// longUnits are those that package time lacks, in the order in which they may appear.
var longUnits = []struct {
	suffix string
	length time.Duration
}{{"y", 365 * day}, {"w", 7 * day}, {"d", day}}

func parseDuration(text string) (time.Duration, bool) {
	var long float64
	for _, unit := range longUnits {
		if countText, rest, hasUnit := strings.Cut(text, unit.suffix); hasUnit {
			count, err := strconv.ParseFloat(countText, 64)
			if err != nil || count < 0 {
				return 0, false
			}
			long, text = long+count*float64(unit.length), cmp.Or(rest, "0")
		}
	}
	rest, err := time.ParseDuration(text)
	return time.Duration(long) + rest, err == nil && rest >= 0 && long+float64(rest) < math.MaxInt64
}

// String returns the exact duration without trailing zero units, such as 72h or 1m30s.
func (d Duration) String() string {
	text := strings.Replace(time.Duration(d).String(), "m0s", "m", 1)
	if hours, ok := strings.CutSuffix(text, "h0m"); ok {
		return hours + "h"
	}
	return text
}

// Type names the value in help text.
func (*Duration) Type() string { return "duration" }

// MarshalText returns the exact duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses text into the duration.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// RoundDownToPowerOfTwo returns the largest power of two that is at most byteCount, which must be positive.
func RoundDownToPowerOfTwo(byteCount int64) int64 { return 1 << (bits.Len64(uint64(byteCount)) - 1) }

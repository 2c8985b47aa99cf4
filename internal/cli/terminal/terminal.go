// Package terminal formats output for people: escaped names, sizes, durations, tables and progress bars.
package terminal

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/term"

	"github.com/suvela/depotfs/internal/base/units"
)

// EscapeText replaces control characters and invalid UTF-8 with Go escape sequences, so that a
// file name cannot move the cursor or forge a line of output. Spaces of every width, and the joiners
// that Persian and emoji are written with, are ordinary text.
func EscapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if (unicode.IsGraphic(character) || unicode.Is(unicode.Join_Control, character)) && utf8.ValidString(text[:size]) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// FormatSize formats a byte count in binary units, such as "64 MiB".
func FormatSize(byteCount int64) string {
	return units.Size(byteCount).String()
}

// FormatCount formats a count with its noun, such as "1 entry" or "2 entries".
func FormatCount[N int | int64](count N, singular string) string {
	return english.Plural(int(count), singular, "")
}

// FormatDuration rounds down, so that a lease is never overstated, to a precision that suits the magnitude.
func FormatDuration(duration time.Duration) string {
	if duration < time.Second {
		return duration.Truncate(time.Millisecond).String()
	}
	if duration < time.Minute {
		return duration.Truncate(100 * time.Millisecond).String()
	}
	return duration.Truncate(time.Second).String()
}

// Table aligns rows in columns. It buffers every row until Flush, so it does not suit unbounded listings.
type Table struct {
	writer *tabwriter.Writer
}

// NewTable returns a table whose first row is header, if there is one.
func NewTable(output io.Writer, header ...any) *Table {
	table := &Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		table.AddRow(header...)
	}
	return table
}

// AddRow appends one row, escaping each cell.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = EscapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t *Table) Flush() error {
	return t.writer.Flush()
}

// getColumnCount returns the width of output, which must be a terminal.
func getColumnCount(output io.Writer) int {
	const defaultColumnCount = 80
	columnCount, _, _ := term.GetSize(int(output.(*os.File).Fd())) // zero if the width is unknown
	return cmp.Or(columnCount, defaultColumnCount)
}

// IsTerminal reports whether output is a terminal.
func IsTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

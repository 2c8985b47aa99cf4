package terminal

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client/transferapi"
)

func TestEscapeText(t *testing.T) {
	require.Equal(t, `étoile "1"`, EscapeText(`étoile "1"`))
	require.Equal(t, `a\nb\x1b[2J\xff\u202e`, EscapeText("a\nb\x1b[2J\xff\u202e"))
}

func FuzzEscapeText(f *testing.F) {
	f.Add("a\nb\x1b\xff\u009b")
	f.Fuzz(func(t *testing.T, text string) {
		escaped := EscapeText(text)
		require.True(t, utf8.ValidString(escaped))
		require.False(t, strings.ContainsFunc(escaped, unicode.IsControl))
	})
}

func TestTableAlignsAndEscapesCells(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output, "NAME", "SIZE")
	table.AddRow("a\tbcd", 7)
	require.NoError(t, table.Flush())
	require.Equal(t, "NAME    SIZE\na\\tbcd  7\n", output.String())
}

func TestProgressBarLogsRateAndETA(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		bar := StartProgressBar(&output, "put")
		bar.Update(transferapi.Progress{Files: 1, TotalFiles: 4, Bytes: 100 << 20, TotalBytes: 400 << 20})
		time.Sleep(logInterval + time.Second)
		bar.Stop()
		require.Equal(t, "put [====            ]  25% 100 MiB / 400 MiB, 10 MiB/s, ETA 30s, 1/4 files\n", output.String())
	})
}

func TestProgressWithUnknownTotalHasNoETA(t *testing.T) {
	require.Equal(t, "2.0 KiB, 0 B/s", formatProgress(transferapi.Progress{Bytes: 2048}, 0))
}

func TestOrdinaryTextIsNotEscaped(t *testing.T) {
	for _, name := range []string{"実験\u3000結果", "10.15\u202fAM.png", "a\u00a0b", "نیم\u200cفاصله"} {
		require.Equal(t, name, EscapeText(name))
	}
}

package logqueue

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDelaysOneWriteAndLosesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		writer, line, startTime := &Writer{Destination: destination}, strings.Repeat("x", maxQueuedBytes/4-1)+"\n", time.Now()
		for range 8 {
			_, err := io.WriteString(writer, line)
			require.NoError(t, err)
		}
		require.Equal(t, writeTimeout, time.Since(startTime))

		time.AfterFunc(time.Second, func() { destination.Close() })
		logged, err := io.ReadAll(source)
		require.NoError(t, err)
		require.Equal(t, 5, strings.Count(string(logged), line))
		require.True(t, bytes.HasSuffix(logged, []byte(`"line_count":3}`+"\n")))
	})
}

func TestWriteWaitsForAWorkingDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		_, err := io.WriteString(&Writer{Destination: &destination}, "line\n")
		require.NoError(t, err)
		require.Equal(t, "line\n", destination.String())
	})
}

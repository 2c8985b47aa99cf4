package terminal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

func TestNoPartOfAPathStartsACellOfTheCSV(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteDamagedFilesCSV(&output, []client.DamagedFile{
		{Path: "/a;=1+1", LostExtents: 1, UnderReplicatedExtents: 2}, {Path: "/b\",=1+1\n=1+1\t=1"},
	}))
	require.Equal(t, []string{
		"path,lost_extents,under_replicated_extents", `"/a;=1+1",1,2`, `"/b"",=1+1\n=1+1\t=1",0,0`, "",
	}, strings.Split(output.String(), "\r\n"))
}

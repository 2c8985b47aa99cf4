package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSymlinkThatAppearsAtTheRootIsFollowed(t *testing.T) {
	f := newFixture(t)
	f.saveFiles("/job7/log")
	f.pollOnce()
	f.restartFeed()
	link := catalogtest.NewFile("/run", 0)
	link.Commit.Attributes.Type, link.Commit.Attributes.LinkTarget = pb.FileType_FILE_TYPE_SYMLINK, []byte("job7")
	require.NotZero(t, f.SaveFiles(f.writer, f.token, link)[0].GetVersion())
	f.pollOnce()
	require.Len(t, f.copies, 1)
	require.Contains(t, f.copies, "/run/log")
}

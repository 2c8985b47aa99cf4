package download

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func TestSubscriberSaysOnceThatItPostponesAMarkedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.files.OnMessage = func(message proto.Message) error {
			if response, hasFiles := message.(interface{ GetFiles() []*pb.File }); hasFiles {
				for _, file := range response.GetFiles() {
					if string(file.GetPath()) == "/run/half" {
						file.Tree = &pb.Tree{Unfinished: []*pb.UnfinishedMark{{UploadId: 1, Owner: "alice", State: pb.UploadState_UPLOAD_STATE_ENDED}}}
					}
				}
			}
			return nil
		}
		f.subscribeDuring("put /run/whole; put /run/half; wait", changefeed.Position{})
		f.requireEntries("whole")
		require.Len(t, f.notices, 1)
		require.Regexp(t, `^"/run/half" is not delivered yet: .*half-written`, f.notices[0])
	})
}

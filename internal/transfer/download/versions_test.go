package download

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// changeDuringDownload saves /run/a, and calls change halfway through its download, on the fake clock.
func (f *fixture) changeDuringDownload(change func()) {
	f.saveFile("/run/a", fetchtest.GenerateData(1, 1000), 100)
	f.SetBehavior(fetchtest.Behavior{BlockTime: 10 * time.Millisecond}, f.Depots...)
	time.AfterFunc(55*time.Millisecond, change)
}

func TestGetTakesNoFileFromTheSuccessorOfItsDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeDuringDownload(func() {
			f.removeFile("/run")
			f.saveFile("/run/a", []byte("successor"), 100)
		})
		_, err := f.getRun(Options{})
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		f.requireLocalFiles(nil)
	})
}

func TestGetThroughASymlinkRestartsAReplacedFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveEntry("/latest", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: "run"})
		f.changeDuringDownload(func() { f.saveFile("/run/a", []byte("new"), 100) })
		_, err := f.engine.Get(t.Context(), "/latest", f.localRoot, Options{})
		require.NoError(t, err)
		f.requireLocalFiles(map[string][]byte{"a": []byte("new")})
	})
}

func TestUploadThatBeginsDuringAListingFailsItsReader(t *testing.T) {
	for name, readRun := range map[string]func(*scriptFixture) (any, error){
		"get": func(f *scriptFixture) (any, error) {
			return f.engine.Get(f.t.Context(), "/run", f.localRoot, Options{})
		},
		"export": func(f *scriptFixture) (any, error) {
			return f.engine.Export(f.t.Context(), io.Discard, exnode.PortableHeader{Root: "/run"})
		},
		"checksum": func(f *scriptFixture) (any, error) {
			return f.engine.Checksum(catalogtest.WithUser(f.t.Context(), "alice"), "/run", ChecksumOptions{OnFile: func(exnode.File) error { return nil }})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, writer := newScriptFixture(t), catalogtest.WithUser(t.Context(), "alice")
				f.runScript("put /run/sub/a /run/sub/b /run/sub/c")
				upload, err := f.OpenUpload(writer, &pb.OpenUploadRequest{Root: []byte("/run/sub"), Kind: pb.UploadKind_UPLOAD_KIND_TREE}, 1<<40)
				require.NoError(t, err)
				f.files.OnMessage = func(message proto.Message) error {
					if request, isListing := message.(*pb.ListRequest); isListing {
						if request.Limit = 2; len(request.GetStartAfter()) > 0 {
							f.SaveFiles(writer, upload.GetToken(), catalogtest.NewFile("/run/sub/b", 0))
						}
					}
					return nil
				}
				_, err = readRun(f)
				require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
				require.ErrorContains(t, err, `"/run/sub"`)
			})
		})
	}
}

func TestPrefetchNeverChangesAnOutputThatIsBeingDelivered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/plt1/empty", nil, 100)
		slow := f.storeContent("/run/plt1/slow", []byte("first"), 100)
		slow.extents[0].Replicas = slow.extents[0].Replicas[:1]
		f.commitFile(slow)
		f.SetBehavior(fetchtest.Behavior{Latency: testTimeout / 4}, f.Depots[0])
		defer f.startSubscriber()()
		require.NoDirExists(t, f.localRoot+"/plt1")

		f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
		second := f.storeContent("/run/plt1/empty", []byte("second"), 100)
		second.extents[0].Replicas = second.extents[0].Replicas[1:]
		f.commitFile(second)
		time.Sleep(time.Second)
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[1:]...) // the next delivery cannot complete
		time.Sleep(testTimeout / 4)
		info, err := os.Stat(f.localRoot + "/plt1/empty")
		require.NoError(t, err)
		require.Zero(t, info.Size())
	})
}

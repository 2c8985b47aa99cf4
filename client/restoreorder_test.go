package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// fakeTrash restores its items, except the one with failingID.
type fakeTrash struct {
	pbconnect.FileServiceClient
	failingID   TrashID
	failureCode connect.Code

	mutex sync.Mutex
	items []TrashItem
}

func (f *fakeTrash) RestoreTrash(_ context.Context, request *pb.RestoreTrashRequest) (*pb.RestoreTrashResponse, error) {
	if TrashID(request.GetId()) == f.failingID {
		return nil, connect.NewError(f.failureCode, errors.New("injected failure"))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.items = slices.DeleteFunc(f.items, func(item TrashItem) bool { return item.ID == TrashID(request.GetId()) })
	return &pb.RestoreTrashResponse{Entries: 1}, nil
}

func TestRepeatedRestoreSelectsNoEarlierRemoval(t *testing.T) {
	for code, expectedIDs := range map[connect.Code][]TrashID{
		connect.CodeUnavailable:       {2, 3},
		connect.CodeResourceExhausted: {2, 3},
		connect.CodeAlreadyExists:     {1, 3}, // a repetition cannot help, so the others return
	} {
		trash := &fakeTrash{failingID: 3, failureCode: code}
		for index, revisions := range [][2]uint64{{10, 15}, {20, 30}, {10, 31}} { // the first was removed before the second was saved
			file := exnode.File{Path: fmt.Sprint("/run/", index)}
			trash.items = append(trash.items, TrashItem{ID: TrashID(index + 1), File: file, savedRevision: revisions[0], removedRevision: revisions[1]})
		}
		restorer := treeRestorer{Client: &Client{files: trash}, root: "/run", destination: "/run"}
		_, err := restorer.restoreParts(t.Context(), selectLastRemoval(trash.items, nil).parts)
		require.Error(t, err)
		var selectedIDs []TrashID
		for _, part := range selectLastRemoval(trash.items, nil).parts {
			selectedIDs = append(selectedIDs, part.ID)
		}
		require.Equal(t, expectedIDs, selectedIDs, code)
	}
}

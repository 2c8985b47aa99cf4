package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/catalog/readlease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) runEmptyUpload(root string) {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte(root), Kind: pb.UploadKind_UPLOAD_KIND_FILE}, 1<<30)
	require.NoError(s.t, err)
	s.token = response.GetToken()
	s.completeUpload()
}

func TestCommandThatChangesNothingWaitsForEarlierRecall(t *testing.T) {
	for name, test := range map[string]struct {
		runCommand  func(session)
		expectsWait bool
	}{
		"upload that skips its file": {func(s session) { s.runEmptyUpload("/run/new") }, true},
		"repeated removal":           {func(s session) { require.Equal(s.t, connect.CodeNotFound, connect.CodeOf(s.removeTree("/run/old"))) }, true},
		"upload of another file":     {func(s session) { s.runEmptyUpload("/other/new") }, false},
		"end of a shared upload":     {func(s session) { s.closeUpload(false) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSession(t)
				s.mustSaveFile(catalogtest.NewFile("/run/old", 0))
				grantTime := time.Now()
				lease := &pb.RevalidateRequest{CacheId: []byte("mount"), Scopes: []*pb.CacheScope{{Path: []byte("/run")}}}
				s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_Revalidate{Revalidate: lease}})
				ctx, cancel := context.WithTimeout(s.ctx, time.Second)
				defer cancel()
				require.Error(t, session{Fixture: s.Fixture, ctx: ctx}.moveTree("/run/old", "/run/new"))

				test.runCommand(s)
				require.Equal(t, test.expectsWait, time.Since(grantTime) >= readlease.Duration)
			})
		})
	}
}

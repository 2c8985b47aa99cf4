package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestFileWhoseReceiptMayBeLostIsPreservedOnce(t *testing.T) {
	s := startSession(t)
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "alice", Role: "admin", Site: "a", Enrolled: true}}})
	s.mustSaveFile(catalogtest.NewFile("/log", 1)) // it has no local source, so it is replaced
	s.StartEpoch()
	s = s.switchUser("alice")
	s.mustSaveFile(newResentLog(0))
	restored := s.getLogEntry()
	s.StartEpoch()
	s = s.switchUser("alice")
	for range 2 {
		s.mustSaveFile(newResentLog(0))
		s.requireNumberedCopy(restored)
	}
}

func TestChangesAfterARestoreKeepAFileWhoseReceiptMayBeLost(t *testing.T) {
	for name, test := range map[string]struct {
		savedPath string
		change    func(session)
	}{
		"chmod":              {"/new/output", func(s session) { s.mustSetMode("/new/output/file", 0o600, "") }},
		"move of its parent": {"/old/output", func(s session) { require.NoError(s.t, s.moveTree("/old", "/new")) }},
		"move":               {"/new/former", func(s session) { require.NoError(s.t, s.moveTree("/new/former", "/new/output")) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "alice", Role: "admin", Site: "a", Enrolled: true}}})
			publish := func(output string) *pb.SealResult {
				p := s.startPublisher(output, "source", nil)
				seal := p.stage(output, "file")
				update := catalogtest.NewFile(p.getStagedPath(output)+"/file", 1)
				update.Commit.Attributes.SourceFingerprint = newResentLog(0).GetCommit().GetAttributes().GetSourceFingerprint()
				p.mustSaveFile(update)
				return p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, output, seal)
			}
			publish(test.savedPath)
			s.StartEpoch()
			s = s.switchUser("alice")
			test.change(s)

			require.NotEmpty(t, publish("/new/output").GetKeptPath())
			require.Empty(t, publish("/new/output").GetKeptPath())
		})
	}
}

package catalog_test

import (
	"testing"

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

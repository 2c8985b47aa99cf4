package catalog_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const dayLength = 24 * time.Hour

func (s session) recordRead(path string) {
	reads := &pb.RecordReadsCommand{Directories: []uint64{uint64(s.getContent(path).GetDirectoryID()), 1 << 60}}
	s.MustPropose(s.t.Context(), &pb.Command{Operation: &pb.Command_RecordReads{RecordReads: reads}})
}

// requireUnreadDays takes the days since the last read, by path.
func (s session) requireUnreadDays(expected map[string]int) {
	s.t.Helper()
	actual := map[string]int{}
	for path := range expected {
		day, err := s.GetView().GetLastReadDay(s.getEntry(path))
		require.NoError(s.t, err)
		actual[path] = int(exnode.GetDay(time.Now().UnixNano()) - day)
	}
	require.Equal(s.t, expected, actual)
}

func TestLastReadDayCoversADirectoryItsAncestorsAndItsOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t)
		for _, path := range []string{"/a/file", "/a/b/read", "/a/b/sibling", "/a/b/c/file", "/other/file"} {
			s.mustSaveFile(catalogtest.NewFile(path, 1))
		}
		p := s.startWatch("disk", "attempt", 0, 1)
		seal := p.stage("/run/plt", "header=1", "level/data=2")
		seal.EntryCount++
		p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt", seal)
		time.Sleep(dayLength)
		s.recordRead("/a/b/read")
		s.recordRead("/run/plt/header")
		time.Sleep(dayLength)
		s.requireUnreadDays(map[string]int{
			"/a": 1, "/a/b": 1, "/a/b/sibling": 1, "/run/plt/level/data": 1, "/a/file": 2, "/a/b/c": 2, "/other": 2,
		})
	})
}

func TestMovedAndRestoredEntriesCountAsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSession(t)
		for _, path := range []string{"/moved/deep/file", "/target/file", "/restored/file", "/shrunk/kept", "/shrunk/removed"} {
			s.mustSaveFile(catalogtest.NewFile(path, 1))
		}
		time.Sleep(dayLength)
		require.NoError(t, s.moveTree("/moved", "/target/moved"))
		require.NoError(t, s.removeTree("/restored"))
		require.NoError(t, s.restore("/restored", ""))
		require.NoError(t, s.removeTree("/shrunk/removed"))
		s.mustSetMode("/shrunk/kept", 0o600, "")
		s.requireUnreadDays(map[string]int{
			"/target": 0, "/target/moved/deep/file": 0, "/restored/file": 0, "/target/file": 1, "/shrunk": 1,
		})

		_, err := s.Store.CompleteActivation(&pb.RepeatRevocationsCommand{AdminName: "admin", AdminSite: "site-01"})
		require.NoError(t, err)
		s.requireUnreadDays(map[string]int{"/shrunk": 0})
		s.AdvanceTime(time.Second)
		time.Sleep(dayLength)
		s.requireUnreadDays(map[string]int{"/shrunk": 1, "/target/file": 1})
	})
}

package changefeed

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type unretirableConsumer struct{ *fixture }

func (unretirableConsumer) RetireCopy(string, exnode.Version) error { return errInjected }

func TestFailedRetirementPostponesOnlyTheSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveFiles("/run/out/first")
		f.pollOnce()
		require.NoError(t, f.removeTree("/run/out"))
		f.saveFiles("/run/out/second", "/run/other")
		for range 5 {
			_, err := f.feed.Poll(t.Context(), unretirableConsumer{f}, MaxPollWait)
			require.NoError(t, err)
		}
		require.Equal(t, []string{"/run/other", "/run/out/first"}, slices.Sorted(maps.Keys(f.copies)))
		f.pollFor(time.Minute)
		require.Equal(t, []string{"/run/other", "/run/out/second"}, slices.Sorted(maps.Keys(f.copies)))
	})
}

func TestDirectoryThatWasReplacedWhileItsParentWasPrivateIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveFiles("/run/a/out/first")
		f.pollOnce()
		require.NoError(t, f.setMode("/run/a", 0o700, false))
		require.NoError(t, f.removeTree("/run/a/out"))
		f.saveFiles("/run/a/out/second")
		f.pollFor(time.Minute)
		require.NoError(t, f.setMode("/run/a", 0o755, true))
		f.pollFor(time.Minute)
		require.Equal(t, []string{"/run/a/out/second"}, slices.Sorted(maps.Keys(f.copies)))
	})
}

func TestRestartDuringTheScanOfAMovedTreeRepeatsNoDelivery(t *testing.T) {
	f := newFixture(t)
	f.saveFiles("/run/a/file")
	f.pollOnce()
	require.NoError(t, f.moveTree("/run/a", "/run/b"))
	onMessage := f.files.OnMessage
	f.files.OnMessage = func(message proto.Message) error {
		if _, isListing := message.(*pb.ListRequest); isListing {
			return errInjected
		}
		return nil
	}
	_, err := f.feed.Poll(t.Context(), f, 0)
	require.ErrorIs(t, err, errInjected)
	f.files.OnMessage = onMessage
	f.restartFeed()
	f.pollOnce()
	require.Equal(t, 1, f.delivered[f.copies["/run/b/file"]])
}

func TestRemovalInAMovedDirectoryIsNamedOnlyIfItWasListable(t *testing.T) {
	for name, test := range map[string]struct {
		modeAtRemoval, modeAfterMove uint32
		expected                     string
	}{
		"public":       {0o755, 0, "/run/a/secret"},
		"private":      {0o700, 0, "/run/a"},
		"opened later": {0o700, 0o755, "/run/a"},
	} {
		f := newFixture(t)
		f.saveFiles("/run/a/secret")
		require.NoError(t, f.setMode("/run/a", test.modeAtRemoval, false))
		f.pollOnce()
		require.NoError(t, f.removeTree("/run/a/secret"))
		require.NoError(t, f.moveTree("/run/a", "/run/b"))
		f.saveFiles("/run/a/other")
		if require.NoError(t, f.setMode("/run/a", 0o755, false)); test.modeAfterMove != 0 {
			require.NoError(t, f.setMode("/run/b", test.modeAfterMove, false))
		}
		response, err := f.feed.requestChanges(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, test.expected, string(response.GetRemovals()[0].GetPath()), name)
	}
}

func TestRestartKeepsEveryVacancyThatHasACopy(t *testing.T) {
	f := newFixture(t)
	f.saveFiles("/run/out/first")
	f.pollOnce()
	require.NoError(t, f.removeTree("/run/out"))
	f.pollOnce()
	for index := range 5000 {
		f.feed.addVacancy(fmt.Sprint("/run/", index), f.feed.revision+1)
	}
	f.restartFeed()
	f.saveFiles("/run/out/second")
	f.pollOnce()
	require.Equal(t, []string{"/run/out/second"}, slices.Sorted(maps.Keys(f.copies)))
	require.Empty(t, f.feed.GetPosition().Vacancies)
}

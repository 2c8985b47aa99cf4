package hints

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

func newHints(leader string) Hints { return Hints{Managers: managerclient.History{Leader: leader}} }

func TestHintsAreKeptPerKeyAndWrittenOnlyIfChanged(t *testing.T) {
	directory := t.TempDir() + "/cache"
	file, loaded := Load(directory, "cluster", "site-1")
	require.NoError(t, file.Save(loaded))
	require.NoDirExists(t, directory)

	require.NoError(t, file.Save(newHints("leader:1")))
	_, loaded = Load(directory, "cluster", "site-1")
	require.Equal(t, newHints("leader:1"), loaded)
	_, loaded = Load(directory, "cluster", "site-2")
	require.Zero(t, loaded)
}

func TestDamagedOrNewerFileHasNoHintsAndIsReplaced(t *testing.T) {
	directory := t.TempDir()
	for _, content := range []string{"", `{"version":1,"managers":{"leader":"old:1"`, `{"version":2,"managers":{"leader":"old:1"}}`} {
		file, _ := Load(directory)
		require.NoError(t, os.WriteFile(file.path, []byte(content), 0o600))
		file, loaded := Load(directory)
		require.Zero(t, loaded)
		require.NoError(t, file.Save(newHints("new:1")))
		_, loaded = Load(directory)
		require.Equal(t, newHints("new:1"), loaded)
	}
}

func TestConcurrentProcessesAlwaysReadAWholeFile(t *testing.T) {
	directory := t.TempDir()
	file, _ := Load(directory)
	require.NoError(t, file.Save(newHints("first:1")))
	var processes sync.WaitGroup
	for processIndex := range 8 {
		processes.Go(func() {
			for round := range 20 {
				file, loaded := Load(directory)
				assert.NotEmpty(t, loaded.Managers.Leader)
				assert.NoError(t, file.Save(newHints(fmt.Sprintf("manager-%d:%d", processIndex, round))))
			}
		})
	}
	processes.Wait()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

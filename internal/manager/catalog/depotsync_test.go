package catalog_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestRegisteredDepotsSurviveACrashWithoutReplay(t *testing.T) {
	disk := vfs.NewCrashableMem()
	catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: disk}).AddSites(3)
	restarted := catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: disk.CrashClone(vfs.CrashCloneCfg{}), ReadOnly: true})
	require.Len(t, restarted.GetView().Depots().List(), 3)
}

package catalog_test

import (
	"path"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

// pyarrow reads each name that does not begin with "." or "_".
func TestKeptVersionHasAHiddenName(t *testing.T) {
	for _, name := range []string{"part.parquet.gzip", "000000_0", strings.Repeat("x", 255), strings.Repeat("é", 127), "x" + strings.Repeat("é", 127)} {
		s := startSession(t)
		s.saveOnlyCopy("/" + name)
		s.mustSaveFile(catalogtest.NewFile("/"+name, 1))
		paths := s.listPaths()
		require.Len(t, paths, 2)
		keptName := path.Base(paths[0])
		require.Regexp(t, `^\..+\.~\d+~$`, keptName)
		require.True(t, utf8.ValidString(keptName), keptName)
		require.LessOrEqual(t, len(keptName), 255)
	}
}

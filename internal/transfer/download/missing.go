package download

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// missingSet maps each missing extent to the reason. An extent is read in
// several ranges, and is named once however many of them fail.
type missingSet map[exnode.MissingExtent]error

func newMissingExtent(path string, extent exnode.Extent) exnode.MissingExtent {
	return exnode.MissingExtent{Path: path, Offset: extent.Offset, Length: extent.Length}
}

// toError returns nil for an empty set.
func (s missingSet) toError() error {
	if len(s) == 0 {
		return nil
	}
	extents := slices.SortedFunc(maps.Keys(s), exnode.MissingExtent.Compare)
	return &exnode.MissingExtentsError{Extents: extents, Cause: s[extents[0]]}
}

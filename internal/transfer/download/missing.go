package download

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

// missingSet names each missing extent once, however many of its ranges fail. Its zero value is empty, and it is safe for concurrent use.
type missingSet struct {
	causes    sync.Map     // an error for each exnode.MissingExtent
	byteCount atomic.Int64 // the total length of those
}

func (s *missingSet) addExtents(cause error, extents ...exnode.MissingExtent) {
	for _, extent := range extents {
		if _, isKnown := s.causes.Swap(extent, cause); !isKnown {
			s.byteCount.Add(extent.Length)
		}
	}
}

// addFailure adds the extent of a fetched range if that is missing, and returns any other error.
func (s *missingSet) addFailure(remotePath string, fetched *fetch.Range) error {
	if errors.Is(fetched.Err, fetch.ErrMissing) {
		s.addExtents(fetched.Err, exnode.MissingExtent{Path: remotePath, Offset: fetched.Extent.Offset, Length: fetched.Extent.Length})
	} else if fetched.Err != nil {
		return fmt.Errorf("%q: %w", remotePath, fetched.Err)
	}
	return nil
}

func (s *missingSet) hasExtent(remotePath string, extent exnode.Extent) bool {
	_, isMissing := s.causes.Load(exnode.MissingExtent{Path: remotePath, Offset: extent.Offset, Length: extent.Length})
	return isMissing
}

// toError returns nil for an empty set.
func (s *missingSet) toError() error {
	if s.byteCount.Load() == 0 {
		return nil
	}
	var extents []exnode.MissingExtent
	for extent := range s.causes.Range {
		extents = append(extents, extent.(exnode.MissingExtent))
	}
	slices.SortFunc(extents, exnode.MissingExtent.Compare)
	cause, _ := s.causes.Load(extents[0])
	return &exnode.MissingExtentsError{Extents: extents, Cause: cause.(error)}
}

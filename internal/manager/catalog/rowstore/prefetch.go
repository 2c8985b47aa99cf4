package rowstore

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// seekLookahead is the number of keys that one seek can show to be absent. It bounds the deleted rows that the seek steps over.
const seekLookahead = 64

// prefetched has the rows that Get need not look up. A nil value means that there is no such row.
type prefetched struct {
	values map[string][]byte
	// completeRanges have no rows but those in values.
	completeRanges []Range
}

// Prefetch reads rows with one iterator, which is several times cheaper than a Get for each if the keys are close together. It sorts rowKeys.
// No row may exist in emptyRanges. From then on, the caller must report each write, as for [NewCachingReader].
func (r *Reader) Prefetch(rowKeys [][]byte, emptyRanges ...Range) error {
	r.prefetched = prefetched{values: make(map[string][]byte, len(rowKeys)), completeRanges: emptyRanges}
	if len(rowKeys) == 0 {
		return nil
	}
	slices.SortFunc(rowKeys, bytes.Compare)
	return r.WithIterator(Range{Start: rowKeys[0], End: append(slices.Clip(rowKeys[len(rowKeys)-1]), 0)}, func(iterator *pebble.Iterator) error {
		var nextKey []byte // up to this key, the only row since the last seek's key is the iterator's, if any
		for index, rowKey := range rowKeys {
			if bytes.Compare(rowKey, nextKey) > 0 {
				nextKey = rowKeys[min(index+seekLookahead, len(rowKeys)-1)]
				if iterator.SeekGEWithLimit(rowKey, append(slices.Clip(nextKey), 0)) == pebble.IterValid {
					nextKey = iterator.Key()
				} else if iterator.Error() != nil {
					return iterator.Error()
				}
			}
			var value []byte
			if iterator.Valid() && bytes.Equal(iterator.Key(), rowKey) {
				stored, err := iterator.ValueAndErr()
				if value = append([]byte{}, stored...); err != nil {
					return err
				}
			}
			r.prefetched.values[string(rowKey)] = value
		}
		return nil
	})
}

func (p *prefetched) recordWrite(rowKey, value []byte) {
	if _, isKnown := p.findValue(rowKey); isKnown {
		p.values[string(rowKey)] = append([]byte{}, value...)
	}
}

func (p *prefetched) recordDeletion(rowKey []byte) {
	if value, _ := p.findValue(rowKey); value != nil {
		p.values[string(rowKey)] = nil
	}
}

func (p *prefetched) findValue(rowKey []byte) (value []byte, isKnown bool) {
	value, isKnown = p.values[string(rowKey)]
	return value, isKnown || slices.ContainsFunc(p.completeRanges, func(keys Range) bool {
		return rowKey[0] == keys.Start[0] && bytes.Compare(keys.Start, rowKey) <= 0 && bytes.Compare(rowKey, keys.End) < 0
	})
}

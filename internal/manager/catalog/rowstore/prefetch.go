package rowstore

import (
	"bytes"
)

// keySet lists every key that may exist in a range of one table.
type keySet struct {
	Range
	suffixes map[string]bool
}

func (s keySet) covers(rowKey []byte) bool {
	return rowKey[0] == s.Start[0] && bytes.Compare(s.Start, rowKey) <= 0 && bytes.Compare(rowKey, s.End) < 0
}

// Prefetch scans a range of one table, so that Get need not visit the database for a key that
// is not there. It gives up after maxRows. From then on, the caller must report each write with RecordWrite.
func (r *Reader) Prefetch(keys Range, maxRows int) error {
	suffixes := map[string]bool{}
	for suffix, err := range ScanRange(r, keys, DecodeKeySuffix) {
		if err != nil || len(suffixes) == maxRows {
			return err
		}
		suffixes[suffix] = true
	}
	r.keySets = append(r.keySets, keySet{keys, suffixes})
	return nil
}

// AssumeEmpty is Prefetch for a range that is known to have no rows.
func (r *Reader) AssumeEmpty(keys Range) {
	r.keySets = append(r.keySets, keySet{keys, map[string]bool{}})
}

// RecordWrite keeps the prefetched ranges complete when a key is written.
func (r *Reader) RecordWrite(rowKey []byte) {
	for _, set := range r.keySets {
		if set.covers(rowKey) {
			set.suffixes[string(rowKey[1:])] = true
		}
	}
}

func (r *Reader) isKnownAbsent(rowKey []byte) bool {
	for _, set := range r.keySets {
		if set.covers(rowKey) {
			return !set.suffixes[string(rowKey[1:])]
		}
	}
	return false
}

package rowstore

import (
	"bytes"
)

// Range is the keys from Start up to but excluding End.
type Range struct {
	Start, End []byte
	descending bool
}

// AllKeys has every key.
var AllKeys = Range{Start: []byte{0}, End: []byte{0xff}}

// WithPrefix returns the range of the keys that start with prefix.
func WithPrefix(prefix []byte) Range {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff { // no table is 0xff
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Range{Start: prefix, End: end}
}

// StartAt excludes the keys below start.
func (r Range) StartAt(start []byte) Range {
	if bytes.Compare(start, r.Start) > 0 {
		r.Start = start
	}
	return r
}

// StartAfter excludes the keys up to and including previous.
func (r Range) StartAfter(previous []byte) Range {
	return r.StartAt(append(bytes.Clone(previous), 0))
}

// EndBefore excludes the keys from end on.
func (r Range) EndBefore(end []byte) Range {
	if bytes.Compare(end, r.End) < 0 {
		r.End = end
	}
	return r
}

// InReverse makes a scan of the range start at its last []byte.
func (r Range) InReverse() Range {
	r.descending = true
	return r
}

func (r Range) isEmpty() bool { return bytes.Compare(r.Start, r.End) >= 0 }

// Package depoterr defines the ways in which an operation on one allocation
// can fail. They keep their identity from a depot's store to its clients.
package depoterr

import "errors"

var (
	// ErrAbsent means that the allocation never existed, was freed or has expired.
	ErrAbsent = errors.New("allocation is absent")
	// ErrIncomplete means that the space is allocated but no bytes are stored.
	ErrIncomplete = errors.New("allocation has no stored bytes")
	// ErrCorrupt means that the bytes are missing, are truncated or do not match their digest.
	ErrCorrupt = errors.New("allocation is corrupt")
	// ErrNoSpace means that the depot's capacity or its disk is exhausted.
	ErrNoSpace = errors.New("depot has no space")
	// ErrConflict means that the allocation exists with another length or digest.
	ErrConflict = errors.New("allocation exists with another length or digest")
	// ErrIO means that the depot failed in a way that says nothing about the allocation.
	ErrIO = errors.New("depot had an I/O error")
)

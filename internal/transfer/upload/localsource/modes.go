package localsource

import (
	"io/fs"
	"sync"
)

// DirectoryModes knows whom the directories of a tree keep out. The zero value is empty. It is safe for concurrent use.
type DirectoryModes struct {
	closedBits sync.Map // by relative path, where they are not zero
}

// SetDirectory records the mode of the directory at relativePath.
func (m *DirectoryModes) SetDirectory(relativePath string, mode fs.FileMode) {
	if bits := (^mode & 0o011) * 0o7; bits != 0 {
		m.closedBits.Store(relativePath, bits)
	} else {
		m.closedBits.Delete(relativePath)
	}
}

// GetClosedBits has 0o070 if the group may not search some directory above relativePath, and 0o007 if others may not.
func (m *DirectoryModes) GetClosedBits(relativePath string) (bits fs.FileMode) {
	for relativePath != "" {
		relativePath = GetParent(relativePath)
		if closed, isFound := m.closedBits.Load(relativePath); isFound {
			bits |= closed.(fs.FileMode) //nolint:forcetypeassert // the map has no other values
		}
	}
	return bits
}

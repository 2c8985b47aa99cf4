package localsource

// IsOnSharedFilesystem reports whether a process on another host may write the entry.
func (e *Entry) IsOnSharedFilesystem() bool { return e.getFilesystem().isShared }

// IsModifiedSinceCreation reports false if the filesystem keeps no creation times. For an empty directory, it means that it has had entries.
func (e *Entry) IsModifiedSinceCreation() bool {
	birthTime := readBirthTime(e.Path)
	return birthTime > 0 && e.version.ModificationTime > birthTime
}

// DirectoryIdentity tells a directory from a later one at its path, which may reuse the inode number.
type DirectoryIdentity struct {
	inode     uint64
	birthTime int64 // zero if the filesystem keeps none
}

// ReadDirectoryIdentity takes the entry of a directory.
func (e *Entry) ReadDirectoryIdentity() DirectoryIdentity {
	return DirectoryIdentity{e.version.Inode, readBirthTime(e.Path)}
}

// IsUnique reports whether no later directory can have the identity.
func (i DirectoryIdentity) IsUnique() bool { return i.birthTime > 0 }

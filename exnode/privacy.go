package exnode

// IsPrivate reports whether the mode keeps other users from reading a file, or from listing or searching a directory.
func (a Attributes) IsPrivate() bool {
	return a.Type == TypeFile && a.Mode&0o004 == 0 || a.Type == TypeDirectory && a.Mode&0o005 != 0o005
}

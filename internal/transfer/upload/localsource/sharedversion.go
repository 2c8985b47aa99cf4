package localsource

import "fmt"

// EncodeSharedVersion identifies this version of the file on every host that mounts its filesystem. Device numbers
// differ among hosts, and so may the inode numbers of a filesystem whose times are not trusted.
func (e *Entry) EncodeSharedVersion() []byte {
	version := e.version
	if version.Device = 0; !e.getFilesystem().hasChangeTime {
		version.Inode = 0
	}
	return fmt.Appendf(nil, "%x", version)
}

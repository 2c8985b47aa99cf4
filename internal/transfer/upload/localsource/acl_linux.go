package localsource

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

// The extended attribute of a POSIX access control list has a header, and then a tag, permissions and an ID for each entry.
const (
	aclAttributeName               = "system.posix_acl_access"
	aclHeaderSize, aclEntrySize    = 4, 8
	aclNamedUser, aclOwningGroup   = 0x02, 0x04
	aclNamedGroup, maxACLByteCount = 0x08, 64 << 10
)

// limitModeByACL returns a mode that grants no user more than the access control list of path does. With such a list, the
// group bits of mode are its mask, and a user or group that it names may have less than the others.
func limitModeByACL(path string, mode fs.FileMode) fs.FileMode {
	if mode&0o077 == 0 || !mode.IsRegular() && !mode.IsDir() {
		return mode
	}
	acl := make([]byte, aclHeaderSize+16*aclEntrySize)
	byteCount, err := unix.Getxattr(path, aclAttributeName, acl)
	if errors.Is(err, unix.ERANGE) {
		acl = make([]byte, maxACLByteCount)
		byteCount, err = unix.Getxattr(path, aclAttributeName, acl)
	}
	if err != nil || byteCount < aclHeaderSize {
		return mode
	}
	mask := mode >> 3 & 0o7
	for entry := range slices.Chunk(acl[aclHeaderSize:byteCount-(byteCount-aclHeaderSize)%aclEntrySize], aclEntrySize) {
		denied := ^(fs.FileMode(binary.LittleEndian.Uint16(entry[2:])) & mask) & 0o7
		switch binary.LittleEndian.Uint16(entry) {
		case aclNamedUser:
			mode &^= denied<<3 | denied
		case aclOwningGroup:
			mode &^= denied << 3
		case aclNamedGroup:
			mode &^= denied
		}
	}
	return mode
}

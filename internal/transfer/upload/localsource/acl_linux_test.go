package localsource

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestModeGrantsNoMoreThanTheACL(t *testing.T) {
	const owner, mask, others = 0x01, 0x10, 0x20
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	for expected, entries := range map[fs.FileMode][]entry{
		0o600: {{owner, 6, 0}, {aclNamedUser, 6, 0}, {aclOwningGroup, 0, 0}, {mask, 6, 0}, {others, 0, 0}},
		0o644: {{owner, 6, 0}, {aclNamedUser, 6, 0}, {aclOwningGroup, 4, 0}, {mask, 6, 0}, {others, 4, 0}},
		0o400: {{owner, 4, 0}, {aclNamedUser, 0, 0}, {aclOwningGroup, 4, 0}, {mask, 4, 0}, {others, 4, 0}},
		0o640: {{owner, 6, 0}, {aclOwningGroup, 4, 0}, {aclNamedGroup, 0, 0}, {mask, 4, 0}, {others, 4, 0}},
	} {
		path := t.TempDir() + "/file"
		createFiles(t, path)
		acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
		require.NoError(t, err)
		if err = unix.Setxattr(path, aclAttributeName, acl, 0); errors.Is(err, unix.ENOTSUP) {
			t.Skip("the temporary directory has no access control lists")
		}
		require.NoError(t, err)
		require.Equal(t, expected, openRoot(t, path).Mode())
	}
}

func TestReadsOfASourceMayBlock(t *testing.T) {
	path := t.TempDir() + "/file"
	createFiles(t, path)
	file, err := openRoot(t, path).openFile()
	require.NoError(t, err)
	defer file.Close()
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.Zero(t, flags&unix.O_NONBLOCK, "a read of an offline file would fail with EAGAIN")
}

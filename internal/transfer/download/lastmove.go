package download

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/suvela/depotfs/exnode"
)

// lastMoveFile stores the revision of a move before a subscription follows it. One that is killed
// may get the move again, when its source has the name of a newer entry, so it must not rename twice.
type lastMoveFile struct {
	file                      *os.File
	revisionAtStart, revision exnode.Version
}

func openLastMoveFile(localPath string) (*lastMoveFile, error) {
	file, err := os.OpenFile(localPath, os.O_RDWR|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return nil, err
	}
	var stored [8]byte
	if _, err := file.ReadAt(stored[:], 0); errors.Is(err, io.EOF) {
		_, _ = file.WriteAt(stored[:], 0) // it only takes the space before the disk is full
	} else if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &lastMoveFile{file: file, revisionAtStart: exnode.Version(binary.BigEndian.Uint64(stored[:]))}, nil
}

// beginMove reports whether no earlier process has begun the move at revision, and no later one will.
func (m *lastMoveFile) beginMove(revision exnode.Version) bool {
	if revision > max(m.revisionAtStart, m.revision) {
		if _, err := m.file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(revision)), 0); err != nil {
			return false
		}
		m.revision = revision
	}
	return revision > m.revisionAtStart
}

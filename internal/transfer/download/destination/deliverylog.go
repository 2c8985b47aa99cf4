package destination

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxDeliveryLogBytes is the size at which new records overwrite old ones.
const maxDeliveryLogBytes = 64 << 20

// DeliveryLog tells the entries that downloads have written from those that the user has made or changed. It is read only
// when a directory is replaced. A missing record only keeps an entry, so the log is never synced, and its errors are ignored.
type DeliveryLog struct {
	file      *os.File // nil if it could not be opened
	endOffset atomic.Int64
}

// deliveryRecord is a digest of the state of a file, or of a name in the root directory.
type deliveryRecord [8]byte

func newFileRecord(stat unix.Stat_t) deliveryRecord {
	return newNameRecord(fmt.Sprintf("%d/%d.%d", stat.Size, stat.Mtim.Sec, stat.Mtim.Nsec))
}

func newNameRecord(name string) deliveryRecord {
	digest := sha256.Sum256([]byte(name))
	return deliveryRecord(digest[:])
}

// OpenDeliveryLog continues the log at localPath. An empty localPath selects a nameless temporary file.
func OpenDeliveryLog(localPath string) *DeliveryLog {
	log := &DeliveryLog{}
	if localPath == "" {
		log.file, _ = createNamelessFile()
	} else {
		log.file, _ = os.OpenFile(localPath, os.O_RDWR|os.O_CREATE, 0o600)
	}
	size, _ := log.file.Seek(0, io.SeekEnd)
	log.endOffset.Store(size - size%int64(len(deliveryRecord{})))
	return log
}

// Close releases the file.
func (l *DeliveryLog) Close() { _ = l.file.Close() }

func (l *DeliveryLog) addRecord(record deliveryRecord) {
	length := int64(len(record))
	_, _ = l.file.WriteAt(record[:], (l.endOffset.Add(length)-length)%maxDeliveryLogBytes)
}

// markRecorded sets the value of each key of isRecorded that the log has.
func (l *DeliveryLog) markRecorded(isRecorded map[deliveryRecord]bool) {
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, maxDeliveryLogBytes), hashBufferSize)
	for record := new(deliveryRecord); len(isRecorded) > 0; {
		if _, err := io.ReadFull(reader, record[:]); err != nil {
			return
		}
		if _, isKey := isRecorded[*record]; isKey {
			isRecorded[*record] = true
		}
	}
}

// recordFile logs the present state of a file or symlink, if the tree has a log.
func (t *Tree) recordFile(target entry) {
	if t.options.DeliveryLog != nil {
		if stat, err := target.stat(); err == nil && !hasType(stat, unix.S_IFDIR) {
			t.options.DeliveryLog.addRecord(newFileRecord(stat))
		}
	}
}

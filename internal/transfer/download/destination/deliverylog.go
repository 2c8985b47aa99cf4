package destination

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// maxDeliveryLogBytes is the size at which new records overwrite old ones.
const maxDeliveryLogBytes = 64 << 20

// DeliveryLog tells the entries that downloads have written from those that the user has made or changed. It is read only
// when an entry is replaced. A missing record of a file only keeps that file, so those are never synced.
type DeliveryLog struct {
	file      *os.File // nil if it could not be opened
	endOffset atomic.Int64
	rootNames *rootNames

	mutex     sync.Mutex              // guards the fields below
	index     map[deliveryRecord]bool // the records of file; nil until the first lookup
	unwritten map[deliveryRecord]bool // the records that file has refused
	// startTime is zero if the log or labels have the records of earlier processes. Otherwise a file with an earlier ctime may be an earlier download's.
	startTime time.Time
	// isDirectoryChanged has, by inode, whether an existing directory had changed since startTime when a download first used it.
	isDirectoryChanged map[uint64]bool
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

// OpenDeliveryLog continues the log at localPath, and its names at localPath+"-names". An empty localPath selects a nameless temporary file.
func OpenDeliveryLog(localPath string) *DeliveryLog {
	log := &DeliveryLog{unwritten: map[deliveryRecord]bool{}, isDirectoryChanged: map[uint64]bool{}}
	if localPath == "" {
		log.file, _ = createNamelessFile()
		log.rootNames = openRootNames("")
		var now unix.Timeval // from the kernel's clock, as ctime is
		_ = unix.Gettimeofday(&now)
		log.startTime = time.Unix(now.Unix())
	} else {
		log.file, _ = os.OpenFile(localPath, os.O_RDWR|os.O_CREATE, 0o600)
		log.rootNames = openRootNames(localPath + "-names")
	}
	size, _ := log.file.Seek(0, io.SeekEnd)
	log.endOffset.Store(size - size%int64(len(deliveryRecord{})))
	return log
}

// Close releases the files.
func (l *DeliveryLog) Close() { _, _ = l.file.Close(), l.rootNames.file.Close() }

// addRecords makes one write, which may end a little beyond maxDeliveryLogBytes.
func (l *DeliveryLog) addRecords(records ...deliveryRecord) {
	var data []byte
	for _, record := range records {
		data = append(data, record[:]...)
	}
	length := int64(len(data))
	_, err := l.file.WriteAt(data, (l.endOffset.Add(length)-length)%maxDeliveryLogBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		switch {
		case err != nil:
			l.unwritten[record] = true
		case len(l.index)*len(record) > 2*maxDeliveryLogBytes:
			l.index = nil // the file has lost at least half of these records
		case l.index != nil:
			l.index[record] = true
		}
	}
}

func (l *DeliveryLog) hasRecord(record deliveryRecord) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.index == nil {
		l.index = readRecords(io.NewSectionReader(l.file, 0, 2*maxDeliveryLogBytes))
	}
	return l.index[record] || l.unwritten[record]
}

func readRecords(input io.Reader) map[deliveryRecord]bool {
	records, reader := map[deliveryRecord]bool{}, bufio.NewReaderSize(input, hashBufferSize)
	for record := new(deliveryRecord); ; records[*record] = true {
		if _, err := io.ReadFull(reader, record[:]); err != nil {
			return records
		}
	}
}

// HasUserFile reports whether name is a file or symlink whose size, modification time or content no download has given it.
func (t *Tree) HasUserFile(name string) bool {
	stat, err := t.statEntry(name)
	if err != nil || hasType(stat, unix.S_IFDIR) {
		return false
	}
	return (!t.options.DeliveryLog.hasRecord(newFileRecord(stat)) || t.hasOtherContent(name, stat)) && !t.hasValidLabel(name, stat)
}

// HasEditedFile is HasUserFile, except for a file that has not changed since before the log began. A download may replace that.
func (t *Tree) HasEditedFile(name string) bool {
	log := t.options.DeliveryLog
	log.mutex.Lock()
	startTime := log.startTime
	log.mutex.Unlock()
	stat, err := t.statEntry(name)
	return err == nil && (!time.Unix(stat.Ctim.Unix()).Before(startTime) || t.wasReplaced(path.Dir(name))) && t.HasUserFile(name)
}

// wasReplaced reports whether a directory, or one above it, may have got its name since the log began.
func (t *Tree) wasReplaced(name string) bool {
	return name != RootName && (t.wasChangedSinceStart(name) || t.wasReplaced(path.Dir(name)))
}

// wasChangedSinceStart must precede the first write in an existing directory. The move of a directory changes only its own ctime.
func (t *Tree) wasChangedSinceStart(directoryName string) bool {
	log := t.options.DeliveryLog
	if log == nil {
		return false
	}
	stat, err := t.statEntry(directoryName)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil || log.startTime.IsZero() {
		return true
	}
	if _, isKnown := log.isDirectoryChanged[stat.Ino]; !isKnown {
		log.isDirectoryChanged[stat.Ino] = !time.Unix(stat.Ctim.Unix()).Before(log.startTime)
	}
	return log.isDirectoryChanged[stat.Ino]
}

// adjustLogStart takes a file that was just written. It allows for a file system whose times are coarse, or come from a slow clock.
func (t *Tree) adjustLogStart(written entry) {
	log := t.options.DeliveryLog
	if log == nil {
		return
	}
	stat, err := written.stat()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if changeTime := time.Unix(stat.Ctim.Unix()); err == nil && changeTime.Before(log.startTime) {
		log.startTime = changeTime
	}
}

// recordFile logs the present state of a file or symlink, if the tree has a log.
func (t *Tree) recordFile(target entry) {
	if t.options.DeliveryLog != nil {
		if stat, err := target.stat(); err == nil && !hasType(stat, unix.S_IFDIR) {
			t.options.DeliveryLog.addRecords(newFileRecord(stat))
		}
	}
}

// HasOtherDelivery reports whether a download has left name with another size or modification time than that of file.
// With comparesMode, another mode counts too, also for a directory.
func (t *Tree) HasOtherDelivery(name string, file exnode.File, comparesMode bool) bool {
	stat, err := t.statEntry(name)
	hasOtherMode := comparesMode && file.Type != exnode.TypeSymlink && getPermissions(stat) != file.Mode.Perm()
	if err != nil || hasType(stat, unix.S_IFDIR) {
		return err == nil && (hasOtherMode || file.Type != exnode.TypeDirectory)
	}
	hasOtherState := file.Type == exnode.TypeFile && stat.Size != file.Size || !getModTime(stat).Equal(file.ModTime)
	return (hasOtherMode || hasOtherState) && !t.HasUserFile(name)
}

package changefeed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/exnode"
)

// minCompactedLineCount is the length from which a log is rewritten, once most of it is outdated.
const minCompactedLineCount = 4096

// Digest identifies the names and contents in a unit, wherever that is. It is zero for no unit.
type Digest uint64

// AddEntry adds an entry of the unit at unitPath. The order of the calls does not matter.
func (d *Digest) AddEntry(unitPath string, file exnode.File) {
	name := strings.TrimPrefix(file.Path, unitPath)
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%d/%d", name, file.LinkTarget, file.Content, file.Size))
	*d += Digest(binary.BigEndian.Uint64(sum[:]))
}

// Record describes what a consumer has been given at one path: a unit, or with a zero Digest a directory above units.
type Record struct {
	LinkRevision exnode.Version
	Digest       Digest
}

// RecordLog describes the changes from which the records are rebuilt (docs/formats.md).
type RecordLog struct {
	// Generation rises whenever the log starts anew.
	Generation uint64 `json:"generation"`
	Size       int64  `json:"size"`
	// Tail has the last bytes of the log: all of them for [New], and afterwards those that [Feed.ConfirmStored] has not covered.
	Tail []byte `json:"-"`
}

type recordNode struct {
	Record
	children map[string]*recordNode
}

func (n *recordNode) visitTree(nodePath string, visit func(string, *recordNode)) {
	visit(nodePath, n)
	for name, child := range n.children {
		child.visitTree(path.Join(nodePath, name), visit)
	}
}

// recordTree has the records by path, so that a rename moves a single node. It keeps those of removed
// units, which a restore may bring back, and so takes about 100 bytes of memory for each path that was delivered.
type recordTree struct {
	root recordNode
	log  RecordLog
	// lineCount is the length of the log, which is compacted at nextCheckLineCount if that halves it.
	lineCount, nextCheckLineCount int
	discardsLog                   bool
}

// findNode returns nil for an absent node, unless isCreated.
func (t *recordTree) findNode(nodePath string, isCreated bool) *recordNode {
	node := &t.root
	for name := range strings.FieldsFuncSeq(nodePath, func(character rune) bool { return character == '/' }) {
		if node.children[name] == nil {
			if !isCreated {
				return nil
			} else if node.children == nil {
				node.children = map[string]*recordNode{}
			}
			node.children[strings.Clone(name)] = &recordNode{}
		}
		node = node.children[name]
	}
	return node
}

func (t *recordTree) getRecord(nodePath string) Record {
	if node := t.findNode(nodePath, false); node != nil {
		return node.Record
	}
	return Record{}
}

// setRecord drops the records below a unit.
func (t *recordTree) setRecord(nodePath string, record Record) {
	if node := t.findNode(nodePath, true); node.Record != record {
		if node.Record = record; record.Digest != 0 {
			node.children = nil
		}
		t.logRecord(nodePath, record)
		t.compactIfDue()
	}
}

func (t *recordTree) detachNode(nodePath string) (detached recordNode) {
	if node := t.findNode(nodePath, false); node != nil {
		detached, *node = *node, recordNode{}
		delete(t.findNode(path.Dir(nodePath), false).children, path.Base(nodePath))
	}
	return detached
}

func (t *recordTree) deleteTree(nodePath string) {
	if t.findNode(nodePath, false) != nil {
		t.detachNode(nodePath)
		t.logLine("- %s", Path(nodePath).escape())
	}
}

func (t *recordTree) moveTree(source, destination string) {
	moved := t.detachNode(source)
	*t.findNode(destination, true) = moved
	t.logLine("> %s %s", Path(source).escape(), Path(destination).escape())
	t.compactIfDue()
}

func (t *recordTree) logRecord(nodePath string, record Record) {
	t.logLine("+ %s %x %x", Path(nodePath).escape(), uint64(record.LinkRevision), uint64(record.Digest))
}

func (t *recordTree) logLine(format string, values ...any) {
	if t.lineCount++; !t.discardsLog {
		formerLength := len(t.log.Tail)
		t.log.Tail = fmt.Appendf(t.log.Tail, format+"\n", values...)
		t.log.Size += int64(len(t.log.Tail) - formerLength)
	}
}

func (t *recordTree) compactIfDue() {
	if t.lineCount < max(minCompactedLineCount, t.nextCheckLineCount) {
		return
	}
	nodeCount := 0
	t.root.visitTree("/", func(string, *recordNode) { nodeCount++ })
	if t.lineCount > 2*nodeCount {
		t.log, t.lineCount = RecordLog{Generation: t.log.Generation + 1}, 0
		t.root.visitTree("/", func(nodePath string, node *recordNode) { t.logRecord(nodePath, node.Record) })
	}
	t.nextCheckLineCount = t.lineCount + nodeCount
}

// loadRecords returns an empty tree and false if log is incomplete or damaged.
func loadRecords(log RecordLog) (_ *recordTree, isValid bool) {
	t := &recordTree{discardsLog: true, nextCheckLineCount: len(log.Tail) + 1}
	isValid = int64(len(log.Tail)) == log.Size
	for line := range strings.Lines(string(log.Tail)) {
		isValid = isValid && t.applyLine(strings.Fields(line))
	}
	if !isValid {
		return &recordTree{log: RecordLog{Generation: log.Generation + 1}}, false
	}
	t.log, t.discardsLog, t.nextCheckLineCount = log, false, 0
	t.log.Tail = slices.Clip(log.Tail)
	return t, true
}

func (t *recordTree) applyLine(fields []string) (isValid bool) {
	var source, destination Path
	switch {
	case len(fields) < 2 || source.UnmarshalText([]byte(fields[1])) != nil || exnode.ValidatePath(string(source)) != nil:
		return false
	case fields[0] == "-" && len(fields) == 2:
		t.deleteTree(string(source))
	case fields[0] == ">" && len(fields) == 3 && destination.UnmarshalText([]byte(fields[2])) == nil:
		t.moveTree(string(source), string(destination))
	case fields[0] == "+" && len(fields) == 4:
		revision, revisionErr := strconv.ParseUint(fields[2], 16, 64)
		digest, digestErr := strconv.ParseUint(fields[3], 16, 64)
		t.setRecord(string(source), Record{exnode.Version(revision), Digest(digest)})
		return revisionErr == nil && digestErr == nil
	default:
		return false
	}
	return true
}

// ConfirmStored takes the log of a position that has been stored, so that later positions need not repeat its tail.
func (f *Feed) ConfirmStored(stored RecordLog) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if log := &f.records.log; log.Generation == stored.Generation {
		log.Tail = slices.Clone(log.Tail[max(0, int64(len(log.Tail))-(log.Size-stored.Size)):])
	}
}

// DiscardRecordLog is for a feed whose position is never stored.
func (f *Feed) DiscardRecordLog() { f.records.discardsLog = true }

package upload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeUpload is the state of one Put.
type treeUpload struct {
	*operation
	tree    *localsource.Tree
	saved   map[entryKey]savedEntry // what the destination already has
	resumed map[string]resumedFile  // by relative path

	totals      Progress
	unsentBytes int64
}

// Put saves a local file or tree. It sends only what the destination lacks, and continues an
// interrupted Put of the same source. The Result is meaningful with an error too.
func (e *Engine) Put(ctx context.Context, localPath string, destination Destination, options Options) (Result, error) {
	tree, err := localsource.OpenTree(localPath)
	if err != nil {
		return Result{}, err
	}
	root, exists, err := e.resolveRoot(ctx, destination, filepath.Base(localPath), tree.Root.IsDir(), options)
	if err != nil {
		return Result{}, err
	}
	upload := session.Options{Root: root, Source: identifySource(localPath)}
	u := &treeUpload{tree: tree}
	if !exists {
		u.measureTree(ctx)
		upload.ExpectedBytes = u.unsentBytes
	}
	return e.runOperation(ctx, upload, options, func(o *operation) error {
		u.operation = o
		return u.saveTree(exists)
	})
}

// identifySource returns the value by which a repeated Put finds its interrupted upload. It need
// not be exact: every resumed extent is compared with the local data.
func identifySource(localPath string) []byte {
	hostname, _ := os.Hostname()
	absolutePath, _ := filepath.Abs(localPath)
	sum := sha256.Sum256([]byte(hostname + "\x00" + absolutePath))
	return sum[:]
}

// measureTree sets totals and unsentBytes.
func (u *treeUpload) measureTree(ctx context.Context) {
	u.totals, u.unsentBytes = Progress{}, 0
	for entry, err := range u.tree.Entries() {
		if ctx.Err() != nil {
			return
		}
		if err == nil && entry.Mode().IsRegular() {
			u.totals.TotalFiles++
			u.totals.TotalBytes += entry.Size()
			u.unsentBytes += sumLengths(u.findUnsentRanges(entry))
		}
	}
}

func (u *treeUpload) saveTree(destinationExists bool) (err error) {
	if destinationExists {
		if u.saved, err = u.findSavedEntries(u.prepareComparison); err != nil {
			return err
		}
	}
	if u.resumed, err = u.resumePendingFiles(); err != nil {
		return err
	}
	if destinationExists || len(u.resumed) > 0 {
		u.measureTree(u.ctx)
	}
	u.addProgress(u.totals)
	if err := u.session.Reserve(u.ctx, u.unsentBytes); err != nil {
		return err
	}
	for entry, err := range u.tree.Entries() {
		if err == nil {
			err = u.saveEntry(entry)
		}
		if err != nil {
			u.recordError(err)
		}
		if err := u.session.Err(); err != nil {
			return err
		}
	}
	return nil
}

// findUnsentRanges returns the parts of a regular file that the cluster does not have.
func (u *treeUpload) findUnsentRanges(entry *localsource.Entry) []byteRange {
	if _, isSaved := u.saved[newEntryKey(entry)]; isSaved {
		return nil
	}
	if file, isResumed := u.resumed[entry.RelativePath]; isResumed {
		return file.missing
	}
	return []byteRange{{0, entry.Size()}}
}

func (u *treeUpload) saveEntry(entry *localsource.Entry) error {
	if file, isResumed := u.resumed[entry.RelativePath]; isResumed {
		entry = file.entry // no other version may supply the rest
	}
	attributes, err := readAttributes(entry)
	if err != nil {
		return err
	}
	source := sourceFile{path: path.Join(u.root, entry.RelativePath), attributes: attributes}
	switch attributes.Type {
	case "":
		u.sendNotice(fmt.Sprintf("skipped %s: not a regular file, directory or symbolic link", entry.Path))
		return nil
	case exnode.TypeFile:
		unsent := u.findUnsentRanges(entry)
		source.size, source.data, source.checkSource = entry.Size(), entry, entry.CheckUnchanged
		source.extents = listLocalExtents(entry, unsent, u.options.chooseExtentSize(entry.Size(), u.session.GetDepotFreeBytes()))
		u.addBytes(entry.Size() - sumLengths(unsent))
	}
	if saved, isSaved := u.saved[newEntryKey(entry)]; isSaved {
		u.keepSavedEntry(source, saved)
	} else {
		u.saveFile(source)
	}
	return nil
}

// readAttributes returns attributes with no Type for an entry that cannot be saved, such as a socket.
func readAttributes(entry *localsource.Entry) (attributes exnode.Attributes, err error) {
	attributes = exnode.Attributes{Mode: entry.Mode().Perm(), ModTime: entry.ModTime()}
	switch entry.Mode().Type() {
	case 0:
		attributes.Type, attributes.SourceFingerprint = exnode.TypeFile, entry.Fingerprint()
	case fs.ModeDir:
		attributes.Type = exnode.TypeDirectory
	case fs.ModeSymlink:
		attributes.Type = exnode.TypeSymlink
		attributes.LinkTarget, err = os.Readlink(entry.Path)
	}
	return attributes, err
}

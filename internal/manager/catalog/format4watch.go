package catalog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Up to format 4, a watch guessed which files form an output, and which other watches shared its root.
// This file has what the marks and the log entries of such a watch still need.

// checkNotFromFormat4Watch rejects a whole command, which ends its client. After the rejection
// of single updates, that would go on saving into directories that have no mark.
func (s *state) checkNotFromFormat4Watch(updates []*pb.FileUpdate) error {
	if !s.predatesFormat(5) && slices.ContainsFunc(updates, func(update *pb.FileUpdate) bool {
		expectation := update.GetDeclaration().GetExpectation()
		return expectation == pb.Expectation_EXPECTATION_FORMAT4_OPEN || expectation == pb.Expectation_EXPECTATION_SHARED ||
			len(update.GetDeclaration().GetOtherUploadIds()) > 0 || len(update.GetRenamedFrom()) > 0
	}) {
		return reject(connect.CodeFailedPrecondition, "this client guesses the outputs of a run; upgrade depotfs, and name them with --output")
	}
	return nil
}

// keptPathPattern matches a path at or below a name that findKeptTarget or findVersionTarget has chosen.
var keptPathPattern = regexp.MustCompile(`/\.[^/]+\.~[^/]+~(/|$)`)

// closeFormat4Watches treats each such watch of the run's root as a killed attempt. Its unfinished outputs are at their final paths.
func (c *runCloser) closeFormat4Watches() error {
	run := c.succeeded
	return c.visitRootMarks(run.root.Path, func(root Entry, id markID, record *pb.MarkRecord) error {
		if c.isIndexed(id.upload) || record.GetIsClosed() || !record.GetIsDeclared() || !c.mayClose(run.upload, root, record) {
			return nil
		}
		upload, isOpen, err := c.GetUpload(id.upload)
		if isOpen && err == nil {
			err = c.abortUpload(upload)
		}
		if err != nil {
			return err
		}
		return c.dropMarks(id)
	})
}

// keepFormat4Outputs precedes the dropping of a mark with missing names. It renames the outputs that those leave incomplete.
func (c *runCloser) keepFormat4Outputs(id markID) error {
	_, path, err := c.getDirectoryPath(id.directory) // an earlier call may have renamed an ancestor
	relativePath := strings.TrimPrefix(path, c.succeeded.root.Path)
	if err != nil || keptPathPattern.MatchString(relativePath) {
		return err
	}
	// The output was the outermost name with a digit. One into which a later upload has saved is a directory of outputs.
	entry := c.succeeded.root
	for name := range strings.FieldsFuncSeq(relativePath, func(character rune) bool { return character == '/' }) {
		if entry, err = c.access.RequireEntry(joinPath(entry.Path, name)); err != nil {
			return err
		}
		directory, err := c.getDirectory(entry.Directory)
		if err != nil {
			return err
		} else if strings.ContainsAny(name, "0123456789") && !slices.ContainsFunc(directory.directMarks, c.isIndexed) {
			return c.renameIncompleteEntry(entry)
		}
	}
	for name, err := range c.scanMissingNamesWithPrefix(id, undeclaredRest) {
		var file Entry
		if fileName, isFile := strings.CutSuffix(string(name[len(undeclaredRest):]), "/"); isFile && err == nil {
			file, _, err = c.getChild(entry, fileName, false)
		}
		if file.IsFile() && err == nil {
			if err = c.checkStep(); err == nil {
				err = c.renameIncompleteEntry(file)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *runCloser) renameIncompleteEntry(entry Entry) error {
	kept, err := c.findKeptTarget(entry.Path, incompleteLabel)
	if err := cmp.Or(err, c.access.Check(RightUnlink, entry), c.checkPathLengths(entry, kept.path)); err != nil {
		return err
	}
	c.stepEntryCount++
	c.recordIncomplete(kept.path)
	return cmp.Or(c.recordRemoval(entry, kept.path), c.attachEntry(entry, kept))
}

// closeSharedDirectories closes what the completed uploads of a root have left open for the others, once none has that root open.
func (t *transaction) closeSharedDirectories(path string) error {
	if t.predatesFormat(4) {
		return nil
	}
	var completed []UploadID
	isOpen := false
	err := t.visitRootMarks(path, func(_ Entry, id markID, record *pb.MarkRecord) error {
		if isOpen = isOpen || !record.GetIsClosed() && len(record.GetFileName()) == 0; record.GetIsShared() {
			completed = append(completed, id.upload)
		}
		return nil
	})
	for _, id := range completed {
		if err == nil && !isOpen {
			err = t.closeAllDirectories(id)
		}
	}
	return err
}

// closeCompletedUpload closes all directories of an upload, or only its root if that is shared. It then returns the root's mark.
func (t *transaction) closeCompletedUpload(upload Upload) (shared *pb.MarkRecord, _ error) {
	if t.predatesFormat(4) {
		return nil, t.closeAllDirectories(upload.ID)
	}
	root, _, err := t.GetEntry(upload.Root)
	if err == nil && root.IsDirectory() {
		var record *pb.MarkRecord
		if record, err = t.editMark(markID{upload.ID, root.Directory}); record.GetIsShared() {
			record.IsClosed = true
			return record, err
		}
	}
	return nil, cmp.Or(err, t.closeAllDirectories(upload.ID))
}

package outputs

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Up to format 4, a watch guessed which files form an output, and which other watches shared its root.
// This file has what the marks and the log entries of such a watch still need.

// keptPathPattern matches a path at or below a name that FindKeptTarget or FindVersionTarget has chosen.
var keptPathPattern = regexp.MustCompile(`/\.[^/]+\.~[^/]+~(/|$)`)

// closeFormat4Watches treats each such watch of the run's root as a killed attempt. Its unfinished outputs are at their final paths.
func (c *runCloser) closeFormat4Watches() error {
	run := c.succeeded
	return c.VisitRootMarks(run.root.Path, func(root namespace.Entry, id pending.MarkID, record *pb.MarkRecord) error {
		if c.IsIndexed(id.Upload) || record.GetIsClosed() || !c.MayClose(run.upload, root, record) {
			return nil
		} else if err := c.keepOutdatedFormat4Outputs(id.Upload); err != nil || !record.GetIsDeclared() {
			return err
		}
		upload, isOpen, err := c.GetUpload(id.Upload)
		if isOpen && err == nil {
			err = c.AbortUpload(upload)
		}
		if err != nil {
			return err
		}
		return c.dropMarks(id)
	})
}

// keepOutdatedFormat4Outputs renames what such a watch has saved of each output that is still staged, whose source has therefore changed since.
// On a local disk, that watch saved a half-written file without marking it.
func (c *runCloser) keepOutdatedFormat4Outputs(watch core.UploadID) error {
	if c.PredatesFormat(6) {
		return nil
	}
	run := c.succeeded
	for directory, err := range c.ScanStagingDirectories(run.upload.GetStagingScope(), "", nil) {
		if err != nil {
			return err
		} else if directory.Path == "" || !exnode.IsWithin(directory.Path, run.root.Path) {
			continue
		}
		for staged, err := range c.ScanChildren(directory.Entry, "") {
			saved, found, savedErr := c.GetChild(*directory.Above, staged.Name, staged.IsDirectory())
			if err := cmp.Or(err, savedErr); err != nil {
				return err
			} else if !found || saved.Output.GetIsPublished() {
				continue
			}
			version, err := c.GetTreeVersion(saved)
			if err == nil && uint64(version) > uint64(watch) {
				if err = c.CheckStep(); err == nil {
					err = c.renameIncompleteEntry(saved)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// keepFormat4Outputs precedes the dropping of a mark with missing names. It renames the outputs that those leave incomplete.
func (c *runCloser) keepFormat4Outputs(id pending.MarkID) error {
	_, path, err := c.GetDirectoryPath(id.Directory) // an earlier call may have renamed an ancestor
	relativePath := strings.TrimPrefix(path, c.succeeded.root.Path)
	if err != nil || keptPathPattern.MatchString(relativePath) {
		return err
	}
	// The output was the outermost name with a digit. One into which a later upload has saved is a directory of outputs.
	entry := c.succeeded.root
	for name := range strings.FieldsFuncSeq(relativePath, func(character rune) bool { return character == '/' }) {
		if entry, err = c.Access.RequireEntry(core.JoinPath(entry.Path, name)); err != nil {
			return err
		}
		directory, err := c.GetDirectory(entry.Directory)
		if err != nil {
			return err
		} else if strings.ContainsAny(name, "0123456789") && !slices.ContainsFunc(directory.DirectMarks, c.IsIndexed) {
			return c.renameIncompleteEntry(entry)
		}
	}
	for name, err := range c.ScanMissingNamesWithPrefix(id, pending.UndeclaredRest) {
		var file namespace.Entry
		if fileName, isFile := strings.CutSuffix(string(name[len(pending.UndeclaredRest):]), "/"); isFile && err == nil {
			file, _, err = c.GetChild(entry, fileName, false)
		}
		if file.IsFile() && err == nil {
			if err = c.CheckStep(); err == nil {
				err = c.renameIncompleteEntry(file)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *runCloser) renameIncompleteEntry(entry namespace.Entry) error {
	kept, err := c.FindKeptTarget(entry.Path, incompleteLabel)
	if err := cmp.Or(err, c.Access.Check(namespace.RightUnlink, entry), c.CheckPathLengths(entry, kept.Path)); err != nil {
		return err
	}
	c.StepEntryCount++
	c.recordIncomplete(kept.Path)
	return cmp.Or(c.RecordRemoval(entry, kept.Path), c.AttachEntry(entry, kept))
}

package upload

import (
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// An upload that completes the root of a silent one may be a later job, or another host of the same job. So the superseded
// upload replaces none of its files. A watch saves all its other files, and leaves the run unfinished if any has a conflict.

// checkSupersedingUpload precedes the session after a superseded one, and sets p.laterFiles. Without a watch it fails at the first conflict.
// The hosts of one job may share the name of a log.
func (p *pipeline) checkSupersedingUpload() error {
	if p.supersededVersion == 0 {
		return nil
	}
	files, err := p.listRemoteFiles("")
	if err != nil {
		return err
	}
	for relativePath, remote := range files {
		if remote.LinkRevision <= p.supersededVersion || p.tree.IsExcluded(relativePath, false) || outputs.IsLogFile(relativePath) {
			continue
		}
		switch isConflict, err := p.conflictsWithSource(relativePath, remote); {
		case err != nil:
			return err
		case isConflict && p.watch == nil:
			return p.newConflictError(relativePath)
		case isConflict:
			p.recordConflict(relativePath)
		case p.watch != nil && !p.hasLocalFile(relativePath):
			p.laterFiles[relativePath] = false
		}
	}
	p.supersededVersion = 0
	return nil
}

func (p *pipeline) newConflictError(relativePath string) error {
	return connect.NewError(connect.CodeAborted, fmt.Errorf("another upload has completed %s while this one was silent, and has saved another version of %s; "+
		"to replace its files, run this command again", p.root, p.getRemotePath(relativePath)))
}

func (p *pipeline) recordConflict(relativePath string) {
	if p.laterFiles[relativePath] = true; p.watch.markReported("conflict with a later upload") {
		p.sendNotice(fmt.Sprintf("skipping the files of which another upload has saved another version while this one was silent, such as %s", p.getRemotePath(relativePath)))
	}
}

// checkLaterFile takes a result of the compare stage, and reports whether saving it would replace one of p.laterFiles.
func (p *pipeline) checkLaterFile(t task) (isConflict bool) {
	if _, isLater := p.laterFiles[t.RelativePath]; !isLater {
		return false
	} else if t.IsDir() || t.replacedPolicy == nil || t.hasContent() || t.prefix != nil {
		delete(p.laterFiles, t.RelativePath)
		return false
	}
	p.recordConflict(t.RelativePath)
	return true
}

// checkLaterFilesOfRename fails if a rename would move or replace one of p.laterFiles that the renamed source has with other content.
func (p *pipeline) checkLaterFilesOfRename(rename localsource.Rename) error {
	if len(p.laterFiles) == 0 {
		return nil
	}
	for _, root := range []string{rename.OldPath, rename.NewPath} {
		files, err := p.listRemoteFiles(root)
		if err != nil {
			return err
		}
		for relativePath, remote := range files {
			if _, isLater := p.laterFiles[relativePath]; !isLater {
				continue
			}
			sourcePath := rename.NewPath + relativePath[len(root):]
			if isConflict, err := p.conflictsWithSource(sourcePath, remote); err != nil {
				return err
			} else if isConflict {
				p.recordConflict(relativePath)
				return fmt.Errorf("another upload has saved another version of %s", remote.Path)
			} else if p.hasLocalFile(sourcePath) {
				delete(p.laterFiles, relativePath)
			}
		}
	}
	return nil
}

// declareConflicts follows a walk, and fails the pass for each conflict. An output that this watch may have added to then lacks that file.
func (p *pass) declareConflicts() error {
	pathsByOutput := map[string][]string{}
	for _, relativePath := range slices.Sorted(maps.Keys(p.laterFiles)) {
		if p.laterFiles[relativePath] {
			p.recordError(p.newConflictError(relativePath))
			output := outputs.FindDirectoryOutput(localsource.GetParent(relativePath))
			pathsByOutput[output] = append(pathsByOutput[output], relativePath)
		}
	}
	delete(pathsByOutput, "")
	return p.watch.visitMarks(slices.Collect(maps.Keys(pathsByOutput)), func(output string, marks []exnode.UnfinishedMark) error {
		if directory := p.declarations.byPath[output]; len(marks) > 0 || directory != nil && directory.hasWork {
			for _, relativePath := range pathsByOutput[output] {
				p.declarations.addFile(relativePath, false)
			}
		}
		return nil
	})
}

// conflictsWithSource reports whether the source has had a file at relativePath, and has none that begins with the content of remote.
func (p *pipeline) conflictsWithSource(relativePath string, remote listing.Entry) (_ bool, err error) {
	entry, lookupErr := p.tree.Lookup(relativePath)
	if lookupErr != nil {
		return p.isFormerFile(relativePath), nil
	}
	c, isDecided := p.compareStatus(entry, &remote.File)
	if !isDecided {
		c, err = p.compareContent(p.ctx, entry, remote)
	}
	return !c.hasContent() && c.prefix == nil, err
}

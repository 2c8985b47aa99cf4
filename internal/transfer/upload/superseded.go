package upload

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// An upload that completes the root of a silent one may be a later job, or another host of the same job. So the superseded
// upload replaces none of its files. It fails at the first conflict, because continuing could mix the outputs of two jobs.

// checkSupersedingUpload precedes the session after a superseded one, and sets p.laterFiles. The hosts of one job may share the name of a log.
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
		case isConflict:
			return p.newConflictError(relativePath)
		case p.watch != nil && !p.hasLocalFile(relativePath):
			p.laterFiles[relativePath] = true
		}
	}
	p.supersededVersion = 0
	return nil
}

func (p *pipeline) newConflictError(relativePath string) error {
	return connect.NewError(connect.CodeAborted, fmt.Errorf("another upload has completed %s while this one was silent, and has saved another version of %s; "+
		"to replace its files, run this command again", p.root, p.getRemotePath(relativePath)))
}

// checkLaterFile takes a result of the compare stage, and fails if saving it would replace one of p.laterFiles.
func (p *pipeline) checkLaterFile(t task) error {
	if p.laterFiles[t.RelativePath] && (t.replacedPolicy != nil || t.isRemoteSymlink) && !t.hasContent() && t.prefix == nil {
		return p.newConflictError(t.RelativePath)
	}
	delete(p.laterFiles, t.RelativePath)
	return nil
}

// checkLaterFilesOfRename fails if a rename would move or replace one of p.laterFiles that the renamed source has with other content.
func (p *pipeline) checkLaterFilesOfRename(rename localsource.Rename) error {
	if len(p.laterFiles) == 0 {
		return nil
	}
	for _, root := range []string{rename.OldPath, rename.NewPath} {
		files, err := p.listRemoteFiles(root)
		if ignoreInaccessible(err) != nil {
			return err
		}
		for relativePath, remote := range files {
			if !p.laterFiles[relativePath] {
				continue
			}
			sourcePath := rename.NewPath + relativePath[len(root):]
			if isConflict, err := p.conflictsWithSource(sourcePath, remote); err != nil {
				return err
			} else if isConflict {
				return p.newConflictError(relativePath)
			} else if p.hasLocalFile(sourcePath) {
				delete(p.laterFiles, relativePath)
			}
		}
	}
	return nil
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

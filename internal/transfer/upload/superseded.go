package upload

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// checkSupersedingUpload precedes the session after a superseded one. It fails if another upload has
// since saved other content at a path of this source, because continuing would mix the files of two jobs. The hosts of one job may share the name of a log.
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
		} else if isConflict, err := p.conflictsWithSource(relativePath, remote); err != nil {
			return err
		} else if isConflict {
			return connect.NewError(connect.CodeAborted, fmt.Errorf("another upload has completed %s while this one was silent, and has saved another version of %s; "+
				"to replace its files, run this command again", p.root, remote.Path))
		}
	}
	p.supersededVersion = 0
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

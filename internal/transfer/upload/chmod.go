package upload

import (
	"io/fs"
	"maps"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// directorySource is the local directory from which a watch has created a remote one.
type directorySource struct {
	identity localsource.DirectoryIdentity
	mode     fs.FileMode // at the last comparison
}

// repeatChmod takes a directory from the compare stage. The catalog adds mode bits to a directory only under an unchanged modification
// time, because a new one may stand for another directory. If the source is provably the same, its mode is therefore sent by itself first.
func (w *watch) repeatChmod(t task) {
	if t.saved == nil {
		w.directorySources[t.RelativePath] = directorySource{t.ReadDirectoryIdentity(), t.Mode()}
		return
	}
	source, isKnown := w.directorySources[t.RelativePath]
	if !isKnown || t.Mode() == source.mode || t.ReadDirectoryIdentity() != source.identity {
		return
	}
	remotes, err := w.statPaths(w.ctx, []string{t.RelativePath}, false)
	if err != nil || remotes[0].Type != exnode.TypeDirectory {
		return // the next comparison tries again
	}
	attributes := exnode.Attributes{Type: exnode.TypeDirectory, Mode: t.Mode().Perm(), ModTime: remotes[0].ModTime}
	declaration := &session.Declaration{Path: w.getRemotePath(t.RelativePath), Commit: w.options.newCommit(attributes, 0)}
	w.session.StartDeclarations([]*session.Declaration{declaration})
	if _, err := declaration.Wait(); err == nil {
		w.directorySources[t.RelativePath] = directorySource{source.identity, t.Mode()}
	}
}

// renameDirectorySources follows a remote rename to an unused path.
func (w *watch) renameDirectorySources(rename localsource.Rename) {
	maps.DeleteFunc(w.directorySources, func(relativePath string, _ directorySource) bool {
		return exnode.IsWithin(relativePath, rename.NewPath)
	})
	if source, isKnown := w.directorySources[rename.OldPath]; isKnown {
		delete(w.directorySources, rename.OldPath)
		w.directorySources[rename.NewPath] = source
	}
	renameDescendants(w.directorySources, rename)
}

package upload

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// temporarySuffixPattern matches the names that a writer gives a file until it is complete, and captures the final name.
var temporarySuffixPattern = regexp.MustCompile(`(?is)^\.?([^.].*)[._-]` + localsource.TemporaryWord + `$`)

// getFinalName returns name unless that is temporary. It drops a leading dot, since ".a.tmp" may become "a" or ".a".
func getFinalName(name string) string {
	if match := temporarySuffixPattern.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return cmp.Or(strings.TrimLeft(name, "."), name)
}

// getSiblingsName returns the name that stands for all that the source has beside a file; see [pb.Declaration]. The file's rename into place keeps it.
func getSiblingsName(fileName string) string { return "./" + getFinalName(fileName) }

// declarations collects what an upload tells the catalog about directories before it saves
// into them; see [pb.Declaration]. All its paths are relative to the upload's root.
type declarations struct {
	// marked has the directories that are known to have a mark, in which saved names are therefore confirmed.
	marked  map[string]bool
	byPath  map[string]*declaredDirectory
	ordered []*declaredDirectory // each after its parent
	// comparedVersions has the version that each existing remote directory had at its comparison.
	comparedVersions map[string]exnode.Version
}

type declaredDirectory struct {
	session.Declaration
	relativePath string
	source       *sourceFile // set if the directory needs a commit
	// hasWork means that the directory is new, or that something below it is going to be saved.
	hasWork        bool
	hasListedEntry bool // see confirmListedCopy
}

func newDeclarations(marked map[string]bool) *declarations {
	return &declarations{marked: marked, byPath: map[string]*declaredDirectory{}, comparedVersions: map[string]exnode.Version{}}
}

func (d *declarations) getDirectory(relativePath string) *declaredDirectory {
	if d.byPath[relativePath] == nil {
		if relativePath != "" {
			d.getDirectory(localsource.GetParent(relativePath))
		}
		d.byPath[relativePath] = &declaredDirectory{relativePath: relativePath}
		d.ordered = append(d.ordered, d.byPath[relativePath])
	}
	return d.byPath[relativePath]
}

// addWork declares a directory in its ancestors, so that they are unfinished even before its own declaration arrives.
func (d *declarations) addWork(relativePath string) *declaredDirectory {
	directory := d.getDirectory(relativePath)
	if !directory.hasWork && relativePath != "" {
		parent := d.addWork(localsource.GetParent(relativePath))
		parent.Names = append(parent.Names, path.Base(relativePath)+"/")
	}
	directory.hasWork = true
	return directory
}

// addFile declares a regular file or a symbolic link, or confirms it if it is saved.
func (d *declarations) addFile(relativePath string, isSaved bool) {
	switch parentPath := localsource.GetParent(relativePath); {
	case relativePath == "":
	case !isSaved:
		parent := d.addWork(parentPath)
		parent.Names = append(parent.Names, path.Base(relativePath))
	case d.marked[parentPath]:
		parent := d.getDirectory(parentPath)
		parent.ConfirmedNames = append(parent.ConfirmedNames, path.Base(relativePath))
	}
}

// addDirectory must precede the calls for its contents. isWalked means that those will cover all of them.
func (d *declarations) addDirectory(relativePath string, source *sourceFile, isWalked bool) {
	if source.isMarked {
		d.marked[relativePath] = true
		d.getDirectory(relativePath).IsComplete = isWalked
	}
	if source.saved == nil {
		d.addWork(relativePath)
	} else if relativePath != "" && isWalked && d.marked[localsource.GetParent(relativePath)] {
		d.getDirectory(relativePath).IsComplete = true // an earlier upload may have declared it, and got no further
	}
	if source.saved != nil {
		d.comparedVersions[relativePath] = source.saved.Version
	}
	if !source.isUnchanged() {
		d.getDirectory(relativePath).source = source
	}
}

// confirmSiblings states that all unsaved entries beside a file are being declared.
func (d *declarations) confirmSiblings(relativePath string) {
	if parentPath := localsource.GetParent(relativePath); d.marked[parentPath] {
		parent := d.getDirectory(parentPath)
		parent.ConfirmedNames = append(parent.ConfirmedNames, getSiblingsName(path.Base(relativePath)))
	}
}

// expectMore makes a declaration hold for a run that goes on after its watch has ended. A temporary name is not declared, because it
// may never be saved. An output stays unfinished until an upload walks a source that has its files. The end of the
// run is not enough: the output may be half written, and its source lost.
func (d *declaredDirectory) expectMore(byAge bool) {
	if !byAge && outputs.FindDirectoryOutput(d.relativePath) != "" {
		for _, name := range slices.Concat(d.Names, d.ConfirmedNames) {
			if !strings.Contains(name, "/") {
				d.Names = append(d.Names, getSiblingsName(name))
			}
		}
	}
	d.Names = slices.DeleteFunc(d.Names, func(name string) bool {
		return !strings.Contains(name, "/") && temporarySuffixPattern.MatchString(name)
	})
}

// withdrawFile takes back the declarations of a file, if there were any. keepsSiblings leaves the one that it shares with its final name.
func (d *declarations) withdrawFile(relativePath string, keepsSiblings bool) {
	if relativePath != "" {
		parent, name := d.getDirectory(localsource.GetParent(relativePath)), path.Base(relativePath)
		if parent.WithdrawnNames = append(parent.WithdrawnNames, name); !keepsSiblings {
			parent.WithdrawnNames = append(parent.WithdrawnNames, getSiblingsName(name))
		}
		if outputs.IsFileOutput(relativePath) {
			parent.WithdrawnNames = append(parent.WithdrawnNames, getOpenName(relativePath))
		}
	}
}

// openDirectories states that more is to come in each directory that has work.
func (d *declarations) openDirectories() {
	for _, directory := range d.ordered {
		if directory.hasWork {
			directory.Expectation = pb.Expectation_EXPECTATION_OPEN
		}
	}
}

// findParent returns the declaration for which the commit of a file must wait, or nil.
func (d *declarations) findParent(relativePath string) *session.Declaration {
	if parent := d.byPath[localsource.GetParent(relativePath)]; parent != nil {
		return &parent.Declaration
	}
	return nil
}

// startDeclarations is the declare stage. It sends d in the background, while the caller may already send files.
// waitForResults passes the result of each directory's commit, and each rejection, to onResult.
func (o *operation) startDeclarations(d *declarations) (waitForResults func(onResult func(*sourceFile, session.Saved, error)) error) {
	all := make([]*session.Declaration, len(d.ordered))
	for index, directory := range d.ordered {
		directory.Path, all[index] = o.getRemotePath(directory.relativePath), &directory.Declaration
		if directory.source != nil {
			directory.Commit = o.options.newCommit(directory.source.attributes, 0)
			directory.Commit.PreservesOnlyCopy = directory.source.preservesOnlyCopy && directory.source.replacedPolicy != nil
		} else {
			directory.source = &sourceFile{path: directory.Path, comparison: comparison{saved: &savedEntry{}}}
		}
		if directory.hasWork {
			d.marked[directory.relativePath] = true
		}
	}
	if o.isRootNew { // otherwise the remove stage may be reading it
		o.isRootNew = false
	}
	o.session.StartDeclarations(all)
	return func(onResult func(*sourceFile, session.Saved, error)) error {
		for _, directory := range d.ordered {
			if saved, err := directory.Wait(); directory.hasWork || connect.CodeOf(err) != connect.CodeNotFound {
				onResult(directory.source, saved, err)
			}
		}
		return o.session.Err()
	}
}

package upload

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// releasedSuffixPattern captures the part of a temporary name that releases before published outputs put into the name "./NAME".
var releasedSuffixPattern = regexp.MustCompile(`(?is)^\.?([^.].*)[._-](?:te?mp|part(?:ial)?|new|in.?progress|incomplete|writing)$`)

var errDisplaced = errors.New("was moved or removed during the upload")

// declarations collects what an upload tells the catalog about directories before it saves
// into them; see [pb.Declaration]. All its paths are relative to the upload's root.
type declarations struct {
	// marked has the directories that are known to have a mark, in which saved names are therefore confirmed.
	marked  map[string]bool
	byPath  map[string]*declaredDirectory
	ordered []*declaredDirectory // each after its parent
	// comparedVersions has the version that each existing remote directory had at its comparison.
	comparedVersions map[string]exnode.Version
	// last is set by startDeclarations. Once it is applied, all are, and no reader can take a part of the tree for the whole.
	last *session.Declaration
}

type declaredDirectory struct {
	session.Declaration
	relativePath string
	source       *sourceFile // set if the directory needs a commit
	// hasWork means that the directory is new, or that something below it is going to be saved.
	hasWork        bool
	hasListedEntry bool // see confirmListed
}

func newDeclarations(marked map[string]bool) *declarations {
	return &declarations{marked: marked, byPath: map[string]*declaredDirectory{}, comparedVersions: map[string]exnode.Version{}}
}

func (d *declarations) getDirectory(relativePath string) *declaredDirectory {
	if d.byPath[relativePath] == nil {
		if relativePath != "" {
			d.getDirectory(localsource.GetParent(relativePath))
		}
		d.byPath[relativePath] = &declaredDirectory{relativePath: relativePath, Declaration: session.Declaration{Files: map[string]session.DeclaredFile{}}}
		d.ordered = append(d.ordered, d.byPath[relativePath])
	}
	return d.byPath[relativePath]
}

// addWork declares a directory in its ancestors, so that they are unfinished even before its own declaration arrives.
func (d *declarations) addWork(relativePath string) *declaredDirectory {
	directory := d.getDirectory(relativePath)
	if !directory.hasWork && relativePath != "" {
		d.declareNames(localsource.GetParent(relativePath), path.Base(relativePath)+"/")
	}
	directory.hasWork = true
	return directory
}

func (d *declarations) declareNames(directoryPath string, names ...string) {
	directory := d.addWork(directoryPath)
	directory.Names = append(directory.Names, names...)
}

// confirmNames does nothing in a directory without a mark, where no name can be missing.
func (d *declarations) confirmNames(directoryPath string, names ...string) {
	if d.marked[directoryPath] {
		directory := d.getDirectory(directoryPath)
		directory.ConfirmedNames = append(directory.ConfirmedNames, names...)
	}
}

// addName declares a name, or confirms it if it is saved.
func (d *declarations) addName(directoryPath, name string, isSaved bool) {
	if isSaved {
		d.confirmNames(directoryPath, name)
	} else {
		d.declareNames(directoryPath, name)
	}
}

// addFile is addName for a regular file or a symbolic link. size is 0 if it is unknown.
func (d *declarations) addFile(relativePath string, size int64, modTime time.Time, isSaved bool) {
	if relativePath == "" {
		return
	}
	parentPath, name := localsource.GetParent(relativePath), path.Base(relativePath)
	if d.addName(parentPath, name, isSaved); !isSaved {
		d.getDirectory(parentPath).Files[name] = session.DeclaredFile{Size: size, ModTimeSeconds: modTime.Unix()}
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

// addNewRoot declares a root for which no source stands.
func (d *declarations) addNewRoot(remotePath string) {
	attributes := exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o755, ModTime: time.Now()}
	d.addDirectory("", &sourceFile{path: remotePath, attributes: attributes}, true)
}

// addStaged takes an entry of the output at outputPath. Staged trees have no marks, so only the output's directory has work.
func (d *declarations) addStaged(outputPath string, source *sourceFile) {
	if source.isUnchanged() {
		return
	} else if outputPath != "" {
		d.addWork(localsource.GetParent(outputPath)).Expectation = pb.Expectation_EXPECTATION_OPEN
	}
	if source.attributes.Type == exnode.TypeDirectory {
		d.ordered = append(d.ordered, &declaredDirectory{source: source})
	}
}

// confirmReleasedNames confirms what the watch of an earlier release may have declared for a file whose source is
// whole; see [pb.Declaration].
func (d *declarations) confirmReleasedNames(relativePath string) {
	if parentPath, name := localsource.GetParent(relativePath), path.Base(relativePath); d.marked[parentPath] {
		finalName := cmp.Or(strings.TrimLeft(name, "."), name)
		if match := releasedSuffixPattern.FindStringSubmatch(name); match != nil {
			finalName = match[1]
		}
		d.confirmNames(parentPath, "./"+finalName, "./"+name+"/")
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

// startDeclarations is the declare stage. It sends d in the background, while the caller may already send files.
// waitForResults passes the result of each directory's commit, and each rejection, to onResult.
func (o *operation) startDeclarations(d *declarations) (waitForResults func(onResult func(*sourceFile, session.Saved, error)) error) {
	all := make([]*session.Declaration, len(d.ordered))
	for index, directory := range d.ordered {
		directory.Path, all[index] = o.getRemotePath(directory.relativePath), &directory.Declaration
		if directory.source != nil {
			directory.Path, directory.Commit = directory.source.path, o.options.newCommit(directory.source.attributes, 0)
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
	for _, declaration := range all {
		if !declaration.IsEmpty() {
			d.last = declaration
		}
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

// checkComparedDirectories waits until d has been applied, and fails if a directory with work has left its path
// since its comparison. The files that the comparison has found to be saved have left with it.
func (o *operation) checkComparedDirectories(d *declarations) error {
	compared := slices.DeleteFunc(slices.Clone(d.ordered), func(directory *declaredDirectory) bool {
		// The loss of the root ends the upload.
		return !directory.hasWork || d.comparedVersions[directory.relativePath] == 0 || directory.relativePath == ""
	})
	remotes, err := statItems(o, compared, func(directory *declaredDirectory) string {
		_, _ = directory.Wait() // the caller gets the result from startDeclarations
		return directory.Path
	})
	for index, remote := range remotes {
		if remote.Type == "" || remote.LinkRevision > d.comparedVersions[compared[index].relativePath] {
			return newDisplacedError(compared[index].Path)
		}
	}
	return err
}

func newDisplacedError(remotePath string) error {
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%q %w", remotePath, errDisplaced))
}

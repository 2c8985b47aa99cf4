package catalog

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A staged output is an ordinary entry in a staging directory beside its final path. That directory is named after one
// upload, attempt or sharded transfer, which alone may write there, and is indexed under a scope: the run, or else
// the upload, whose end clears it.

// wholeVersion selects the staging directory into which the sealed parts are merged. A lone part stages there directly.
const wholeVersion = -1

func encodeRunScope(runID uint64) []byte   { return key{'r'}.withUint64(runID) }
func encodeUploadScope(id UploadID) []byte { return key{'u'}.withUint64(uint64(id)) }

func (u Upload) getStagingScope() []byte {
	if u.Run != nil {
		return encodeRunScope(u.Run.GetRunId())
	}
	return encodeUploadScope(UploadID(u.getStagingVersion()))
}

func (u Upload) hasParts() bool { return u.Run.GetPartCount() > 1 }

func (u Upload) formatStagingName(part int) string {
	return exnode.FormatStagingName(cmp.Or(u.Run.GetStagingVersion(), u.getStagingVersion()), part)
}

// getStagingName returns the name of the staging directories that the upload may write.
func (u Upload) getStagingName() string {
	if u.hasParts() {
		return u.formatStagingName(int(u.Run.GetPart()))
	}
	return u.formatStagingName(wholeVersion)
}

// parseStagedPath is [exnode.ParseStagedPath] from the format on that reserves those names.
func (s *state) parseStagedPath(path string) (exnode.StagedPath, bool) {
	if s.predatesFormat(5) {
		return exnode.StagedPath{}, false
	}
	return exnode.ParseStagedPath(path)
}

func (s *state) isStagedPath(path string) bool {
	_, isStaged := s.parseStagedPath(path)
	return isStaged
}

// IsStagingDirectory reports whether the entry holds unpublished outputs, so that listings omit it.
func (e Entry) IsStagingDirectory() bool { return len(e.output.GetStagingScope()) > 0 }

func encodeStagingKey(directory Entry) key {
	scope, name := directory.output.GetStagingScope(), directory.output.GetStagingName()
	return newKey(tableStaging).withBytes(scope).withBytes(name).withString("/").withUint64(uint64(directory.Directory))
}

// stagingDirectory is a row of the index of staging directories.
type stagingDirectory struct {
	Entry  // with an empty Path if it has been removed
	rowKey key
}

// scanStagingDirectories iterates over those of a scope whose name starts with namePrefix, from firstKey on.
func (r *reader) scanStagingDirectories(scope []byte, namePrefix string, firstKey key) Scan[stagingDirectory] {
	keys := rowstore.WithPrefix(newKey(tableStaging).withBytes(scope).withString(namePrefix)).StartAt(firstKey)
	return rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (stagingDirectory, error) {
		id, _ := decodeMarkedDirectoryID(suffix, nil)
		found := stagingDirectory{rowKey: newKey(tableStaging).withBytes(suffix)}
		record, err := r.getDirectory(id)
		if err != nil {
			return found, err
		}
		top, path, err := r.getDirectoryPath(id)
		if err == nil && top == rootDirectory {
			found.Entry, _, err = r.GetEntry(path)
		} else if err == nil {
			found.Entry, _, err = r.getChild(newRootEntry(record.parent), record.name, true)
			found.Path = ""
		}
		return found, err
	})
}

// planStagedParent completes a missing parent of a staged entry. above is the directory that will hold it.
func (t *transaction) planStagedParent(parent, above Entry, staged exnode.StagedPath) (Entry, error) {
	parent.Group = above.Group
	if staged.FinalPath == "" { // it opens no name to those who may search above, but not list it
		mode := above.Attributes.GetMode()
		parent.Attributes = newDirectoryAttributes(0o755 &^ (mode &^ (mode >> 2) & 0o011 << 2))
		parent.output = &pb.OutputRecord{StagingScope: t.saving.upload.getStagingScope(), StagingName: []byte(parent.name)}
		return parent, nil
	}
	parent.Attributes, parent.modePendingFrom = newDirectoryAttributes(privateDirectoryMode), t.chooseModeSender()
	predecessor, _, err := t.GetEntry(staged.FinalPath)
	if predecessor.IsDirectory() {
		parent.Group = predecessor.Group
	}
	return parent, err
}

// findStagedPredecessor returns the entry whose group, mode and policy a new entry at path inherits, or nil.
// An entry that the caller may not reach counts too.
func (t *transaction) findStagedPredecessor(path string, fileType pb.FileType) (*Entry, error) {
	staged, _ := t.parseStagedPath(path)
	if staged.FinalPath == "" {
		return nil, nil
	}
	predecessor, found, err := t.access.GetEntry(staged.FinalPath) // which caches the directories
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		predecessor, found, err = t.GetEntry(staged.FinalPath)
	}
	if !found || predecessor.Attributes.GetType() != fileType || predecessor.modePendingFrom != 0 {
		return nil, err
	}
	return &predecessor, err
}

// resolveStagedSave returns the path, parent and predecessor by which restrictSavedEntry limits a staged entry, and gives it its group.
// A staged directory's own earlier mode counts only if chmod has set it.
func (t *transaction) resolveStagedSave(entry *Entry, path string, parent Entry, replaced *Entry) (string, Entry, *Entry, error) {
	staged, _ := exnode.ParseStagedPath(path)
	if parent.IsStagingDirectory() {
		if parent = *parent.above; replaced == nil {
			entry.Group = parent.Group
		}
	}
	if replaced != nil && (!replaced.IsDirectory() || replaced.AccessChangeTimeUnixNanos != 0) {
		return staged.FinalPath, parent, replaced, nil
	}
	predecessor, err := t.findStagedPredecessor(path, entry.Attributes.GetType())
	if predecessor != nil {
		entry.Group = predecessor.Group
	}
	return staged.FinalPath, parent, predecessor, err
}

func newReservedPathError(path string) error {
	return reject(connect.CodeInvalidArgument, "%q has a name of the form %sID, which is reserved for unpublished outputs",
		path, exnode.StagingNamePrefix)
}

// checkOutputPath rejects a path at which the upload cannot publish.
func (w *outputWriter) checkOutputPath(path string) error {
	switch {
	case !w.upload.isTree() || !w.upload.SendsDeclarations:
		return reject(connect.CodeInvalidArgument, "%q is an output, but its upload was not opened for a tree with sends_declarations", path)
	case path == rootPath || path == w.upload.Root && w.upload.Run != nil:
		return reject(connect.CodeInvalidArgument, "%q is the root directory or the root of a run, and cannot be an output", path)
	case w.isStagedPath(path):
		return newReservedPathError(path)
	default:
		return cmp.Or(w.checkWithinRoot(path), w.checkOutsideOutput(path))
	}
}

// saveStagedEntry is saveFile for a staged path.
func (s *fileSaver) saveStagedEntry(staged exnode.StagedPath, update *pb.FileUpdate, extents []Extent, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	_, name := splitPath(staged.Directory)
	if name != s.upload.getStagingName() || staged.FinalPath == "" || s.isStagedPath(staged.FinalPath) {
		return newReservedPathError(path)
	} else if commit.GetIsReceipt() {
		return reject(connect.CodeFailedPrecondition, "%q is not published, so its source must stay", staged.FinalPath)
	} else if err := cmp.Or(s.output.checkOutputPath(staged.OutputPath), s.output.checkRunAcceptsChanges()); err != nil {
		return err
	} else if err := s.output.recordPartChange(staged.OutputPath); err != nil {
		return err
	}
	s.saving.isStaged = true
	switch {
	case update.GetDiscardsStaged():
		return s.discardStagedEntry(path)
	case update.GetDeclaration() != nil && commit == nil:
		result.Version = uint64(s.revision)
		return nil
	default:
		return s.saveEntry(update, extents, result)
	}
}

func (s *fileSaver) discardStagedEntry(path string) error {
	entry, found, err := s.access.GetEntry(path)
	if !found {
		return err
	}
	return cmp.Or(s.purgeEntry(entry), s.deleteEmptyStagingDirectory(*entry.above))
}

// deleteEmptyStagingDirectory does nothing to any other directory.
func (t *transaction) deleteEmptyStagingDirectory(entry Entry) error {
	if !entry.IsStagingDirectory() {
		return nil
	}
	directory, err := t.readDirectory(entry.Directory)
	if err != nil || len(directory.summary.users) > 0 {
		return err
	}
	return t.deleteEntry(entry)
}

// purgeStagingDirectory deletes a staging directory with all its outputs, wherever it is.
func (t *transaction) purgeStagingDirectory(directory stagingDirectory) error {
	t.deleteRow(directory.rowKey)
	top, _, err := t.getDirectoryPath(directory.Directory)
	if err != nil || top == purgedDirectory {
		return err
	}
	return t.purgeEntry(directory.Entry)
}

// discardStagedOutputs deletes what an upload has staged outside any run. Its sources were kept, since nothing was published.
func (t *transaction) discardStagedOutputs(upload Upload) error {
	if t.predatesFormat(5) || !upload.isTree() {
		return nil
	} else if isShared, err := t.sharesStagedOutputs(upload); isShared || err != nil {
		return err
	}
	for directory, err := range t.scanStagingDirectories(encodeUploadScope(UploadID(upload.getStagingVersion())), "", nil) {
		if err == nil && t.caller == nil && t.isBatchFull() {
			err = errBatchFull
		}
		if err == nil {
			err = t.purgeStagingDirectory(directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListStagedOutputs returns one page of the unpublished outputs of an upload's own part, and then of those that only other parts have.
func (r *reader) ListStagedOutputs(upload Upload, cursor []byte) (*pb.ListStagedOutputsResponse, error) {
	run, err := r.getUploadRun(upload)
	if err != nil {
		return nil, err
	}
	response := &pb.ListStagedOutputsResponse{}
	// A part's name has the whole's as a prefix, and "-" sorts before "/".
	names := []string{upload.getStagingName()}
	if upload.hasParts() {
		names = append(names, upload.formatStagingName(wholeVersion))
	}
	firstSortName, firstKey, _ := strings.Cut(string(cursor), "\x00")
	for _, name := range names {
		for directory, err := range r.scanStagingDirectories(upload.getStagingScope(), name+"/", key(firstKey)) {
			if string(directory.rowKey) != firstKey {
				firstSortName = ""
			}
			if err == nil && directory.Path != "" {
				err = r.addStagedOutputs(response, run, directory, firstSortName)
			}
			if err != nil || len(response.GetNextCursor()) > 0 {
				return response, err
			}
		}
	}
	return response, nil
}

func (r *reader) addStagedOutputs(
	response *pb.ListStagedOutputsResponse, run uploadRun, directory stagingDirectory, firstSortName string,
) error {
	for child, err := range r.scanChildren(directory.Entry, firstSortName) {
		if err != nil {
			return err
		} else if len(response.GetOutputs()) == BatchLimit {
			response.NextCursor = key(child.getSortName() + "\x00").withBytes(directory.rowKey)
			return nil
		}
		output, err := r.describeStagedOutput(run, joinPath(directory.above.Path, child.name))
		if err != nil {
			return err
		} else if isOwn := directory.name == run.upload.getStagingName(); isOwn || !output.GetHasOwnEntry() {
			response.Outputs = append(response.Outputs, output)
		}
	}
	return nil
}

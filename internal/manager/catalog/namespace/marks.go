package namespace

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListMarks describes the uploads that have marks in a tree, in order of ID.
func (r *Reader) ListMarks(tree Tree) ([]pending.Mark, error) {
	whole, err := r.ReadWholeSummary(tree.id, tree.Directory)
	if err != nil {
		return nil, err
	}
	return r.describeMarks(tree, slices.Sorted(maps.Keys(whole.Marks)))
}

func (r *Reader) describeMarks(tree Tree, ids []core.UploadID) (marks []pending.Mark, _ error) {
	for _, id := range ids {
		mark, err := r.GetMark(id)
		if err != nil {
			return nil, err
		}
		_, mark.IsDirect = slices.BinarySearch(tree.Directory.DirectMarks, id)
		marks = append(marks, mark)
	}
	return marks, nil
}

// SampleMarks is ListMarks without most of the marks of a job that has many open uploads.
func (r *Reader) SampleMarks(tree Tree) ([]pending.Mark, error) {
	whole, err := r.ReadWholeSummary(tree.id, tree.Directory)
	if err != nil {
		return nil, err
	}
	return r.describeMarks(tree, r.SampleUploads(slices.Sorted(maps.Keys(whole.Marks)), tree.Directory))
}

// ListMarksAt describes the uploads that have yet to finish a canonical path. If that is
// not a directory, they are the uploads of that file and those that have marked it, and if it does not exist, also the
// uploads of the tree in which it may yet appear.
func (a *Access) ListMarksAt(path string) ([]pending.Mark, error) {
	deepest, err := a.FindDeepestEntry(path, true)
	exists := deepest.Path == path
	directory := deepest
	if err == nil && !deepest.IsDirectory() {
		directory, err = a.GetParent(deepest)
	}
	if err != nil {
		return nil, err
	}
	tree, err := a.Reader.GetTree(directory)
	if err != nil {
		return nil, err
	}
	if directory.Path == path {
		return a.Reader.ListMarks(tree)
	}
	marks, err := a.Reader.DescribeDirectMarks(directory.Directory, a.Reader.OmitOtherFileUploads(tree.Directory.DirectMarks, path))
	marks = slices.DeleteFunc(marks, func(mark pending.Mark) bool {
		if name := string(mark.Record.GetFileName()); name != "" {
			return core.JoinPath(directory.Path, name) != path
		}
		return exists
	})
	if err != nil || !exists {
		return marks, err
	}
	fileMarks, err := a.Reader.ListFileMarks(deepest)
	return append(marks, fileMarks...), err
}

// ListFileMarks describes the uploads that have declared that a file may be half written, or that have saved it in a run that is open.
func (r *Reader) ListFileMarks(file Entry) (marks []pending.Mark, _ error) {
	candidates, err := r.ListMarksWithName(file.Parent, pending.GetOpenName(file.Name))
	for _, mark := range candidates {
		if isMissing, err := r.IsMissing(pending.MarkID{Upload: mark.Upload, Directory: file.Parent}, pending.GetOpenName(file.Name)); err != nil {
			return nil, err
		} else if isMissing {
			marks = append(marks, mark)
		}
	}
	runMark, isOpen, runErr := r.GetRunMark(file)
	if isOpen && !slices.ContainsFunc(marks, func(mark pending.Mark) bool { return mark.Upload == runMark.Upload }) {
		marks = append(marks, runMark)
	}
	return marks, cmp.Or(err, runErr)
}

// GetRunMark returns the mark of the upload that has saved a file outside any output, while its run is open.
func (r *Reader) GetRunMark(entry Entry) (mark pending.Mark, isOpen bool, err error) {
	if entry.RunUpload == 0 {
		return pending.Mark{}, false, nil
	}
	mark, err = r.GetFirstMark(entry.RunUpload, pending.EncodeMarkKey(entry.RunUpload, entry.Parent))
	mark.IsDirect = true
	return mark, mark.Record.GetRunId() != 0, err
}

// maxListedMissingPaths is enough to tell a user what kind of entry is missing.
const maxListedMissingPaths = 10

// ListMissingPaths returns a few of the declared entries below a directory that are not saved, from the directories that the caller may list.
func (a *Access) ListMissingPaths(path string) (paths [][]byte, err error) {
	marks, err := a.ListMarksAt(path)
	if err != nil {
		return nil, err
	}
	for _, mark := range marks {
		for directory, err := range a.Reader.ScanMarkedDirectories(mark.Upload) {
			if err != nil || len(paths) == maxListedMissingPaths {
				return paths, err
			} else if directory.Path == "" || !exnode.IsWithin(directory.Path, path) {
				continue
			}
			if isVisible, err := a.MaySeePath(core.JoinPath(directory.Path, exnode.UnfinishedMarkerName), path); err != nil {
				return nil, err
			} else if !isVisible {
				continue
			}
			names, _, err := core.Collect(a.Reader.ScanMissingNames(pending.MarkID{Upload: mark.Upload, Directory: directory.ID}), maxListedMissingPaths-len(paths))
			if err != nil {
				return nil, err
			}
			for _, name := range names {
				paths = slices.CompactFunc(append(paths, []byte(core.JoinPath(directory.Path, formatMissingName(string(name))))), bytes.Equal)
			}
		}
	}
	return paths, nil
}

// formatMissingName returns a half-written file's own name, and "*" for any other unknown rest.
func formatMissingName(name string) string {
	rest, isRest := strings.CutPrefix(name, pending.UndeclaredRest)
	if !isRest {
		return name
	} else if fileName, isFile := strings.CutSuffix(rest, "/"); isFile {
		return fileName
	}
	return "*"
}

// MarkUnfinished marks a directory and its ancestors up to the upload's root. It
// skips those that the caller may not write, so nobody marks someone else's run.
func (t *Transaction) MarkUnfinished(upload pending.Upload, directory Entry) (err error) {
	for ; err == nil && (upload.IsFile() || exnode.IsWithin(directory.Path, upload.Root)); directory, err = t.Access.GetParent(directory) {
		record, err := t.GetDirectory(directory.Directory)
		if err != nil || slices.Contains(record.DirectMarks, upload.ID) {
			return err
		}
		if t.Access.MayWrite(directory) {
			if err := t.SetMark(directory.Directory, upload.ID, upload.EncodeMark()); err != nil {
				return err
			}
			t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: directory.Path})
		}
		if upload.IsFile() || directory.Path == upload.Root {
			return nil
		}
	}
	return err
}

// IsWatch reports whether an upload has declared that more is to come in its root than the names that it has sent.
func (r *Reader) IsWatch(upload pending.Upload) (bool, error) {
	root, found, err := r.GetEntry(upload.Root)
	if !found || !root.IsDirectory() {
		return false, err
	}
	mark, err := r.GetFirstMark(upload.ID, pending.EncodeMarkKey(upload.ID, root.Directory))
	return mark.Record.GetIsDeclared() && !mark.Record.GetIsClosed(), err
}

// The missing name that marks a half-written file follows that file when it is moved, removed or restored.

// EncodeFileMarks returns the marks that have the open name of an entry, in the form in which they follow it.
func (t *Transaction) EncodeFileMarks(entry Entry) (encoded []*pb.FileMark, _ error) {
	if t.PredatesFormat(4) || !entry.IsFile() {
		return nil, nil
	}
	marks, err := t.ListFileMarks(entry)
	for _, mark := range marks {
		closed := proto.CloneOf(mark.Record)
		closed.MissingCount, closed.IsClosed, closed.IsShared, closed.RunningUploadIds, closed.IsFromMove = 0, true, false, nil, true
		closed.RunId, closed.IsFromAttempt = 0, false
		encoded = append(encoded, &pb.FileMark{UploadId: uint64(mark.Upload), Record: closed})
	}
	return encoded, err
}

// TakeOpenName deletes the open name of an entry, and returns the marks that had it.
func (t *Transaction) TakeOpenName(entry Entry) ([]*pb.FileMark, error) {
	marks, err := t.EncodeFileMarks(entry)
	for _, mark := range marks {
		err = cmp.Or(err, t.DeleteMissingName(pending.MarkID{Upload: core.UploadID(mark.GetUploadId()), Directory: entry.Parent}, pending.GetOpenName(entry.Name)))
	}
	return marks, err
}

// MoveOpenName follows the move of source to destinationPath. replaced is the entry that was there, or nil.
func (t *Transaction) MoveOpenName(source Entry, destinationPath string, replaced *Entry) error {
	if replaced != nil {
		if _, err := t.TakeOpenName(*replaced); err != nil {
			return err
		}
	}
	marks, err := t.TakeOpenName(source)
	if err != nil {
		return err
	}
	return t.AddOpenName(destinationPath, marks)
}

// AddOpenName gives marks the open name of the file at path.
func (t *Transaction) AddOpenName(path string, marks []*pb.FileMark) error {
	if len(marks) == 0 {
		return nil
	}
	file, err := t.Access.RequireEntry(path)
	if err != nil {
		return err
	}
	for _, mark := range marks {
		id, names := pending.MarkID{Upload: core.UploadID(mark.GetUploadId()), Directory: file.Parent}, [][]byte{[]byte(pending.GetOpenName(file.Name))}
		if err := cmp.Or(t.SetMark(id.Directory, id.Upload, mark.GetRecord()), t.AddMissingNames(id, names)); err != nil {
			return err
		}
	}
	return nil
}

// AcceptOpenFile deletes the open name of entry from the mark of an upload, if it has that and the caller may abort it there.
func (t *Transaction) AcceptOpenFile(entry Entry, info *pb.UploadInfo) (isAccepted bool, _ error) {
	mayAccept := t.Access.IsOwner(info.GetOwner()) || t.Access.IsOwner(entry.Owner) && info.GetState() != pb.UploadState_UPLOAD_STATE_ACTIVE
	if t.PredatesFormat(4) || !entry.IsFile() || !mayAccept {
		return false, nil
	}
	id := pending.MarkID{Upload: core.UploadID(info.GetId()), Directory: entry.Parent}
	if entry.RunUpload == id.Upload {
		accepted := entry
		accepted.RunUpload = 0
		t.UpdateEntry(entry, accepted)
	} else if isMissing, err := t.IsMissing(id, pending.GetOpenName(entry.Name)); !isMissing {
		return false, err
	}
	return true, t.DeleteMissingName(id, pending.GetOpenName(entry.Name))
}

package catalog

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file keeps a tree unfinished during the changes that no missing name covers.

// openUndeclared opens an upload's marks from the parent of path up to its root, so that only an upload of the same source closes them.
func (t *transaction) openUndeclared(upload Upload, path string) error {
	for directory := (Entry{Path: path}); directory.Path != upload.Root; {
		var err error
		if directory, err = t.access.getParent(directory); err == nil {
			err = t.markUnfinished(upload, directory)
		}
		if err != nil {
			return err
		}
		record, err := t.editMark(markID{upload.ID, directory.Directory})
		if err != nil {
			return err
		}
		record.IsDeclared, record.IsClosed = false, false
	}
	return nil
}

// reopenIfConfirmed follows a commit, before its name is confirmed. If another upload has confirmed the name
// already, it may have done so for the files that this one has yet to replace, and nothing else marks the mix.
func (s *fileSaver) reopenIfConfirmed(path string, commit *pb.FileCommit) error {
	if !commit.GetIsDeclared() || s.predatesFormat(4) || !s.upload.isTree() || path == s.upload.Root ||
		s.upload.Run != nil || s.saving.isStaged {
		return nil
	}
	parent, err := s.access.getParent(Entry{Path: path})
	if err != nil {
		return err
	}
	_, name := splitPath(path)
	if parent.GetOutputPath() != "" {
		return nil
	} else if isMissing, err := s.isMissing(markID{s.upload.ID, parent.Directory}, name); err != nil || isMissing {
		return err
	}
	return s.openUndeclared(s.upload, path)
}

// markRestoredPart takes the destination of a restore that has an upload_id.
func (t *transaction) markRestoredPart(id UploadID, path string) error {
	if id == 0 || t.predatesFormat(4) {
		return nil
	}
	upload, found, err := t.GetUpload(id)
	switch {
	case err != nil || !found:
		return cmp.Or(err, reject(connect.CodeAborted, "upload %d has ended: the directory that it restores was moved or removed, or it was aborted", id))
	case upload.Owner != t.caller.GetName() || !upload.isTree() || !exnode.IsWithin(path, upload.Root):
		return reject(connect.CodeInvalidArgument, "upload_id %d is not the caller's upload of a tree that contains %q", id, path)
	}
	upload.LastHeartbeat = t.time
	t.setInterrupted(upload, false)
	return t.openUndeclared(upload, path)
}

// ListFileMarks describes the uploads that have declared that a file may be half written, or that have saved it in a run that is open.
func (r *reader) ListFileMarks(file Entry) (marks []Mark, _ error) {
	candidates, err := r.listMarksWithName(file.parent, getOpenName(file.name))
	for _, mark := range candidates {
		if isMissing, err := r.isMissing(markID{mark.Upload, file.parent}, getOpenName(file.name)); err != nil {
			return nil, err
		} else if isMissing {
			marks = append(marks, mark)
		}
	}
	runMark, isOpen, runErr := r.GetRunMark(file)
	if isOpen && !slices.ContainsFunc(marks, func(mark Mark) bool { return mark.Upload == runMark.Upload }) {
		marks = append(marks, runMark)
	}
	return marks, cmp.Or(err, runErr)
}

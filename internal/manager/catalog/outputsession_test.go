package catalog_test

import (
	"errors"
	"path"
	"strings"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// publisher is a session whose upload stages outputs.
type publisher struct {
	session
	opened *pb.OpenUploadResponse
	// afterStep, if set, is called after each command of a seal or a closing.
	afterStep func()
}

func (s session) tryPublisher(root, source string, run *pb.RunRequest) (publisher, error) {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{
		Root: []byte(root), Source: []byte(source), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true, Run: run,
	}, 1<<40)
	s.token = response.GetToken()
	return publisher{session: s, opened: response, afterStep: func() {}}, err
}

func (s session) startPublisher(root, source string, run *pb.RunRequest) publisher {
	s.t.Helper()
	p, err := s.tryPublisher(root, source, run)
	require.NoError(s.t, err)
	return p
}

// startWatch opens the run /run, which everyone may read.
func (s session) startWatch(source, attempt string, part, partCount uint32) publisher {
	p := s.startPublisher("/run", source, &pb.RunRequest{AttemptId: []byte(attempt), Part: part, PartCount: partCount, IsWatch: true})
	p.mustSaveFile(newDirectoryUpdate("/run", 0o755))
	return p
}

func newDirectoryUpdate(path string, mode uint32) *pb.FileUpdate {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}
	return &pb.FileUpdate{Path: []byte(path), Commit: &pb.FileCommit{Attributes: attributes}}
}

// newTextUpdate returns the commit of a file that stands for one of a few texts.
func newTextUpdate(path, text string) *pb.FileUpdate {
	update, digest := catalogtest.NewFile(path, 1), exnode.ComputeDigest([]byte(text))
	update.Extents[0].Digest, update.Commit.Attributes.Metadata = digest[:], []*pb.MetadataEntry{{Key: "text", Value: text}}
	return update
}

func getText(file catalog.Entry) string { return file.Attributes.GetMetadata()[0].GetValue() }

func (p publisher) getStagedPath(output string) string {
	return exnode.FormatStagedPath(output, string(p.opened.GetStagingName()))
}

// stage saves a directory output with the files "NAME=TEXT", and returns the seal of a part that has only those, on its signal.
func (p publisher) stage(output string, files ...string) *pb.Seal {
	p.t.Helper()
	p.mustSaveFile(newDirectoryUpdate(p.getStagedPath(output), 0o755))
	for _, file := range files {
		name, text, _ := strings.Cut(file, "=")
		p.mustSaveFile(newTextUpdate(path.Join(p.getStagedPath(output), name), text))
	}
	return &pb.Seal{EntryCount: int64(1 + len(files)), ByteCount: int64(len(files)) * catalogtest.ExtentLength, Declaration: bySignal}
}

func getResultError(result *pb.FileResult) error {
	if result.GetErrorCode() == 0 {
		return nil
	}
	return connect.NewError(connect.Code(result.GetErrorCode()), errors.New(result.GetErrorMessage()))
}

// trySeal repeats the seal until it is done, or needs a comparison.
func (p publisher) trySeal(output string, seal *pb.Seal) (*pb.SealResult, error) {
	for {
		result := p.saveFile(&pb.FileUpdate{Path: []byte(output), Seal: seal})
		if p.afterStep(); result.GetSeal().GetState() != pb.OutputState_OUTPUT_STATE_SEALING || result.GetSeal().GetComparedContentId() != 0 {
			return result.GetSeal(), getResultError(result)
		}
	}
}

func (p publisher) requireSeal(expected pb.OutputState, output string, seal *pb.Seal) *pb.SealResult {
	p.t.Helper()
	result, err := p.trySeal(output, seal)
	require.NoError(p.t, err)
	require.Equal(p.t, expected, result.GetState(), result)
	return result
}

func (p publisher) publish(output string, files ...string) *pb.SealResult {
	p.t.Helper()
	return p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, output, p.stage(output, files...))
}

func (p publisher) tryFinish() (*pb.RunStatus, *pb.RunClosure, error) {
	for closure := (&pb.RunClosure{}); ; {
		result, err := p.Propose(p.ctx, &pb.Command{Operation: &pb.Command_FinishRun{FinishRun: &pb.FinishRunRequest{Token: p.token}}})
		pbconv.MergeRunClosure(closure, result.GetFinishRun().GetClosure())
		if p.afterStep(); !result.GetFinishRun().GetHasMore() {
			return result.GetFinishRun().GetRun(), closure, err
		}
	}
}

func (p publisher) requireFinish(expected pb.RunState) *pb.RunClosure {
	p.t.Helper()
	status, closure, err := p.tryFinish()
	require.NoError(p.t, err)
	require.Equal(p.t, expected, status.GetState())
	return closure
}

func (p publisher) sendHeartbeat(isContested bool) error {
	request := &pb.UpdateUploadRequest{Token: p.token, IsContested: isContested}
	return p.propose(&pb.Command{Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}}})
}

func (p publisher) listStagedOutputs() (outputs []*pb.StagedOutput) {
	view := p.OpenLocalView()
	defer view.Close()
	upload, err := view.RequireUpload(p.token, "alice")
	require.NoError(p.t, err)
	for cursor := []byte(nil); ; {
		page, err := view.ListStagedOutputs(upload, &pb.ListStagedOutputsRequest{Cursor: cursor})
		require.NoError(p.t, err)
		if outputs, cursor = append(outputs, page.GetOutputs()...), page.GetNextCursor(); len(cursor) == 0 {
			return outputs
		}
	}
}

func (s session) getEntry(path string) catalog.Entry {
	s.t.Helper()
	view := s.OpenLocalView()
	defer view.Close()
	entry, err := view.RequireEntry(path)
	require.NoError(s.t, err)
	return entry
}

func (s session) requestReceipt(path string) *pb.FileResult {
	marked := fingerprint.MarkForRemoval([]byte{fingerprint.FormatVersion, 1, 2, 3, 4, 5})
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, SourceFingerprint: marked}
	commit := &pb.FileCommit{IsReceipt: true, KeepContentId: uint64(s.getEntry(path).Content), Attributes: attributes}
	return s.saveFile(&pb.FileUpdate{Path: []byte(path), Commit: commit})
}

// abortRun repeats the abort until it is done.
func (s session) abortRun(path string) error {
	for {
		request := &pb.AbortUploadsRequest{Path: []byte(path), IsBatched: true}
		result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_AbortUploads{AbortUploads: request}})
		if !result.GetAbortUploads().GetHasMore() {
			return err
		}
	}
}

// listTexts returns "PATH=TEXT" for each file below root that a listing shows.
func (s session) listTexts(root string) (files []string) {
	view := s.OpenLocalView()
	defer view.Close()
	for _, entry := range listEntries(s.t, view) {
		if relativePath, isBelow := strings.CutPrefix(entry.Path, root+"/"); isBelow && entry.IsFile() && !exnode.IsStagedPath(entry.Path) {
			files = append(files, relativePath+"="+getText(entry))
		}
	}
	return files
}

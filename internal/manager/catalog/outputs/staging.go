package outputs

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/uploads"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// CheckWithinRoot rejects a path outside the upload's root.
func (w *OutputWriter) CheckWithinRoot(path string) error {
	if !exnode.IsWithin(path, w.upload.Root) {
		return core.Reject(connect.CodeInvalidArgument, "%q is outside the upload's root %q", path, w.upload.Root)
	}
	return nil
}

// CheckOutputPath rejects a path at which the upload cannot publish.
func (w *OutputWriter) CheckOutputPath(path string) error {
	switch {
	case !w.upload.IsTree() || !w.upload.SendsDeclarations:
		return core.Reject(connect.CodeInvalidArgument, "%q is an output, but its upload was not opened for a tree with sends_declarations", path)
	case path == core.RootPath || path == w.upload.Root && w.upload.Run != nil:
		return core.Reject(connect.CodeInvalidArgument, "%q is the root directory or the root of a run, and cannot be an output", path)
	case w.IsStagedPath(path):
		return privacy.NewReservedPathError(path)
	default:
		return cmp.Or(w.CheckWithinRoot(path), w.CheckOutsideOutput(path))
	}
}

// DeleteEmptyStagingDirectory does nothing to any other directory.
func (t *Transaction) DeleteEmptyStagingDirectory(entry namespace.Entry) error {
	if !entry.IsStagingDirectory() {
		return nil
	}
	directory, err := t.ReadDirectory(entry.Directory)
	if err != nil || len(directory.Summary.Users) > 0 {
		return err
	}
	return t.DeleteEntry(entry)
}

// ListStagedOutputs returns one page of the unpublished outputs of an upload's own part, and then of those that only other parts have.
func (r *Reader) ListStagedOutputs(upload pending.Upload, request *pb.ListStagedOutputsRequest) (*pb.ListStagedOutputsResponse, error) {
	run, err := r.getUploadRun(upload)
	if err != nil {
		return nil, err
	}
	response := &pb.ListStagedOutputsResponse{}
	// A part's name has the whole's as a prefix, and "-" sorts before "/".
	names := []string{upload.GetStagingName()}
	if upload.HasParts() {
		names = append(names, upload.FormatStagingName(pending.WholeVersion))
	}
	firstSortName, firstKey, _ := strings.Cut(string(request.GetCursor()), "\x00")
	for _, name := range names {
		for directory, err := range r.ScanStagingDirectories(upload.GetStagingScope(), name+"/", core.Key(firstKey)) {
			if string(directory.RowKey) != firstKey {
				firstSortName = ""
			}
			if err == nil && directory.Path != "" {
				err = r.addStagedOutputs(response, run, directory, firstSortName, request.GetHistory())
			}
			if err != nil || len(response.GetNextCursor()) > 0 {
				return response, err
			}
		}
	}
	return response, nil
}

func (r *Reader) addStagedOutputs(
	response *pb.ListStagedOutputsResponse, run UploadRun, directory uploads.StagingDirectory, firstSortName string, history *pb.PartHistory,
) error {
	for child, err := range r.ScanChildren(directory.Entry, firstSortName) {
		if err != nil {
			return err
		} else if len(response.GetOutputs()) == core.BatchLimit {
			response.NextCursor = core.Key(child.GetSortName() + "\x00").WithBytes(directory.RowKey)
			return nil
		}
		output, err := r.describeStagedOutput(run, core.JoinPath(directory.Above.Path, child.Name), history)
		if err != nil {
			return err
		} else if isOwn := directory.Name == run.upload.GetStagingName(); isOwn || !output.GetHasOwnEntry() {
			response.Outputs = append(response.Outputs, output)
		}
	}
	return nil
}

package catalog

import (
	"cmp"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// applyCompletion closes the upload of a SaveFiles command if the command's completion
// holds, and reports whether it did. response has the results of the command's own updates.
func (t *transaction) applyCompletion(command *pb.SaveFilesCommand, response *pb.SaveFilesResponse) (bool, error) {
	completion := command.GetCompletion()
	if completion == nil {
		return false, nil
	}
	commitCount := countCommitted(response)
	for _, requestID := range completion.GetEarlierRequestIds() {
		earlier, _, err := t.getResult(&pb.Command{Caller: t.caller, RequestId: requestID})
		if err != nil {
			return false, err
		}
		commitCount += countCommitted(earlier.GetSaveFiles())
	}
	if commitCount != completion.GetCommitCount() {
		return false, nil
	}
	return true, t.closeUpload(&pb.CloseUploadRequest{Token: command.GetToken(), Completed: true})
}

func countCommitted(response *pb.SaveFilesResponse) (commitCount uint32) {
	for _, result := range response.GetResults() {
		if result.GetVersion() != 0 {
			commitCount++
		}
	}
	return commitCount
}

// closeEndedGeneration handles the CloseUpload of a client whose generation has already ended, as by a completion or a move.
func (t *transaction) closeEndedGeneration(request *pb.CloseUploadRequest) (err error) {
	if len(request.GetOrphanDepotNumbers()) > 0 && !t.isFormat1Command {
		err = t.enqueueOrphansIfEnded(request.GetOrphanDepotNumbers(), request.GetToken().GetEpoch())
	}
	if request.GetCompleted() {
		return cmp.Or(err, t.completeEndedUpload(UploadID(request.GetToken().GetId())))
	}
	return err
}

// enqueueOrphansIfEnded ignores a generation that is, or may become, that of an open upload.
func (t *transaction) enqueueOrphansIfEnded(depotNumbers []uint32, generation uint64) error {
	for upload, err := range t.ScanUploads() {
		if err != nil || upload.Generation == generation {
			return err
		}
	}
	if generation != 0 && generation < uint64(t.revision) {
		t.enqueueOrphansOn(depotNumbers, generation)
	}
	return nil
}

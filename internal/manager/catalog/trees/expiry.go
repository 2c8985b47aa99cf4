package trees

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A file whose retention has ended moves to the trash, and loses its expiry so that a restore lasts.
// A published output moves as a whole, once the retention of its last file has ended.

const (
	// NeverExpires is later than every expiry.
	NeverExpires core.Time = math.MaxInt64
	// minExpiryDelay bounds how often the expiry of a file that must stay with its output is postponed.
	minExpiryDelay = time.Minute
)

// ScanExpired iterates over the saved contents whose retention has ended.
func (r *Reader) ScanExpired() core.Scan[exnode.ContentID] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableExpiry)).EndBefore(replication.EncodeExpiryKey(replication.Content{ExpiresAt: r.Time() + 1}))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (exnode.ContentID, error) { return core.DecodeContentID(suffix[8:]), nil })
}

// FindExpiryUnit returns the published output that a saved content lies in, or else its file. The result is zero if no path leads to it.
func (r *Reader) FindExpiryUnit(access *namespace.Access, content replication.Content) (namespace.Entry, error) {
	path, isLive, err := r.GetContentPath(content)
	if !isLive {
		return namespace.Entry{}, err
	}
	unit, _, err := access.GetEntry(path)
	if outputPath := unit.GetOutputPath(); err == nil && outputPath != "" {
		unit, _, err = access.GetEntry(outputPath)
	}
	return unit, err
}

// ExpireFiles executes the command that moves files and outputs whose retention has ended to the trash.
func (t *Transaction) ExpireFiles(command *pb.ExpireFilesCommand) error {
	for _, id := range command.GetContents() {
		content, _, err := t.GetContent(exnode.ContentID(id))
		switch {
		case err != nil || content.ExpiresAt == 0 || content.ExpiresAt > t.Time():
		case t.PredatesFormat(5):
			err = t.DeleteExpiredFile(content)
		case t.IsBatchFull():
			return nil
		default:
			err = t.expireContent(content, command.GetOutputs())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireContent leaves a content to a later command if its output has changed since outputs were planned.
func (t *Transaction) expireContent(content replication.Content, outputs []*pb.ExpireFilesCommand_Output) error {
	unit, err := t.FindExpiryUnit(t.Access, content)
	if err != nil {
		return err
	}
	var postponedTo core.Time
	if t.IsStagedPath(unit.Path) {
		postponedTo = NeverExpires
	} else if unit.IsDirectory() {
		version, err := t.GetTreeVersion(unit)
		index := slices.IndexFunc(outputs, func(output *pb.ExpireFilesCommand_Output) bool { return string(output.GetPath()) == unit.Path })
		if err != nil || index < 0 || core.Revision(outputs[index].GetVersion()) != version {
			return err
		} else if lastExpiry := core.Time(outputs[index].GetLastExpiryTime()); lastExpiry > t.Time() {
			postponedTo = lastExpiry
		}
	}
	if postponedTo == NeverExpires { // the output may still be published, or its other files get a retention
		postponedTo = t.Time().Add(max(content.Policy.Retention, minExpiryDelay))
	}
	t.SetExpiryTime(&content, postponedTo)
	if t.WriteContent(&content); postponedTo != 0 || unit.Path == "" {
		return nil
	}
	fileMarks, err := t.EncodeFileMarks(unit)
	if err := cmp.Or(err, t.AbortUploadsWithMarksIn(unit), t.RecordRemoval(unit, "")); err != nil {
		return err
	}
	t.WriteTombstone(unit, "")
	t.Expired = append(t.Expired, unit)
	return t.MoveToTrash(unit, false, fileMarks...)
}

package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A file whose retention has ended moves to the trash, and loses its expiry so that a restore lasts.
// A published output moves as a whole, once the retention of its last file has ended.

const (
	neverExpires Time = math.MaxInt64
	// minExpiryDelay bounds how often the expiry of a file that must stay with its output is postponed.
	minExpiryDelay   = time.Minute
	maxCachedOutputs = 4096
)

// ScanExpired iterates over the saved contents whose retention has ended.
func (r *reader) ScanExpired() Scan[exnode.ContentID] {
	keys := rowstore.WithPrefix(newKey(tableExpiry)).EndBefore(encodeExpiryKey(Content{ExpiresAt: r.time + 1}))
	return rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (exnode.ContentID, error) { return decodeContentID(suffix[8:]), nil })
}

// setExpiryTime takes zero for never. The caller must call writeContent afterwards.
func (t *transaction) setExpiryTime(content *Content, expiresAt Time) {
	if content.ExpiresAt != 0 {
		t.deleteRow(encodeExpiryKey(*content))
	}
	if content.ExpiresAt = expiresAt; expiresAt == 0 {
		content.Policy.Retention = 0
	} else {
		t.setRow(encodeExpiryKey(*content), nil)
	}
}

// findExpiryUnit returns the published output that a saved content lies in, or else its file. The result is zero if no path leads to it.
func (a *Access) findExpiryUnit(content Content) (Entry, error) {
	path, isLive, err := a.reader.GetContentPath(content)
	if !isLive {
		return Entry{}, err
	}
	unit, _, err := a.GetEntry(path)
	if outputPath := unit.GetOutputPath(); err == nil && outputPath != "" {
		unit, _, err = a.GetEntry(outputPath)
	}
	return unit, err
}

// ExpiryPlanner reads the files of an output for a command, which could not afford that. It is safe for concurrent use.
type ExpiryPlanner struct {
	lastExpiries *lru.Cache[outputVersion, Time]
}

type outputVersion struct {
	directory DirectoryID
	version   Revision
}

// NewExpiryPlanner returns a planner that has read no output yet.
func NewExpiryPlanner() ExpiryPlanner {
	cache, _ := lru.New[outputVersion, Time](maxCachedOutputs) // it fails only for a size below 1
	return ExpiryPlanner{cache}
}

// PlanCommand returns the command that expires results of ScanExpired.
func (p ExpiryPlanner) PlanCommand(view *View, contents []uint64) (*pb.Command, error) {
	command, access := &pb.ExpireFilesCommand{Contents: contents}, view.NewAccess(nil)
	isPlanned := map[DirectoryID]bool{0: true} // zero stands for a unit that is no directory
	for _, id := range contents {
		content, contentErr := view.RequireContent(exnode.ContentID(id))
		unit, err := access.findExpiryUnit(content)
		if err = cmp.Or(contentErr, err); err == nil && !isPlanned[unit.Directory] {
			var output *pb.ExpireFilesCommand_Output
			output, err = p.planOutput(view, unit)
			command.Outputs, isPlanned[unit.Directory] = append(command.Outputs, output), true
		}
		if err != nil {
			return nil, err
		}
	}
	return &pb.Command{Operation: &pb.Command_ExpireFiles{ExpireFiles: command}}, nil
}

func (p ExpiryPlanner) planOutput(view *View, output Entry) (*pb.ExpireFilesCommand_Output, error) {
	tree, err := view.GetTree(output)
	if err != nil {
		return nil, err
	}
	version := outputVersion{output.Directory, tree.Version}
	lastExpiry, isCached := p.lastExpiries.Get(version)
	if !isCached {
		for file, err := range view.NewAccess(nil).ScanFiles(output, "") {
			if err != nil {
				return nil, err
			}
			lastExpiry = max(lastExpiry, cmp.Or(file.ExpiresAt, neverExpires))
		}
		p.lastExpiries.Add(version, lastExpiry)
	}
	return &pb.ExpireFilesCommand_Output{Path: []byte(output.Path), Version: uint64(tree.Version), LastExpiryTime: int64(lastExpiry)}, nil
}

func (t *transaction) expireFiles(command *pb.ExpireFilesCommand) error {
	for _, id := range command.GetContents() {
		content, _, err := t.GetContent(exnode.ContentID(id))
		switch {
		case err != nil || content.ExpiresAt == 0 || content.ExpiresAt > t.time:
		case t.predatesFormat(5):
			err = t.deleteExpiredFile(content)
		case t.isBatchFull():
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
func (t *transaction) expireContent(content Content, outputs []*pb.ExpireFilesCommand_Output) error {
	unit, err := t.access.findExpiryUnit(content)
	if err != nil {
		return err
	}
	var postponedTo Time
	if t.isStagedPath(unit.Path) {
		postponedTo = neverExpires
	} else if unit.IsDirectory() {
		version, err := t.getTreeVersion(unit)
		index := slices.IndexFunc(outputs, func(output *pb.ExpireFilesCommand_Output) bool { return string(output.GetPath()) == unit.Path })
		if err != nil || index < 0 || Revision(outputs[index].GetVersion()) != version {
			return err
		} else if lastExpiry := Time(outputs[index].GetLastExpiryTime()); lastExpiry > t.time {
			postponedTo = lastExpiry
		}
	}
	if postponedTo == neverExpires { // the output may still be published, or its other files get a retention
		postponedTo = t.time.Add(max(content.Policy.Retention, minExpiryDelay))
	}
	t.setExpiryTime(&content, postponedTo)
	if t.writeContent(&content); postponedTo != 0 || unit.Path == "" {
		return nil
	}
	fileMarks, err := t.encodeFileMarks(unit)
	if err := cmp.Or(err, t.abortUploadsWithMarksIn(unit), t.recordRemoval(unit, "")); err != nil {
		return err
	}
	t.writeTombstone(unit, "")
	t.expired = append(t.expired, unit)
	return t.moveToTrash(unit, false, fileMarks...)
}

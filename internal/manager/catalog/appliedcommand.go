package catalog

import (
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// AppliedCommand is a command that has taken effect. The sizes are before replication.
type AppliedCommand struct {
	Command *pb.Command
	Result  *pb.CommandResult
	// SavedBytes is the length of the new extents, and TrashedBytes the growth of the trash.
	SavedBytes, TrashedBytes int64
	// TreeBytes is the size of the file or tree that a move, task or rule applies to.
	TreeBytes int64
}

// reportOwnCommand precedes the commit of t. It reads nothing through t, whose cache and work must be the same on every manager.
func (s *Store) reportOwnCommand(t *transaction, command *pb.Command, result *pb.CommandResult) {
	if command.GetProposerId() != s.proposerID || s.config.OnOwnCommand == nil {
		return
	}
	applied := AppliedCommand{Command: command, Result: result, SavedBytes: t.insertedBytes, TrashedBytes: t.charges.space.trash.CountBytes()}
	path := slices.Concat(command.GetMove().GetSource(), command.GetStartTask().GetPath(), command.GetAddRule().GetScope().GetPath())
	if len(path) > 0 {
		before := &reader{rows: rowstore.Reader{Source: s.db}, state: s.state}
		root, _, _ := before.GetEntry(string(path)) // the command has read the same rows
		totals, _ := before.countTree(root)
		applied.TreeBytes = totals.Bytes
	}
	s.config.OnOwnCommand(applied)
}

package catalog

import (
	"slices"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// AppliedCommand is a command that has taken effect. The sizes are before replication.
// A retry, whose Result is marked as replayed, has none: the manager that applied it first may have crashed before it could report it.
type AppliedCommand struct {
	Command *pb.Command
	Result  *pb.CommandResult
	// SavedBytes is the length of the new extents, and TrashedBytes the growth of the trash.
	SavedBytes, TrashedBytes int64
	// TreeBytes is the size of the file or tree that a move, task or rule applies to.
	TreeBytes int64
	// ExpiredBytes has the size of each file or output whose retention the command has ended, by its path.
	ExpiredBytes map[string]int64
}

// reportOwnCommand precedes the commit of t. It reads nothing through t, whose cache and work must be the same on every manager.
func (s *Store) reportOwnCommand(t *transaction, command *pb.Command, result *pb.CommandResult) {
	if command.GetProposerId() != s.proposerID || s.config.OnOwnCommand == nil || result.GetErrorCode() != 0 {
		return
	}
	applied := AppliedCommand{Command: command, Result: result, SavedBytes: t.InsertedBytes, TrashedBytes: t.trashedBytes}
	path := slices.Concat(command.GetMove().GetSource(), command.GetStartTask().GetPath(), command.GetAddRule().GetScope().GetPath())
	before := s.state.withRows(s.db)
	if len(t.Expired) > 0 {
		applied.ExpiredBytes = map[string]int64{}
	}
	for _, entry := range t.Expired {
		totals, _ := before.CountTree(entry) // the command has read the same rows
		applied.ExpiredBytes[entry.Path] = totals.Bytes
	}
	if len(path) > 0 && !result.GetReplayed() {
		root, _, _ := before.GetEntry(string(path)) // the command has read the same rows
		totals, _ := before.CountTree(root)
		applied.TreeBytes = totals.Bytes
	}
	s.config.OnOwnCommand(applied)
}

package consensus

import "io"

// Entry is one committed log entry.
type Entry struct {
	// Index increases with every entry. It jumps far ahead when a group is
	// rebuilt, past every index that the previous group can have used.
	Index uint64
	// Command is the argument of Propose. An empty Command only advances the
	// applied index.
	Command []byte
	// Decoded is the result of StateMachine.Decode for Command, or nil.
	Decoded any
}

// StateMachine is the deterministic state that a group replicates.
//
// Apply, Install and Restore are never called concurrently. AppliedIndex, Sync and
// Snapshot may be called concurrently with Apply.
type StateMachine interface {
	// AppliedIndex returns the Index of the last applied entry, or 0 for an
	// empty state.
	AppliedIndex() uint64

	// Decode does the part of applying command that needs no state, while Apply works on earlier entries. It may return nil.
	Decode(command []byte) any

	// Apply applies entries in order and returns one result for each, which
	// Propose returns to the proposer. An entry's effects and its Index must be
	// stored atomically, but need not be synced. A rejected command is a
	// result; an error is a storage failure and stops the node.
	Apply(entries []Entry) ([]any, error)

	// Sync makes every entry applied so far durable. The log is truncated only
	// after Sync.
	Sync() error

	// Snapshot captures the current state without blocking Apply.
	Snapshot() (Snapshot, error)

	// Install replaces the whole state, including the applied index, with the files that hold each output
	// of Snapshot.WritePart, and makes it durable. After a crash the state must be the old one, the new one, or empty.
	Install(partPaths []string) error

	// Restore is Install for a backup, which is the output of Snapshot.WriteTo.
	Restore(backup io.Reader) error
}

// Snapshot is an immutable view of a StateMachine.
type Snapshot interface {
	// AppliedIndex returns the Index of the last entry that the view includes.
	AppliedIndex() uint64
	// CountParts returns the number of parts in which the state goes to another member.
	CountParts() int
	// WritePart streams one part in bounded memory. It may be repeated, and called for several parts at once.
	WritePart(index int, destination io.Writer) error
	// VerifyParts is called once every part has been written. It fails if they are not the whole state.
	VerifyParts() error
	// WriteTo streams a backup of the state in bounded memory.
	io.WriterTo
	io.Closer
}

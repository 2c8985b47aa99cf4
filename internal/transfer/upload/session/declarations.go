package session

import (
	"slices"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxDeclarationWeight bounds the rows that one request writes. A name weighs 1, and a directory directoryWeight.
	maxDeclarationWeight = 1 << 14
	directoryWeight      = 8
	// undeclaredRest is as in [pb.Declaration].
	undeclaredRest = "./"
)

// DeclaredFile is what a placeholder shows of the source of a missing name.
type DeclaredFile struct {
	Size, ModTimeSeconds int64
}

// Declaration is a [pb.Declaration] of any length, with the commit of its directory.
type Declaration struct {
	Path                                  string
	Commit                                *pb.FileCommit
	Names, ConfirmedNames, WithdrawnNames []string
	Expectation                           pb.Expectation
	// Files describes the files among Names, where they are known.
	Files map[string]DeclaredFile
	// IsComplete states that the source has no unsaved entry but Names, whatever earlier uploads have left undeclared.
	IsComplete bool
	// HasUnknownNames overrides that for a source that cannot be listed, and leaves the directory unfinished.
	HasUnknownNames bool

	applied chan struct{} // closed once the fields below are final; nil if there was nothing to send
	saved   Saved
	err     error
}

// Wait returns once the catalog has applied a declaration that was passed to StartDeclarations.
func (d *Declaration) Wait() (Saved, error) {
	if d.applied != nil {
		<-d.applied
	}
	return d.saved, d.err
}

// IsEmpty reports whether the declaration needs no request.
func (d *Declaration) IsEmpty() bool {
	return d.Commit == nil && len(d.Names)+len(d.ConfirmedNames)+len(d.WithdrawnNames) == 0 && d.Expectation == 0 && !d.IsComplete && !d.HasUnknownNames
}

// takeUpdate moves up to nameLimit names into an update. It reports whether that is the last one.
func (d *Declaration) takeUpdate(nameLimit int) (_ *pb.FileUpdate, nameCount int, isLast bool) {
	takeNames := func(names *[]string) (taken [][]byte) {
		for ; len(*names) > 0 && nameCount < nameLimit; *names, nameCount = (*names)[1:], nameCount+1 {
			taken = append(taken, []byte((*names)[0]))
		}
		return taken
	}
	message := &pb.Declaration{WithdrawnNames: takeNames(&d.WithdrawnNames), ConfirmedNames: takeNames(&d.ConfirmedNames), Names: takeNames(&d.Names), Expectation: d.Expectation}
	for _, name := range message.GetNames() {
		file := d.Files[string(name)]
		message.Sizes, message.ModTimes = append(message.Sizes, file.Size), append(message.ModTimes, file.ModTimeSeconds)
	}
	update := &pb.FileUpdate{Path: []byte(d.Path), Commit: d.Commit, Declaration: message}
	if isLast = nameCount < nameLimit; !isLast || d.HasUnknownNames {
		message.Names, d.IsComplete = append(message.Names, []byte(undeclaredRest)), true
	} else if d.IsComplete {
		message.ConfirmedNames = append(message.ConfirmedNames, []byte(undeclaredRest))
	}
	return update, nameCount, isLast
}

// StartDeclarations takes over declarations, and has them applied in order.
func (s *Session) StartDeclarations(declarations []*Declaration) {
	declarations = slices.DeleteFunc(slices.Clone(declarations), (*Declaration).IsEmpty)
	for _, declaration := range declarations {
		declaration.applied = make(chan struct{})
		s.completion.addUpdate()
	}
	go func() {
		for len(declarations) > 0 {
			declarations = s.sendDeclarations(declarations)
		}
	}()
}

// sendDeclarations sends one request, and returns the declarations that it has not finished.
func (s *Session) sendDeclarations(declarations []*Declaration) (rest []*Declaration) {
	var batch []*queuedUpdate
	finishedCount := 0
	for weight, pathBytes := 0, 0; weight < maxDeclarationWeight && pathBytes < maxSaveRequestBytes && finishedCount < len(declarations); {
		update, nameCount, isLast := declarations[finishedCount].takeUpdate(maxDeclarationWeight - weight)
		batch, weight, pathBytes = append(batch, s.newQueuedUpdate(s.ctx, update, 0)), weight+directoryWeight+nameCount, pathBytes+len(update.GetPath())
		if isLast {
			finishedCount++
		} else {
			s.completion.addUpdate()
		}
	}
	s.sendBatch(batch)
	for index, queued := range batch {
		declaration := declarations[index]
		if reply := queued.waitForReply(); declaration.err == nil {
			declaration.saved, declaration.err = reply.getSaved(), reply.getError()
		}
		if index < finishedCount {
			close(declaration.applied)
		}
	}
	return declarations[finishedCount:]
}

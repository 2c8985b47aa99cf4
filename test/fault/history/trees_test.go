package history

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestTreeModel(t *testing.T) {
	const upload = SlotCount // the name of tree 0
	put := TreeOperation{Kind: PutTree, Name: upload, Outcome: Succeeded}
	failedPut := TreeOperation{Kind: PutTree, Name: upload, Outcome: Conflict}
	putSecond := TreeOperation{Kind: PutTree, Name: upload + 1, Tree: 1, Outcome: Succeeded}
	move := func(name int, outcome Outcome) TreeOperation {
		return TreeOperation{Kind: MoveTree, Name: name, Destination: 0, Outcome: outcome}
	}
	request := func(kind OperationKind, name int, outcome Outcome) TreeOperation {
		return TreeOperation{Kind: kind, Name: name, Outcome: outcome}
	}
	list := func(listing Listing) TreeOperation {
		return TreeOperation{Kind: ListProject, Outcome: Succeeded, Listing: &listing}
	}
	finished, unfinished := ListedTree{Exists: true, IsFinished: true}, ListedTree{Exists: true}
	makePrivate := TreeOperation{Kind: ChangeMode, Name: upload, IsPrivate: true, Outcome: Succeeded}
	getAsColleague := func(outcome Outcome) TreeOperation {
		return TreeOperation{Kind: GetTree, Name: upload, IsForeign: true, Outcome: outcome}
	}
	removeSlot := request(RemoveTree, 0, Succeeded)

	// After each prefix, the legal operation must be accepted and the illegal one rejected.
	for name, test := range map[string]struct {
		prefix         []TreeOperation
		legal, illegal TreeOperation
	}{
		"a move is atomic":             {[]TreeOperation{put, move(upload, Succeeded)}, list(Listing{0: finished}), list(Listing{0: finished, upload: finished})},
		"an unknown move loses none":   {[]TreeOperation{put, move(upload, Unknown)}, list(Listing{0: finished}), list(Listing{})},
		"a move replaces no tree":      {[]TreeOperation{put, putSecond, move(upload, Succeeded)}, move(upload+1, Occupied), move(upload+1, Succeeded)},
		"a removal takes effect":       {[]TreeOperation{put, request(RemoveTree, upload, Succeeded)}, request(GetTree, upload, NotFound), request(GetTree, upload, Succeeded)},
		"a mark moves with its tree":   {[]TreeOperation{failedPut, list(Listing{upload: unfinished}), move(upload, Succeeded)}, request(FollowTree, 0, Conflict), request(FollowTree, 0, Succeeded)},
		"a finished tree is readable":  {[]TreeOperation{put}, request(GetTree, upload, Succeeded), request(GetTree, upload, Conflict)},
		"the trash keeps a tree":       {[]TreeOperation{put, move(upload, Succeeded), removeSlot}, request(RestoreTree, 0, Succeeded), request(RestoreTree, 0, NotFound)},
		"a private tree is unreadable": {[]TreeOperation{put, makePrivate}, getAsColleague(Denied), getAsColleague(Succeeded)},
		"a public tree is readable":    {[]TreeOperation{put}, getAsColleague(Succeeded), getAsColleague(Denied)},
		"the latest removal is restored": {
			[]TreeOperation{put, putSecond, move(upload, Succeeded), removeSlot, move(upload+1, Succeeded), removeSlot, request(RestoreTree, 0, Succeeded)},
			TreeOperation{Kind: GetTree, Tree: 1, Outcome: Succeeded}, request(GetTree, 0, Succeeded),
		},
	} {
		for expected, last := range map[porcupine.CheckResult]TreeOperation{porcupine.Ok: test.legal, porcupine.Illegal: test.illegal} {
			operations := slices.Concat(test.prefix, []TreeOperation{last})
			for index := range operations {
				operations[index].Interval = Interval{time.Duration(2 * index), time.Duration(2*index + 1)}
			}
			require.Equal(t, expected, searchTreeLinearization(operations, false), name)
			if expected == porcupine.Illegal {
				require.Equal(t, operations[len(operations)-1], findFirstImpossibleResult(operations, false), name)
			}
		}
	}
}

func TestShortageExcusesOnlyTheTreeRequestsThatItPrevents(t *testing.T) {
	repeat := func(kind OperationKind, outcome Outcome, count int) []TreeOperation {
		return slices.Repeat([]TreeOperation{{Kind: kind, Outcome: outcome}}, count)
	}
	uploads, refusedUploads := repeat(PutTree, Succeeded, TreesPerProject), repeat(PutTree, Refused, 5*TreesPerProject)
	for name, test := range map[string]struct {
		operations  []TreeOperation
		hasShortage bool
		isAccepted  bool
	}{
		"no tree to move":            {slices.Concat(refusedUploads, repeat(MoveTree, NotFound, 1)), true, true},
		"trees, but no move":         {slices.Concat(uploads, refusedUploads, repeat(MoveTree, NotFound, 1)), true, false},
		"no room to restore":         {slices.Concat(uploads, repeat(RestoreTree, Refused, 1)), true, true},
		"a move needs no room":       {slices.Concat(uploads, repeat(MoveTree, Refused, 1)), true, false},
		"refusals with ample space":  {slices.Concat(uploads, refusedUploads), false, false},
		"refusals during a shortage": {slices.Concat(uploads, refusedUploads), true, true},
	} {
		h, result := &History{TreeOperations: test.operations}, Result{}
		if test.hasShortage {
			h.Shortages = []Interval{{0, 1}}
		}
		h.checkTreeAvailability(&result)
		require.Equal(t, test.isAccepted, len(result.Violations) == 0, name)
	}
}

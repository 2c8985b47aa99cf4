package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

// A project is a directory in which a few clients race on a few trees. It has SlotCount names that any tree can
// be moved to, and one more name for each tree, to which only that tree is uploaded. Projects are independent.
const (
	SlotCount       = 3
	TreesPerProject = 12
	NameCount       = SlotCount + TreesPerProject
)

// The kinds of operation on trees.
const (
	PutTree     OperationKind = "put -r"
	GetTree     OperationKind = "get -r"
	FollowTree  OperationKind = "follow"
	ListProject OperationKind = "ls -r"
	MoveTree    OperationKind = "mv"
	RemoveTree  OperationKind = "rm -r"
	RestoreTree OperationKind = "restore"
	ChangeMode  OperationKind = "chmod"

	// A PutTree is not atomic. The model has its start, and takes the PutTree itself for its end.
	startUpload OperationKind = "start"
)

// TreeOperation is one request in a project, and its result.
type TreeOperation struct {
	Interval
	Project int
	Kind    OperationKind
	// Name is the index of the name that the request is about. Destination is that of a move's.
	Name, Destination int
	// IsPrivate is the mode that ChangeMode sets. IsForeign means that a user other than the owner sent the request.
	IsPrivate, IsForeign bool `json:",omitempty"`
	IsFinal              bool `json:",omitempty"` // as in Operation
	// IsInitial marks an upload from before the pool was filled and the faults began.
	IsInitial bool

	Outcome Outcome
	Error   string `json:",omitempty"`
	// Tree is the index of the tree that was uploaded or downloaded.
	Tree    int
	Listing *Listing `json:",omitempty"`

	// isRaced means that a change of the same name overlaps the request.
	isRaced bool
}

// Listing is what a project holds under each name.
type Listing [NameCount]ListedTree

// ListedTree is one name of a Listing. Tree and IsPrivate are set only if the tree is finished.
type ListedTree struct {
	Exists, IsFinished, IsPrivate bool
	Tree                          int
}

func (o TreeOperation) isRead() bool {
	return o.Kind == GetTree || o.Kind == FollowTree || o.Kind == ListProject
}

// treeState is the state of one tree. The zero value is a tree that has not been uploaded.
type treeState struct {
	// While isUploading, the directory can appear, and then be finished, at any moment.
	isUploading, isBegun, isFinished, isPrivate, isMerged, isEvicted bool
	name                                                             int
	// trashRank is positive in the trash, and highest for the latest removal from a name.
	trashRank int
}

// projectState is the model's state, by tree.
type projectState [TreesPerProject]treeState

// findTree returns the index of the tree that has name, or -1.
func (s projectState) findTree(name int) int {
	return slices.IndexFunc(s[:], func(tree treeState) bool { return tree.isBegun && tree.name == name && tree.trashRank == 0 })
}

// findLatestRemoval returns the index and the rank of the last tree in the trash that had name, or -1 and 0.
func (s projectState) findLatestRemoval(name int) (latest, rank int) {
	latest = -1
	for index, tree := range s {
		if tree.name == name && !tree.isEvicted && tree.trashRank > rank {
			latest, rank = index, tree.trashRank
		}
	}
	return latest, rank
}

func (s projectState) buildListing() (listing Listing) {
	for index, tree := range s {
		if tree.isBegun && tree.trashRank == 0 {
			listing[tree.name].Exists = true
			if tree.isFinished {
				listing[tree.name] = ListedTree{Exists: true, IsFinished: true, IsPrivate: tree.isPrivate, Tree: index}
			}
		}
	}
	return listing
}

// transition is one way in which a request can end.
type transition struct {
	outcome Outcome
	next    projectState
}

// listTransitions is the sequential specification of a project. If mayEvict is set, any tree may have left the trash.
func (s projectState) listTransitions(operation TreeOperation, mayEvict bool) []transition {
	next, index := s, s.findTree(operation.Name)
	switch {
	case operation.Kind == ListProject:
		if operation.Listing == nil || *operation.Listing != s.buildListing() {
			return nil
		}
	case operation.Kind == RestoreTree:
		return s.listRestoreTransitions(operation.Name, mayEvict)
	case index < 0:
		return []transition{{NotFound, s}}
	case operation.isRead():
		return s.listDownloadTransitions(operation, index)
	case operation.Kind == MoveTree:
		return s.listMoveTransitions(index, operation.Destination)
	case operation.Kind == ChangeMode:
		next[index].isPrivate = operation.IsPrivate
	case operation.Kind == RemoveTree:
		_, rank := s.findLatestRemoval(operation.Name)
		next[index].trashRank = rank + 1
	}
	return []transition{{Succeeded, next}}
}

func (s projectState) listDownloadTransitions(operation TreeOperation, index int) []transition {
	switch tree := s[index]; {
	case !tree.isFinished && operation.IsForeign: // a directory is private until its upload has set its mode
		return []transition{{Conflict, s}, {Denied, s}}
	case !tree.isFinished:
		return []transition{{Conflict, s}}
	case tree.isPrivate && operation.IsForeign:
		return []transition{{Denied, s}}
	case index == operation.Tree:
		return []transition{{Succeeded, s}}
	default:
		return nil
	}
}

func (s projectState) listMoveTransitions(index, destination int) []transition {
	next, occupant := s, s.findTree(destination)
	next[index].name = destination
	switch {
	case occupant < 0:
		return []transition{{Succeeded, next}}
	case s[occupant].isFinished && s[index].isFinished:
		return []transition{{Occupied, s}}
	default: // an unfinished tree may lack the files that would clash, and the merged tree is then unfinished
		next[index] = treeState{isBegun: true, isMerged: true, isEvicted: true, trashRank: 1}
		next[occupant] = treeState{isBegun: true, isMerged: true, name: destination}
		return []transition{{Occupied, s}, {Succeeded, next}}
	}
}

func (s projectState) listRestoreTransitions(name int, mayEvict bool) (transitions []transition) {
	isOccupied := s.findTree(name) >= 0
	if isOccupied {
		transitions = append(transitions, transition{Occupied, s})
	}
	index, _ := s.findLatestRemoval(name)
	if index < 0 {
		return append(transitions, transition{NotFound, s})
	}
	if restored := s; !isOccupied {
		restored[index].trashRank = 0
		transitions = append(transitions, transition{Succeeded, restored})
	}
	if mayEvict {
		s[index].isEvicted = true
		transitions = append(transitions, s.listRestoreTransitions(name, mayEvict)...)
	}
	return transitions
}

// advanceUpload returns s and the later states that an upload can reach by itself at name. One whose files
// are all saved can finish after a move. Advancing only for an operation that can see it keeps uploads out of the search.
func (s projectState) advanceUpload(name int) []projectState {
	states := []projectState{s}
	if tree := name - SlotCount; tree >= 0 && s[tree].isUploading && !s[tree].isBegun {
		s[tree].isBegun, s[tree].name = true, name
		states = append(states, s)
	}
	if tree := s.findTree(name); tree >= 0 && s[tree].isUploading && !s[tree].isFinished {
		s[tree].isFinished = true
		states = append(states, s)
	}
	return states
}

// advanceUploads returns the states in which the operation can find the project.
func (s projectState) advanceUploads(operation TreeOperation) []projectState {
	if operation.Listing == nil {
		return s.advanceUpload(operation.Name)
	}
	for name, listed := range operation.Listing {
		states := s.advanceUpload(name)
		s = states[max(0, slices.IndexFunc(states, func(next projectState) bool { return next.buildListing()[name] == listed }))]
	}
	return []projectState{s}
}

// listUploadEnds returns the states that can follow the end of an upload. One that failed may still have finished its tree.
func (s projectState) listUploadEnds(operation TreeOperation) (states []any) {
	for _, next := range s.advanceUpload(operation.Name) {
		tree := &next[operation.Tree]
		mayFinish := tree.isBegun && tree.isUploading
		tree.isUploading = false
		if operation.Outcome != Succeeded {
			states = append(states, next)
		}
		if tree.isFinished = tree.isFinished || mayFinish; tree.isFinished || tree.isMerged {
			states = append(states, next)
		}
	}
	return states
}

// listNextStates returns the states that can follow the operation, or none if its result is impossible.
func (s projectState) listNextStates(operation TreeOperation, mayEvict bool) (states []any) {
	switch operation.Kind {
	case startUpload:
		s[operation.Tree].isUploading = true
		return []any{s}
	case PutTree:
		return s.listUploadEnds(operation)
	}
	for _, current := range s.advanceUploads(operation) {
		if operation.Outcome == Unknown || operation.Outcome == Refused || operation.isRead() && operation.isRaced && operation.Outcome == Conflict {
			states = append(states, current)
		}
		for _, transition := range current.listTransitions(operation, mayEvict) {
			if operation.Outcome == Unknown || transition.outcome == operation.Outcome {
				states = append(states, transition.next)
			}
		}
	}
	return states
}

// checkTrees requires one order of all the requests in each project.
func (h *History) checkTrees(result *Result) {
	projects := make(map[int][]TreeOperation)
	for _, operation := range h.TreeOperations {
		projects[operation.Project] = append(projects[operation.Project], operation)
	}
	for project, operations := range projects {
		verdict := searchTreeLinearization(operations, !h.HasAmpleSpace)
		var first TreeOperation
		if verdict == porcupine.Illegal {
			first = findFirstImpossibleResult(operations, !h.HasAmpleSpace)
		}
		result.require(verdict == porcupine.Ok, "the %d operations in project %d: %s at %+v", len(operations), project, verdict, first)
	}
}

func searchTreeLinearization(operations []TreeOperation, mayEvict bool) porcupine.CheckResult {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{projectState{}} },
		Step: func(state, operation, _ any) []any {
			return state.(projectState).listNextStates(operation.(TreeOperation), mayEvict)
		},
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), convertTreeOperations(operations), searchTimeout)
}

// findFirstImpossibleResult returns the operation whose result makes an illegal history illegal.
func findFirstImpossibleResult(operations []TreeOperation, mayEvict bool) TreeOperation {
	operations = slices.SortedFunc(slices.Values(operations), func(a, b TreeOperation) int { return cmp.Compare(a.To, b.To) })
	return operations[sort.Search(len(operations)-1, func(last int) bool {
		prefix := slices.Clone(operations[:last+1])
		for _, pending := range operations[last+1:] {
			pending.Outcome = Unknown
			if pending.From <= operations[last].To {
				prefix = append(prefix, pending)
			}
		}
		return searchTreeLinearization(prefix, mayEvict) == porcupine.Illegal
	})]
}

func convertTreeOperations(operations []TreeOperation) (calls []porcupine.Operation) {
	addCall := func(operation TreeOperation, from, to time.Duration) {
		calls = append(calls, porcupine.Operation{Input: operation, Call: int64(from), Return: int64(to)})
	}
	for _, operation := range operations {
		operation.isRaced = slices.ContainsFunc(operations, operation.mayBeDisturbedBy)
		switch {
		case operation.Kind == PutTree:
			addCall(TreeOperation{Kind: startUpload, Tree: operation.Tree}, operation.From, operation.From)
			if operation.Outcome != Unknown {
				addCall(operation, operation.To, operation.To)
			}
		case operation.Outcome == Missing: // the client could not reach the depots; the final reads show a real loss
		case operation.Outcome != Unknown:
			addCall(operation, operation.From, operation.To)
		case !operation.isRead():
			addCall(operation, operation.From, math.MaxInt64)
		}
	}
	return calls
}

// mayBeDisturbedBy reports whether change may have altered what o reads while o was in progress.
func (o TreeOperation) mayBeDisturbedBy(change TreeOperation) bool {
	isConcurrent := change.Outcome == Unknown && change.From <= o.To || change.Outcome == Succeeded && change.overlaps(o.Interval)
	isRelated := o.Kind == ListProject || change.Name == o.Name || change.Kind == MoveTree && change.Destination == o.Name
	return !change.isRead() && isConcurrent && isRelated
}

// CountTreeOutcomes counts the operations on trees by kind and outcome, apart from the initial uploads.
func (h *History) CountTreeOutcomes() map[OperationKind]map[Outcome]int {
	counts := make(map[OperationKind]map[Outcome]int)
	for _, operation := range h.TreeOperations {
		if operation.IsInitial {
			continue
		}
		if counts[operation.Kind] == nil {
			counts[operation.Kind] = make(map[Outcome]int)
		}
		counts[operation.Kind][operation.Outcome]++
	}
	return counts
}

// checkTreeAvailability keeps checkTrees from passing because nothing succeeded, or because the final state went unread.
//
// As for files, a refusal during a shortage is a right answer, and other refusals must be rare. If the pool has
// refused nearly all uploads, so that not even one project was filled, the other requests may never find a tree.
func (h *History) checkTreeAvailability(result *Result) {
	dueRefusalCounts := make(map[OperationKind]int)
	for _, operation := range h.TreeOperations {
		needsSpace := operation.Kind == PutTree || operation.Kind == RestoreTree
		if needsSpace && operation.Outcome == Refused && slices.ContainsFunc(h.Shortages, operation.overlaps) {
			dueRefusalCounts[operation.Kind]++
		}
	}
	outcomes := h.CountTreeOutcomes()
	uploadCount := outcomes[PutTree][Succeeded]
	lacksTrees := uploadCount < TreesPerProject && dueRefusalCounts[PutTree] > uploadCount
	for kind, counts := range outcomes {
		isExcused := dueRefusalCounts[kind] > 0 || lacksTrees
		result.require(counts[Succeeded] > 0 || isExcused, "no %s request succeeded: %v", kind, counts)
		answered := counts[Succeeded] + counts[NotFound] + counts[Conflict] + counts[Occupied] + dueRefusalCounts[kind]
		result.require(answered >= 9*(counts[Refused]-dueRefusalCounts[kind]), "over 10%% of %s requests were refused without a shortage: %v", kind, counts)
	}
	for _, operation := range h.TreeOperations {
		if operation.IsFinal {
			result.require(operation.Outcome == Succeeded, "%+v", operation)
		}
	}
}

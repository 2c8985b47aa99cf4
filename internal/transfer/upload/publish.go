package upload

import (
	"fmt"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file is the publish stage. It compares an output with the cluster, and seals it if exactly its entries are staged.

type outputState int

const (
	outputUnsealed outputState = iota
	outputSealed               // and waits for other parts
	outputPublished
)

// candidate is one survey of an output. The stage reads only the fields of the output that never change.
type candidate struct {
	*output
	entries             []*localsource.Entry // each directory before its contents
	surveyedChangeCount int                  // only in a watch
	// compared has the last comparisons of the entries. findUnchanged takes them to be those with the published output.
	compared []task
	// stagedVersion, if set, is that of the staged tree before its comparison. Other shards may change that tree.
	stagedVersion exnode.Version
	// sealedPath is set if this part has sealed the output, which then waits there for the others.
	sealedPath string
	// isInherited means that this attempt has not changed the output, and that the caller has not declared the output complete.
	isComplete, isFromAttempt, isInherited bool
	// isAwaited means that another part has sealed a new version, which needs this one.
	isAwaited bool
	// mayBeHalfDeleted means that the last change before the watch began may have been a deletion.
	mayBeHalfDeleted bool
	// seal has what the signal says. sealOutput adds the rest.
	seal *pb.Seal
	// published is what findUnchanged has found at its path, and sharedCount the number of entries that both have.
	published   remoteStatus
	sharedCount int64
	// isInPublished means that a published output has all of its content, so that it is no killed job's leftover.
	isInPublished bool

	// The stage sets these. unstaged has the files that kept it from sealing.
	result   outputState
	unstaged []*localsource.Entry
	// awaitsShards means that the shares of other shards have kept it from sealing.
	awaitsShards bool
	// isWithheld is the result of mustWithhold.
	isWithheld bool
	// isPrepared means that a shard has committed its directories and discarded its stale entries, and must compare it again.
	isPrepared bool
	err        error
}

// surveyOutput walks o, and reads its marker. The result is empty if o has vanished.
func (p *pipeline) surveyOutput(o *output) ([]*localsource.Entry, error) {
	p.readMarker(o)
	markerWrite := o.markerWrite
	entries, err := collectItems(p.tree.EntriesAt(o.source))
	if p.readMarker(o); !o.markerWrite.Equal(markerWrite) { // the walk may have missed the last writes
		o.markerWrite = time.Time{}
	}
	return slices.DeleteFunc(entries, func(entry *localsource.Entry) bool { return !entry.IsSavable() }), err
}

// recordSurvey takes all entries of o.
func (p *pipeline) recordSurvey(o *output, entries []*localsource.Entry) {
	p.outputs.recordSurvey(o, entries, func(entry *localsource.Entry) time.Time {
		if p.watch != nil {
			return time.Now()
		}
		return entry.ChangeTime().Add(-p.clockOffset)
	})
}

// readMarker returns nil unless o has one.
func (p *put) readMarker(o *output) (marker *localsource.Entry) {
	if o.rule.signal == signalMarker {
		o.markerWrite = time.Time{}
		if marker = p.tree.FindFile(o.name + markerSuffix); marker != nil {
			o.markerWrite = marker.WriteTime()
		}
	}
	return marker
}

// readSignal follows recordSurvey for c and for the rest of its group.
func (p *pipeline) readSignal(c *candidate, end runEnd) {
	c.isComplete, c.sealedPath = p.outputs.isComplete(c.output, end), p.sealedPaths[c.name]
	c.isInherited = end != runIsComplete && p.outputs.isInherited(c.output)
	c.isFromAttempt = p.outputs.isFromAttempt(c.output)
	// A temporary name shows that the job is writing this part again, so the published one must not join the new version.
	c.isAwaited = p.awaitedNames[c.name] && end != runFailed &&
		!slices.ContainsFunc(temporarySuffixes, func(suffix string) bool { return p.outputs.bySource[c.name+suffix] != nil })
	c.mayBeHalfDeleted = end != runIsComplete && (end != runSucceeded || !c.isFromAttempt) && c.newestChange.Before(p.outputs.watchStart) &&
		slices.ContainsFunc(c.entries, func(entry *localsource.Entry) bool { return entry.IsDir() && entry.WriteTime().After(c.newestWrite) })
	c.seal = &pb.Seal{
		Declaration: p.getDeclaration(c.output), HasOlderFiles: end != runIsComplete && !c.isFromAttempt,
		FirstWriteTimeUnixNanos: c.oldestWrite.Add(-p.clockOffset).UnixNano(),
	}
	if p.outputs.hasParts {
		c.seal.Position = p.getPosition(c.output)
		c.seal.NeedsEveryPart = c.isInherited && !c.isInPublished && (c.entries[0].IsDir() || !p.outputs.previousStart.IsZero())
	}
}

// getDeclaration takes a complete output.
func (p *pipeline) getDeclaration(o *output) pb.WholeDeclaration {
	switch {
	case p.options.Atomic:
		return pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC
	case p.watch == nil || o.rule.pattern == nil || !p.outputs.isFromAttempt(o):
		return pb.WholeDeclaration_WHOLE_DECLARATION_UNSPECIFIED
	case o.rule.signal != signalNext && p.outputs.isComplete(o, runGoesOn):
		return pb.WholeDeclaration_WHOLE_DECLARATION_SIGNAL
	default:
		return pb.WholeDeclaration_WHOLE_DECLARATION_NEXT
	}
}

// newTask returns the task that compares entry, of o, with the version of o at remotePath.
func (o *output) newTask(entry *localsource.Entry, remotePath string) task {
	return task{Entry: entry, output: o, remotePath: path.Join(remotePath, entry.RelativePath[len(o.source):])}
}

func (p *pipeline) getPublishedPath(o *output) string { return p.getRemotePath(o.name) }

func (p *pipeline) getStagedPath(c *candidate) string {
	return p.session.GetStagedPath(p.getPublishedPath(c.output))
}

// compareOutputs sets the comparisons of each of candidates, with the version at getPath.
func (p *pipeline) compareOutputs(candidates []*candidate, getPath func(*candidate) string, check replicaCheck) error {
	var tasks []task
	for _, c := range candidates {
		remotePath := getPath(c)
		for _, entry := range c.entries {
			tasks = append(tasks, c.newTask(entry, remotePath))
		}
	}
	tasks, err := p.compareAll(tasks, check)
	for index := 0; index < len(candidates) && err == nil; index++ {
		entryCount := len(candidates[index].entries)
		candidates[index].compared, tasks = tasks[:entryCount], tasks[entryCount:]
	}
	return err
}

func lacksContent(t task) bool { return !t.hasContent() }

// findUnchanged sets the result of each candidate that is sealed or published as it is, and returns the others.
func (p *pipeline) findUnchanged(candidates []*candidate) (changed []*candidate, _ error) {
	sealed := selectItems(candidates, func(c *candidate) bool { return c.sealedPath != "" }) // first, since another part may publish them
	if err := p.compareOutputs(sealed, func(c *candidate) string { return c.sealedPath }, skipReplicas); err != nil {
		return nil, err
	}
	for _, c := range sealed {
		if slices.ContainsFunc(c.compared, lacksContent) {
			c.compared = nil
		} else {
			c.result = outputSealed
		}
	}
	uncompared := selectItems(candidates, func(c *candidate) bool { return c.compared == nil })
	if err := p.compareOutputs(uncompared, func(c *candidate) string { return p.getPublishedPath(c.output) }, skipReplicas); err != nil {
		return nil, err
	}
	for _, c := range candidates {
		c.published = c.compared[0].remote
		c.sharedCount = int64(len(selectItems(c.compared, func(t task) bool { return t.remote.entryCount != 0 })))
		c.isInPublished = c.published.outputPath != "" && !slices.ContainsFunc(c.compared, lacksContent)
		if c.result == outputUnsealed && p.isPublished(c) {
			c.result = outputPublished
		} else if c.result == outputUnsealed {
			changed = append(changed, c)
		}
	}
	return changed, p.discardRepetitions(candidates)
}

// discardRepetitions deletes what was staged of each output that this attempt has written again exactly as it is published.
func (p *pipeline) discardRepetitions(candidates []*candidate) error {
	repeated := selectItems(candidates, func(c *candidate) bool {
		return c.result == outputPublished && c.isComplete && c.isFromAttempt && p.watch != nil
	})
	remotes, err := statItems(p.operation, repeated, p.getStagedPath)
	for index, remote := range remotes {
		if err == nil && remote.Type != "" && !p.hasTemporarySource(repeated[index].name) {
			err = p.session.DiscardStaged(p.ctx, p.getStagedPath(repeated[index]))
		}
	}
	return err
}

// isPublished reports whether c is not worth staging, because it would bring nothing new. The catalog decides about any other.
func (p *pipeline) isPublished(c *candidate) bool {
	remote := c.published
	isSubset := remote.entryCount != int64(len(c.entries))
	switch {
	case slices.ContainsFunc(c.compared, lacksContent):
		return false
	case p.outputs.hasParts: // the other parts of a new version may differ
		isOfAttempt := p.session == nil || uint64(remote.linkRevision) >= p.session.GetRunStatus().GetAttemptRevision()
		return !remote.isUnfinished && (remote.outputPath != "" || !remote.isDirectory) && !c.isAwaited && (c.isInherited || isOfAttempt)
	case isSubset && p.options.Atomic:
		return p.isRemainder(c)
	default: // an unfinished tree becomes an output by a version with all of its entries
		return isSubset || !remote.isUnfinished
	}
}

// isRemainder reports whether c, whose files are all published, is what an interrupted removal has left.
func (p *pipeline) isRemainder(c *candidate) bool {
	files := selectItems(c.compared, func(t task) bool { return t.Mode().IsRegular() })
	return (len(files) > 0 || p.options.RemoveSource) && !slices.ContainsFunc(files, func(t task) bool { return t.saved == nil || !t.saved.isRemainder })
}

// findPublishedEntry returns the path of the first entry below the path of c that matches, or the empty string.
func (p *pipeline) findPublishedEntry(c *candidate, matches func(listing.Entry) bool) (string, error) {
	if !c.published.isDirectory {
		return "", nil
	}
	for remote, err := range p.reader.List(p.ctx, p.getPublishedPath(c.output), listing.Options{Brief: true, Recursive: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			break
		} else if err != nil || matches(remote) {
			return remote.Path, err
		}
	}
	return "", nil
}

// relateToPredecessor completes c.seal. A signal does not speak for the files that the patterns leave out.
func (p *pipeline) relateToPredecessor(c *candidate) error {
	if c.sharedCount == c.published.entryCount {
		c.seal.CoveredLinkRevision = uint64(c.published.linkRevision)
	}
	if p.options.Atomic || !p.options.hasPatterns() {
		return nil
	}
	excludedPath, err := p.findPublishedEntry(c, func(remote listing.Entry) bool {
		return remote.Type != exnode.TypeDirectory && p.tree.IsExcluded(p.getRelativePath(remote.Path))
	})
	if excludedPath != "" {
		c.seal.Declaration = pb.WholeDeclaration_WHOLE_DECLARATION_UNSPECIFIED
	}
	return err
}

// sealOutputs takes complete candidates. Its error is one of the session.
func (p *pipeline) sealOutputs(candidates []*candidate) error {
	if err := p.compareAndSeal(candidates); err != nil {
		return err
	}
	return p.compareAndSeal(selectItems(candidates, func(c *candidate) bool { return c.isPrepared && c.err == nil }))
}

func (p *pipeline) compareAndSeal(candidates []*candidate) error {
	if p.isSharded() {
		remotes, err := statItems(p.operation, candidates, p.getStagedPath)
		if err != nil {
			return err
		}
		for index, remote := range remotes {
			candidates[index].stagedVersion = max(1, remote.Version, remote.Tree.Version)
		}
	}
	if err := p.compareOutputs(candidates, p.getStagedPath, skipReplicas); err != nil {
		return err
	}
	_ = updateEach(candidates, func(c *candidate) error { // each candidate has its error
		if c.err = p.sealOutput(c); c.err != nil {
			c.err = fmt.Errorf("publishing %s: %w", p.getPublishedPath(c.output), c.err)
		}
		c.compared = nil
		return nil
	})
	return p.session.Err()
}

// prepareStaged gives a staged output that has all of its files the directories of its source, and nothing more.
func (p *pipeline) prepareStaged(staged []task) (hasChanged bool, err error) {
	directories := selectItems(staged, func(t task) bool { return t.IsDir() && !t.isUnchanged() })
	for _, t := range directories {
		if err := p.discardOtherType(t); err != nil {
			return true, err
		}
	}
	mayHaveStaleEntries := staged[0].remote.entryCount != int64(len(staged)) || slices.ContainsFunc(staged, lacksContent)
	if mayHaveStaleEntries && staged[0].remote.isDirectory { // first, because a directory's new mode may open them
		if err := p.discardStaleEntries(staged); err != nil {
			return true, err
		}
	}
	declarations := mapItems(directories, func(t task) *session.Declaration {
		attributes, _ := readAttributes(t.Entry) // only a symbolic link can fail
		commit := p.options.newCommit(attributes, 0)
		commit.HasNoStaleEntries = true
		return &session.Declaration{Path: t.remotePath, Commit: commit}
	})
	p.session.StartDeclarations(declarations)
	for _, declaration := range declarations {
		if _, err := declaration.Wait(); err != nil {
			return true, err
		}
	}
	return mayHaveStaleEntries || len(directories) > 0, nil
}

// sealOutput follows the comparison of c with its staged version.
func (p *pipeline) sealOutput(c *candidate) error {
	part := c.seal
	part.EntryCount, part.ByteCount, part.IfVersion = int64(len(c.compared)), 0, uint64(c.stagedVersion)
	for _, t := range c.compared {
		switch part.ByteCount += t.Size(); {
		case t.IsDir() || t.hasContent():
		case p.assignShare(&t) && (t.piece == nil || !p.hasSentPiece(t)):
			c.unstaged = append(c.unstaged, t.Entry)
		default:
			c.awaitsShards = true
		}
	}
	if len(c.unstaged) == 0 && !p.ownsOutput(c.output) {
		c.result = outputPublished // this shard has nothing more to do for it
	}
	if len(c.unstaged) > 0 || c.awaitsShards || c.result == outputPublished {
		return nil
	} else if isWithheld, err := p.mustWithhold(c); isWithheld || err != nil {
		c.isWithheld = isWithheld
		return err
	} else if err := p.relateToPredecessor(c); err != nil {
		return err
	} else if !c.isPrepared {
		hasChanged, err := p.prepareStaged(c.compared)
		if c.isPrepared = hasChanged && p.isSharded(); err != nil || c.isPrepared {
			return err
		}
	}
	result, err := p.session.Seal(p.ctx, p.getPublishedPath(c.output), part, p.isIdenticalToSource)
	switch state := result.GetState(); {
	case connect.CodeOf(err) == connect.CodeAborted && result == nil && p.share.IsDivided(): // another shard has staged something since
		c.awaitsShards = true
	case err != nil:
		return err
	case state == pb.OutputState_OUTPUT_STATE_SEALED:
		c.result = outputSealed
	default:
		c.result = outputPublished
		p.reportPublication(c, result, part.ByteCount)
	}
	return nil
}

func (p *pipeline) reportPublication(c *candidate, result *pb.SealResult, byteCount int64) {
	if result.GetState() == pb.OutputState_OUTPUT_STATE_PUBLISHED {
		p.reportAction(Action{Kind: ActionPublish, LocalPath: c.entries[0].Path, RemotePath: p.getPublishedPath(c.output), Size: byteCount})
	}
	if len(result.GetKeptPath()) > 0 {
		p.sendNotice(fmt.Sprintf("the replaced version of %s has files that may exist nowhere else, and stays as %s", p.getPublishedPath(c.output),
			result.GetKeptPath()))
	}
}

// discardOtherType takes a comparison with a staged path. A directory and a file cannot replace each other.
func (p *pipeline) discardOtherType(t task) error {
	if t.remote.entryCount == 0 || t.remote.isDirectory == t.IsDir() {
		return nil
	}
	return p.session.DiscardStaged(p.ctx, t.remotePath)
}

// discardStaleEntries deletes what is staged of an output beside its present entries.
func (p *pipeline) discardStaleEntries(staged []task) error {
	isPresent := map[string]bool{}
	for _, t := range staged {
		isPresent[t.remotePath] = true
	}
	var stalePaths []string
	for remote, err := range p.reader.List(p.ctx, staged[0].remotePath, listing.Options{Brief: true, Recursive: true}) {
		if err != nil {
			return err
		} else if !isPresent[remote.Path] && isPresent[path.Dir(remote.Path)] {
			stalePaths = append(stalePaths, remote.Path)
		}
	}
	return updateEach(stalePaths, func(stalePath string) error { return p.session.DiscardStaged(p.ctx, stalePath) })
}

// isIdenticalToSource is a [session.CompareFunc].
func (p *pipeline) isIdenticalToSource(finalPath, sealedPath string) (bool, error) {
	entry, err := p.tree.Lookup(p.getRelativePath(finalPath))
	if err != nil {
		return false, err
	}
	compared, err := p.compareAll([]task{{Entry: entry, remotePath: sealedPath}}, skipReplicas)
	return err == nil && compared[0].hasContent(), err
}

// findPublishedSource returns the relative path of the published output that the remote entry of t is or lies in. No
// run replaces its own root.
func (p *pipeline) findPublishedSource(t task) (source string, isPublished bool) {
	outputPath := t.remote.outputPath
	isRoot := outputPath == p.root && p.upload.Run == nil && p.tree.IsDirectory() && p.tree.HasRootEntry()
	return p.getRelativePath(outputPath), isRoot || outputPath != "" && outputPath != p.root && exnode.IsWithin(outputPath, p.root)
}

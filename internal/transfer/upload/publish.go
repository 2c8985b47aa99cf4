package upload

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file is the publish stage. It compares an output with the cluster, and seals it if exactly its entries are staged.

// maxConcurrentSeals is enough for the seals of small outputs to share requests.
const maxConcurrentSeals = 4096

type outputState int

const (
	outputUnsealed outputState = iota
	outputSealed               // and waits for other parts
	outputPublished
)

// candidate is one survey of an output. The stage reads only the fields of the output that never change.
type candidate struct {
	*output
	entries []*localsource.Entry // each directory before its contents
	// compared has the entries' comparisons with the published output. It is nil until they are known.
	compared []task
	// sealedPath is set if this part has sealed the output, which then waits there for the others.
	sealedPath string
	// isInherited means that this attempt has not changed the output, and that the caller has not declared the output complete.
	isComplete, isFromAttempt, isInherited, needsEveryPart bool
	isNew                                                  bool // its path is unused

	// The stage sets these. unstaged has the files that kept it from sealing.
	result   outputState
	unstaged []*localsource.Entry
	// awaitsShards means that the shares of other shards have kept it from sealing.
	awaitsShards bool
	// isPrepared means that a shard has committed its directories and discarded its stale entries, and must compare it again.
	isPrepared bool
	err        error
}

// surveyOutput walks o. The result is nil if o has vanished.
func (p *pipeline) surveyOutput(o *output) (entries []*localsource.Entry, _ error) {
	for entry, err := range p.tree.EntriesAt(o.source) {
		if err != nil {
			return nil, err
		} else if entry.IsSavable() {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// recordSurvey takes all entries of o, and reads its marker after them.
func (p *pipeline) recordSurvey(o *output, entries []*localsource.Entry) {
	p.outputs.recordSurvey(o, entries, func(entry *localsource.Entry) time.Time {
		if p.watch != nil {
			return time.Now()
		}
		return entry.ChangeTime().Add(-p.clockOffset)
	})
	p.readMarker(o)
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
	c.needsEveryPart = c.isInherited && p.outputs.isLeftover(c.output)
}

// newTask returns the task that compares entry, of o, with the version of o at remotePath.
func (o *output) newTask(entry *localsource.Entry, remotePath string) task {
	return task{Entry: entry, output: o, remotePath: path.Join(remotePath, entry.RelativePath[len(o.source):])}
}

func (p *pipeline) getPublishedPath(o *output) string { return p.getRemotePath(o.name) }

func (p *pipeline) getStagedPath(o *output) string {
	return p.session.GetStagedPath(p.getPublishedPath(o))
}

// compareOutputs returns, for each of candidates, the comparisons of its entries with the version at getPath.
func (p *pipeline) compareOutputs(candidates []*candidate, getPath func(*output) string, check replicaCheck) ([][]task, error) {
	var tasks []task
	for _, c := range candidates {
		remotePath := getPath(c.output)
		for _, entry := range c.entries {
			tasks = append(tasks, c.newTask(entry, remotePath))
		}
	}
	tasks, err := p.compareAll(tasks, check)
	byCandidate := make([][]task, len(candidates))
	for index := 0; index < len(candidates) && err == nil; index++ {
		entryCount := len(candidates[index].entries)
		byCandidate[index], tasks = tasks[:entryCount], tasks[entryCount:]
	}
	return byCandidate, err
}

func lacksContent(t task) bool { return !t.hasContent() }

// findUnchanged sets the result of each candidate that is sealed or published as it is, and returns the others.
func (p *pipeline) findUnchanged(candidates []*candidate) (changed []*candidate, _ error) {
	var uncompared []*candidate
	for _, c := range candidates {
		if c.sealedPath != "" { // first, since another part may publish it at any time
			compared, err := p.compareOutputs([]*candidate{c}, func(*output) string { return c.sealedPath }, skipReplicas)
			if err != nil {
				return nil, err
			} else if c.compared = nil; !slices.ContainsFunc(compared[0], lacksContent) {
				c.compared, c.result = compared[0], outputSealed
			}
		}
		if c.compared == nil {
			uncompared = append(uncompared, c)
		}
	}
	compared, err := p.compareOutputs(uncompared, p.getPublishedPath, skipReplicas)
	if err != nil {
		return nil, err
	}
	for index, c := range uncompared {
		c.compared = compared[index]
	}
	for _, c := range candidates {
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
	var stagedPaths []string
	for _, c := range candidates {
		if c.result == outputPublished && c.isComplete && c.isFromAttempt && p.watch != nil {
			stagedPaths = append(stagedPaths, p.getStagedPath(c.output))
		}
	}
	for page := range slices.Chunk(stagedPaths, maxPageEntries) {
		remotes, err := p.statPaths(p.ctx, page, false)
		for index, remote := range remotes {
			if name := p.getRelativePath(getFinalPath(page[index])); err == nil && remote.Type != "" && !p.hasTemporarySource(name) {
				err = p.session.DiscardStaged(p.ctx, page[index])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isPublished reports whether the remote output has all that c has, so that c is no new version.
func (p *pipeline) isPublished(c *candidate) bool {
	remote := c.compared[0].remote
	switch {
	case slices.ContainsFunc(c.compared, lacksContent) || remote.isUnfinished:
		return false
	case p.options.PartCount > 1: // the other parts of a new version may differ
		return c.isInherited || p.session == nil || uint64(remote.linkRevision) >= p.session.GetRunStatus().GetAttemptRevision()
	case p.watch != nil || p.isPartial || len(p.options.Include)+len(p.options.Exclude) > 0 || remote.entryCount == int64(len(c.entries)):
		return true
	default: // fewer entries are a new version, unless they are what a removal of the sources has left
		return p.options.RemoveSource &&
			!slices.ContainsFunc(c.compared, func(t task) bool { return !t.IsDir() && (!t.hasOnlyCopy || !t.isUnchanged()) })
	}
}

// sealOutputs takes complete candidates. Its error is one of the session.
func (p *pipeline) sealOutputs(candidates []*candidate) error {
	if err := p.compareAndSeal(candidates); err != nil {
		return err
	}
	return p.compareAndSeal(slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return !c.isPrepared || c.err != nil }))
}

// readStagedVersions returns the version of each candidate's staged tree if other shards may change that, and otherwise zeros.
func (p *pipeline) readStagedVersions(candidates []*candidate) ([]exnode.Version, error) {
	versions := make([]exnode.Version, len(candidates))
	for start := 0; start < len(candidates) && p.isSharded(); start += maxPageEntries {
		var paths []string
		for _, c := range candidates[start:min(start+maxPageEntries, len(candidates))] {
			paths = append(paths, p.getStagedPath(c.output))
		}
		remotes, err := p.statPaths(p.ctx, paths, false)
		if err != nil {
			return nil, err
		}
		for index, remote := range remotes {
			versions[start+index] = max(1, remote.Version, remote.Tree.Version)
		}
	}
	return versions, nil
}

func (p *pipeline) compareAndSeal(candidates []*candidate) error {
	versions, err := p.readStagedVersions(candidates)
	if err != nil {
		return err
	}
	staged, err := p.compareOutputs(candidates, p.getStagedPath, skipReplicas)
	if err != nil {
		return err
	}
	var seals errgroup.Group
	seals.SetLimit(maxConcurrentSeals)
	for index, c := range candidates {
		seals.Go(func() error {
			if c.err = p.sealOutput(c, staged[index], versions[index]); c.err != nil {
				c.err = fmt.Errorf("publishing %s: %w", p.getPublishedPath(c.output), c.err)
			}
			return nil
		})
	}
	_ = seals.Wait() // each candidate has its error
	return p.session.Err()
}

// prepareStaged gives a staged output that has all of its files the directories of its source, and nothing more.
func (p *pipeline) prepareStaged(staged []task) (hasChanged bool, err error) {
	var directories []*session.Declaration
	for _, t := range staged {
		if t.IsDir() && !t.isUnchanged() {
			attributes, _ := readAttributes(t.Entry) // only a symbolic link can fail
			directories = append(directories, &session.Declaration{Path: t.remotePath, Commit: p.options.newCommit(attributes, 0)})
			if err := p.discardOtherType(t); err != nil {
				return true, err
			}
		}
	}
	p.session.StartDeclarations(directories)
	for _, directory := range directories {
		if _, err := directory.Wait(); err != nil {
			return true, err
		}
	}
	if staged[0].remote.entryCount != int64(len(staged)) || slices.ContainsFunc(staged, lacksContent) {
		return true, p.discardStaleEntries(staged)
	}
	return len(directories) > 0, nil
}

// sealOutput takes a result of readStagedVersions from before the comparisons in staged.
func (p *pipeline) sealOutput(c *candidate, staged []task, version exnode.Version) error {
	part := session.Part{
		EntryCount: int64(len(staged)), NeedsEveryPart: c.needsEveryPart, IfVersion: version, IsIdentical: p.isIdenticalToSource,
	}
	for _, t := range staged {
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
	} else if !c.isPrepared {
		hasChanged, err := p.prepareStaged(staged)
		if c.isPrepared = hasChanged && p.isSharded(); err != nil || c.isPrepared {
			return err
		}
	}
	result, err := p.session.Seal(p.ctx, p.getPublishedPath(c.output), part)
	switch state := result.GetState(); {
	case connect.CodeOf(err) == connect.CodeAborted && p.share.IsDivided(): // another shard has staged something since
		c.awaitsShards = true
	case err != nil:
		return err
	case state == pb.OutputState_OUTPUT_STATE_FAILED:
		return connect.NewError(connect.CodeAborted, errors.New(result.GetFailure()))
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
		p.sendNotice(fmt.Sprintf("the replaced version of %s has no source left, and stays as %s", p.getPublishedPath(c.output),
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
	var discards errgroup.Group
	discards.SetLimit(maxPageEntries)
	for _, stalePath := range stalePaths {
		discards.Go(func() error { return p.session.DiscardStaged(p.ctx, stalePath) })
	}
	return discards.Wait()
}

// isIdenticalToSource is as in [session.Part].
func (p *pipeline) isIdenticalToSource(_ context.Context, finalPath, sealedPath string) (bool, error) {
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

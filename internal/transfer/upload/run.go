package upload

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file opens and closes the run of a Put, and does what its part owes to the other parts.

const (
	maxPartCount       = 1 << 14
	maxAttemptIDLength = 128
	partPollInterval   = 500 * time.Millisecond
)

// newRunRequest returns nil for a Put that has no run.
func newRunRequest(options Options, startTime time.Time) *pb.RunRequest {
	attemptID := cmp.Or(options.Attempt, rand.Text())
	if options.Shard.IsDivided() {
		attemptID = strings.TrimSpace(fmt.Sprintf("%s (%d shards)", options.Attempt, options.Shard.Count))
	}
	switch {
	case options.Watch != nil || options.PartCount > 0:
		return &pb.RunRequest{
			AttemptId: []byte(attemptID), Part: uint32(options.Part), PartCount: uint32(options.PartCount),
			StartTimeUnixNanos: startTime.UnixNano(), IsWatch: options.Watch != nil, IsPartial: options.Partial,
		}
	case options.Partial:
		return &pb.RunRequest{}
	default:
		return nil
	}
}

// updateAttempt applies the last status of the run. Another client of the attempt may have begun earlier.
func (p *pipeline) updateAttempt() {
	status := p.session.GetRunStatus()
	convertTime := func(unixNanos int64) time.Time { return p.tree.ConvertTime(time.Unix(0, unixNanos).Add(p.clockOffset)) }
	if p.watch == nil || status == nil {
		return
	}
	p.outputs.attemptStart, p.outputs.watchStart = convertTime(status.GetStartTimeUnixNanos()), convertTime(p.upload.Run.GetStartTimeUnixNanos())
	if p.isSharded() && p.options.Attempt == "" { // the catalog's start may be that of a shard of a killed job
		p.outputs.attemptStart = p.outputs.watchStart
	}
	if status.GetRepartitionTimeUnixNanos() != 0 {
		p.outputs.repartitionTime = convertTime(status.GetRepartitionTimeUnixNanos())
	}
	if status.GetPreviousStartTimeUnixNanos() != 0 {
		p.outputs.previousStart = convertTime(status.GetPreviousStartTimeUnixNanos())
	}
}

// hasSucceeded reports whether the catalog knows of the success of this part.
func (p *pipeline) hasSucceeded() bool { return p.session.GetRunStatus().GetHasSucceeded() }

// updateParts sets p.sealedPaths and p.awaitedNames, and seals as empty each output that this part has passed and never had.
func (p *pipeline) updateParts() error {
	if p.options.PartCount < 2 {
		return nil
	}
	staged, err := p.session.ListStagedOutputs(p.ctx, p.encodeHistory())
	if err != nil {
		return err
	}
	clear(p.sealedPaths)
	clear(p.awaitedNames)
	var emptyPaths []string
	for _, listed := range staged {
		name, state := p.getRelativePath(string(listed.GetPath())), listed.GetState()
		if state == pb.OutputState_OUTPUT_STATE_FAILED {
			p.failedOutputs[name] = listed.GetFailure()
		}
		if state != pb.OutputState_OUTPUT_STATE_STAGED {
			p.sealedPaths[name] = string(listed.GetSealedPath())
		} else if len(listed.GetSealedPath()) > 0 {
			p.awaitedNames[name] = true
		}
		if state == pb.OutputState_OUTPUT_STATE_SEALING || listed.GetNeedsEmptySeal() && (!p.awaitedNames[name] || !p.hasSource(name)) {
			emptyPaths = append(emptyPaths, string(listed.GetPath()))
		}
	}
	return updateEach(emptyPaths, func(outputPath string) error {
		err := p.session.SealEmpty(p.ctx, outputPath, p.isIdenticalToSource)
		if connect.CodeOf(err) == connect.CodeNotFound || errors.Is(err, session.ErrContested) { // it may be discarded after the listing
			return nil
		}
		return err
	})
}

func (p *pipeline) hasSource(name string) bool {
	_, err := p.lookupStagedSource(name, "")
	return !localsource.IsAbsent(err)
}

// checkUncontested waits until an earlier attempt is known to be dead or live, and fails if the run has another live watch.
func (p *pipeline) checkUncontested() error {
	for len(p.upload.Run.GetAttemptId()) > 0 {
		if _, err := p.session.ListStagedOutputs(p.ctx, nil); err != nil { // it updates the status
			return err
		} else if state := p.session.GetRunStatus().GetState(); state == pb.RunState_RUN_STATE_CONTESTED {
			return p.explainContest(session.ErrContested)
		} else if state != pb.RunState_RUN_STATE_WAITING {
			break
		} else if err := wait.Sleep(p.ctx, partPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// explainContest returns any other error as it is.
func (p *pipeline) explainContest(err error) error {
	if !errors.Is(err, session.ErrContested) {
		return err
	}
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%w, %s, so this one only stages its outputs; "+
		"give the hosts of one job --shard I/N, or --part I/N --attempt ID", session.ErrContested, p.root))
}

// finishRun reports the success of this part, if there is a run, and names what its closing has left.
func (p *pipeline) finishRun() error {
	if p.isSharded() {
		return p.endShard(true)
	} else if p.session.GetRunStatus() == nil {
		return nil
	}
	closure, err := p.session.FinishRun(p.ctx, p.encodeHistory())
	p.hasFinishedRun = err == nil
	p.reportClosure(closure)
	return p.explainContest(err)
}

func (p *pipeline) reportClosure(closure *pb.RunClosure) {
	if closure.GetIncompleteCount() > 0 {
		p.totals.IncompleteOutputs = closure.GetIncompleteCount()
		p.totals.IncompletePaths = mapItems(closure.GetIncompletePaths(), func(keptPath []byte) string { return string(keptPath) })
		p.sendNotice(fmt.Sprintf("%d of the outputs were never completed, and stay as %q", closure.GetIncompleteCount(),
			closure.GetIncompletePaths()))
	}
	if closure.GetDroppedCount() > 0 {
		p.sendNotice(fmt.Sprintf("%d of the entries that an earlier job declared were never saved: %q", closure.GetDroppedCount(),
			closure.GetDroppedPaths()))
	}
}

func (p *pipeline) isRunOpen() bool {
	return p.session.GetRunStatus().GetState() == pb.RunState_RUN_STATE_OPEN
}

// waitForOtherParts returns once the run is closed, no other upload is saving it, or the timeout has passed.
func (p *pipeline) waitForOtherParts() error {
	for deadline := time.Now().Add(p.timeout); ; {
		listed, err := p.cluster.Uploads.ListUploads(p.ctx, &pb.ListUploadsRequest{Path: []byte(p.root)})
		if err = cmp.Or(err, p.updateParts()); err != nil || !p.isRunOpen() || time.Now().After(deadline) ||
			!slices.ContainsFunc(listed.GetUploads(), p.isOtherActiveUpload) {
			return err
		} else if err := wait.Sleep(p.ctx, partPollInterval); err != nil {
			return err
		}
	}
}

package upload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"path"
	"regexp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file collects what the catalog needs to decide whether this part of an output is empty.

const (
	positionIDLength = 16
	// maxScanGap is the time between two scans in which no job is taken to both write and delete an output.
	maxScanGap = 3 * time.Second
)

var numberPattern = regexp.MustCompile(`[0-9]+`)

// partHistory says which directory outputs this host may have had without sealing them. Its times are of this host's clock.
type partHistory struct {
	// previousScanStart is that of the last scan that has ended, and gapEnd when a directory was last found changed after a longer gap.
	previousScanStart, gapEnd time.Time
	// unsealed has those that were written in this attempt, and that have not been sealed since, by their names.
	unsealed map[string]groupKey
}

func computePositionID(values ...any) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return sum[:positionIDLength]
}

// getPosition returns the same IDs on every part, or nil for a group without a rule. Two names without a
// counter are in one series only if they differ in nothing but numbers.
func (p *pipeline) getPosition(o *output) *pb.SeriesPosition {
	key := o.group.key
	if key.rule == nil {
		return nil
	}
	position := &pb.SeriesPosition{FlagId: computePositionID(key.rule.signal, key.rule.glob)}
	if key.counter == "" {
		position.SeriesId = computePositionID(position.FlagId, key.directory, numberPattern.Split(path.Base(key.name), -1))
		return position
	}
	position.SeriesId = computePositionID(position.FlagId, key.directory)
	position.GroupId, position.CompletesGroup = computePositionID(position.SeriesId, key.counter), key.rule.signal == signalNext && p.watch != nil
	for name, other := range p.history.unsealed {
		position.CompletesGroup = position.CompletesGroup && (other != key || name == o.name)
	}
	return position
}

// recordHistory takes an entry that a scan has found changed, and its output, which may be nil.
func (w *watch) recordHistory(entry *localsource.Entry, o *output) {
	switch {
	case !w.outputs.hasParts:
	case o != nil && entry.RelativePath != o.source && !entry.IsDir() && !entry.WriteTime().Before(w.outputs.attemptStart):
		w.history.unsealed[o.name] = o.group.key
	case o == nil && entry.IsDir() && !entry.ChangeTime().Before(w.outputs.attemptStart):
		scanned := w.history.previousScanStart
		if scanned.IsZero() {
			scanned = w.outputs.attemptStart.Add(-w.clockOffset)
		}
		if time.Since(scanned) > maxScanGap {
			w.history.gapEnd = time.Now()
		}
	}
}

// recordSealed takes an output that is sealed or published as it is.
func (p *pipeline) recordSealed(o *output) { delete(p.history.unsealed, o.name) }

// encodeHistory returns nil for a source that is not one of several parts.
func (p *pipeline) encodeHistory() *pb.PartHistory {
	if !p.outputs.hasParts {
		return nil
	}
	history := &pb.PartHistory{}
	if end, _ := p.readEnd(); end != runIsComplete && !p.history.gapEnd.IsZero() {
		history.GapEndTimeUnixNanos = p.history.gapEnd.UnixNano()
	}
	for name := range p.history.unsealed {
		history.UnsealedPaths = append(history.UnsealedPaths, []byte(p.getRemotePath(name)))
	}
	if proto.Size(history) > pbconv.MaxPartHistoryBytes {
		return &pb.PartHistory{GapEndTimeUnixNanos: math.MaxInt64}
	}
	return history
}

// failPart follows a last pass without errors. The catalog then decides whether this part is empty, for the parts that lag.
func (p *pass) failPart() error {
	if err := p.session.FailPart(p.ctx, p.encodeHistory()); err != nil {
		return err
	}
	return p.updateParts() // for what other parts have sealed before the catalog had the history
}

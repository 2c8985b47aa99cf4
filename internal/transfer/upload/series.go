package upload

import (
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file names the series and group of an output, by which the catalog finds the outputs that a part has passed.

const positionIDLength = 16

var numberPattern = regexp.MustCompile(`[0-9]+`)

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
	position.GroupId = computePositionID(position.SeriesId, key.counter)
	position.CompletesGroup = key.rule.signal == signalNext && p.watch != nil && !p.history.hasOtherUnsealedMember(o)
	return position
}

// failPart follows a last pass without errors. The catalog then decides whether this part is empty, for the parts that lag.
func (p *pass) failPart() error {
	if err := p.session.FailPart(p.ctx, p.encodeHistory()); err != nil {
		return err
	}
	return p.updateParts() // for what other parts have sealed before the catalog had the history
}

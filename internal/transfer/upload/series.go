package upload

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file finds the outputs that a part has passed: it lacks them, and has sealed a later match of the same flag.

const seriesIDLength = 16

var numberPattern = regexp.MustCompile(`[0-9]+`)

// getPosition returns the same on every part, or nil for a group without a rule. Two names without a
// counter are in one series only if they differ in nothing but numbers.
func (k groupKey) getPosition() *pb.SeriesPosition {
	if k.rule == nil {
		return nil
	}
	numbers, literals := []string{k.counter}, []string(nil)
	if name := path.Base(k.name); k.counter == "" {
		numbers, literals = numberPattern.FindAllString(name, -1), numberPattern.Split(name, -1)
	}
	seriesID := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", k.rule.signal, k.rule.glob, k.directory, literals))
	position := &pb.SeriesPosition{SeriesId: seriesID[:seriesIDLength]}
	for _, number := range numbers {
		digits := strings.TrimLeft(number, "0")
		position.SortKey = append(binary.BigEndian.AppendUint16(position.SortKey, uint16(len(digits))), digits...)
	}
	return position
}

// getPassedRange returns the positions that a part has passed once it has sealed a member of the group.
func (k groupKey) getPassedRange() *pb.PartFailure_Range {
	position := k.getPosition()
	passed := &pb.PartFailure_Range{SeriesId: position.GetSeriesId(), EndKey: position.GetSortKey()}
	if k.counter != "" && k.rule.signal == signalNext { // that signal completes a whole group
		passed.EndKey = append(passed.EndKey, 0)
	}
	return passed
}

// recordSealed takes an output that is sealed or published as it is, in any order.
func (p *pipeline) recordSealed(o *output) {
	series := o.group.key.seriesKey
	if last := p.lastSealed[series]; p.options.PartCount > 1 && series.rule != nil && p.outputs.isFromAttempt(o) &&
		(last == nil || compareGroups(o.group, last) >= 0) {
		p.lastSealed[series] = o.group
	}
}

// hasPassed takes the name of an output that another part has sealed.
func (p *pipeline) hasPassed(name string) bool {
	rule, counter := p.outputs.matchName(name, true)
	key := newGroupKey(name, rule, counter)
	last := p.lastSealed[key.seriesKey]
	_, err := p.lookupStagedSource(name, "")
	return last != nil && localsource.IsAbsent(err) && pbconv.IsInRange(key.getPosition(), last.key.getPassedRange())
}

// failPart follows a last pass without errors. The catalog then takes over from hasPassed, for the parts that lag.
func (p *pass) failPart() error {
	ranges := map[string]*pb.PartFailure_Range{} // by series ID
	for _, last := range p.lastSealed {
		passed := last.key.getPassedRange()
		ranges[string(passed.GetSeriesId())] = passed
	}
	for _, c := range p.found.ordered {
		if c.result != outputPublished || !c.isInherited {
			continue
		}
		position := c.group.key.getPosition() // this part has the output, but has not staged it, so the range must begin after it
		if passed := ranges[string(position.GetSeriesId())]; pbconv.IsInRange(position, passed) {
			passed.StartKey = append(slices.Clone(position.GetSortKey()), 0)
		}
	}
	failure := &pb.PartFailure{PassedRanges: slices.SortedFunc(maps.Values(ranges), func(a, b *pb.PartFailure_Range) int {
		return bytes.Compare(a.GetSeriesId(), b.GetSeriesId())
	})}
	for proto.Size(failure) > pbconv.MaxPartFailureBytes {
		failure.PassedRanges = failure.PassedRanges[:len(failure.PassedRanges)*7/8]
	}
	if err := p.session.FailPart(p.ctx, failure); err != nil {
		return err
	}
	return p.updateParts() // for what other parts have sealed before the catalog had the ranges
}

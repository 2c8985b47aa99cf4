package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const firstWriteTime = 100

func startTwoParts(s session, attempt string) (first, second publisher) {
	return s.startWatch("a", attempt, 0, 2), s.startWatch("b", attempt, 1, 2)
}

// stageMatch stages a match of the only flag.
func (p publisher) stageMatch(output, group string, files ...string) *pb.Seal {
	seal := p.stage(output, files...)
	seal.Position = &pb.SeriesPosition{SeriesId: []byte("series"), FlagId: []byte("flag"), GroupId: []byte(group)}
	seal.FirstWriteTimeUnixNanos = firstWriteTime
	return seal
}

// endPart reports a success if failure is nil.
func (p publisher) endPart(failure *pb.PartFailure, history *pb.PartHistory) {
	request := &pb.FinishRunRequest{Token: p.token, PartFailure: failure, History: history}
	p.MustPropose(p.ctx, &pb.Command{Operation: &pb.Command_FinishRun{FinishRun: request}})
}

func (p publisher) listEmptySeals() (paths []string) {
	for _, output := range p.listStagedOutputs() {
		if output.GetNeedsEmptySeal() {
			paths = append(paths, string(output.GetPath()))
		}
	}
	return paths
}

func TestPartPassesOnlyWhatWasStagedBeforeItsOutput(t *testing.T) {
	t.Parallel()
	first, second := startTwoParts(startSession(t), "job")
	earlier, slow := first.stageMatch("/run/plt9", "9", "a=1"), first.stageMatch("/run/plt7", "7", "a=1")
	first.requireSeal(sealed, "/run/plt5", first.stageMatch("/run/plt5", "5", "a=1"))
	first.requireSeal(sealed, "/run/plt1", first.stageMatch("/run/plt1", "1", "a=1"))
	first.requireSeal(sealed, "/run/plt9", earlier)
	second.requireSeal(published, "/run/plt5", second.stageMatch("/run/plt5", "5", "b=1"))
	require.Equal(t, []string{"/run/plt9"}, second.listEmptySeals())

	second.endPart(&pb.PartFailure{}, nil)
	first.requireSeal(published, "/run/plt7", slow)
	first.requireSeal(sealed, "/run/plt1", &pb.Seal{})
}

func TestEmptyPartNeedsEvidence(t *testing.T) {
	t.Parallel()
	gap := &pb.PartHistory{GapEndTimeUnixNanos: firstWriteTime + 1}
	for name, test := range map[string]struct {
		history *pb.PartHistory
		// ownGroup, if set, is that of an output that the empty part has sealed.
		ownGroup                          string
		isFile, hasOlderFiles, isRestored bool
		expected                          pb.OutputState
	}{
		"earlier gap":          {history: &pb.PartHistory{GapEndTimeUnixNanos: firstWriteTime - 1}, ownGroup: "1", expected: published},
		"gap":                  {history: gap, ownGroup: "1", expected: sealed},
		"gap, same group":      {history: gap, ownGroup: "2", expected: published},
		"gap, no match at all": {history: gap, expected: published},
		"gap, file":            {history: gap, ownGroup: "1", isFile: true, expected: published},
		"seen":                 {history: &pb.PartHistory{UnsealedPaths: [][]byte{[]byte("/run/plt2")}}, ownGroup: "2", expected: sealed},
		"older files":          {hasOlderFiles: true, expected: sealed},
		"earlier epoch":        {isRestored: true, expected: sealed},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			first, second := startTwoParts(s, "job")
			seal := first.stageMatch("/run/plt2", "2", "a=1")
			if seal.HasOlderFiles = test.hasOlderFiles; test.isFile {
				first.saveFile(&pb.FileUpdate{Path: []byte(first.getStagedPath("/run/plt2")), DiscardsStaged: true})
				first.mustSaveFile(newTextUpdate(first.getStagedPath("/run/plt2"), "1"))
				seal.EntryCount = 1
			}
			first.requireSeal(sealed, "/run/plt2", seal)
			if test.isRestored {
				alice := &pb.Principal{Name: "alice", Role: "admin", Site: "a", Enrolled: true}
				s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: alice}})
				s.StartEpoch()
				first, second = startTwoParts(s.switchUser("alice"), "job")
			} else if test.ownGroup != "" {
				second.requireSeal(sealed, "/run/own", second.stageMatch("/run/own", test.ownGroup, "b=1"))
			}
			second.endPart(nil, test.history)
			second.requireSeal(test.expected, "/run/plt2", &pb.Seal{})
			first.requireSeal(test.expected, "/run/plt2", &pb.Seal{})
		})
	}
}

func TestCompleteGroupOutlastsItsPart(t *testing.T) {
	t.Parallel()
	killed, late := startTwoParts(startSession(t), "job")
	sealMember := func(p publisher, expected pb.OutputState, output, group string) {
		seal := p.stageMatch(output, group, "a=1")
		seal.Position.CompletesGroup = true
		p.requireSeal(expected, output, seal)
	}
	sealMember(killed, sealed, "/run/1.rank0", "1")
	sealMember(late, published, "/run/1.rank1", "1")
	sealMember(late, sealed, "/run/2.rank1", "2")
	require.Equal(t, []string{"/run/1.rank0"}, late.listEmptySeals())
}

func TestEmptyPartDropsNothingThatItHad(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, second := startTwoParts(s, "first")
	first.requireSeal(sealed, "/run/both", first.stage("/run/both", "a=1"))
	second.publish("/run/both", "b=1")
	second.requireFinish(runOpen)
	first.publish("/run/lone", "a=1", "c=1")
	first.requireFinish(runClosed)

	first, second = startTwoParts(s, "second")
	second.requireFinish(runOpen)
	first.requireSeal(sealed, "/run/both", first.stage("/run/both", "a=2"))
	first.publish("/run/lone", "a=2")
	first.requireFinish(runClosed)
	require.Equal(t, []string{".both.~incomplete~/a=2", "both/a=1", "both/b=1", "lone/a=2"}, s.listTexts("/run"))
}

func TestPlainPartsAfterWatchesAcceptNoEmptyPart(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	for index, expected := range []pb.OutputState{published, sealed} {
		startPart := func(part uint32) publisher {
			return s.startPublisher("/run", "disk", &pb.RunRequest{
				AttemptId: []byte{byte(index)}, Part: part, PartCount: 2, StartTimeUnixNanos: firstWriteTime + 1,
			})
		}
		startPart(1).requireFinish(runOpen)
		first, output := startPart(0), "/run/"+expected.String()
		first.requireSeal(expected, output, first.stageMatch(output, "", "a=1"))
		startTwoParts(s, "killed")
	}
}

func TestStartFromASlowClockIsConverted(t *testing.T) {
	t.Parallel()
	s, ownStart := startSession(t), time.Now()
	startPart := func(part uint32, start time.Time, offset time.Duration) time.Time {
		p := s.startPublisher("/run", "disk", &pb.RunRequest{
			AttemptId: []byte("job"), Part: part, PartCount: 2, IsWatch: true,
			StartTimeUnixNanos: start.Add(offset).UnixNano(), SendTimeUnixNanos: time.Now().Add(offset).UnixNano(),
		})
		return time.Unix(0, p.opened.GetRun().GetStartTimeUnixNanos())
	}
	firstStart := ownStart.Add(-10 * time.Hour)
	startPart(1, firstStart, -100*time.Hour)
	require.WithinDuration(t, firstStart, startPart(0, ownStart, 0), time.Hour)
}

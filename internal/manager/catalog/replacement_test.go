package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	undeclared = pb.WholeDeclaration_WHOLE_DECLARATION_UNSPECIFIED
	byNext     = pb.WholeDeclaration_WHOLE_DECLARATION_NEXT
	byUser     = pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC

	sealFailed    = pb.OutputState_OUTPUT_STATE_FAILED
	sealDiscarded = pb.OutputState_OUTPUT_STATE_SUBSET
)

func (p publisher) requireDeclaredSeal(expected pb.OutputState, declaration pb.WholeDeclaration, output string, files ...string) *pb.SealResult {
	p.t.Helper()
	seal := p.stage(output, files...)
	seal.Declaration = declaration
	return p.requireSeal(expected, output, seal)
}

func TestVersionLacksAnEntryOnlyOnADeclaration(t *testing.T) {
	catalog.SetMaxStepEntries(t, 1)
	for _, test := range []struct {
		declaration pb.WholeDeclaration
		files       []string
		expected    pb.OutputState
	}{
		{undeclared, nil, sealDiscarded},
		{undeclared, []string{"a=1"}, sealDiscarded},
		{undeclared, []string{"a=2"}, sealFailed},
		{undeclared, []string{"a=1", "b=1", "d=1", "e=1"}, sealFailed},
		{undeclared, []string{"a=2", "b=1", "c=1", "d=1"}, published},
		{byNext, []string{"a=2"}, published},
		{bySignal, []string{"a=1"}, sealDiscarded},
		{bySignal, []string{"a=2"}, published},
		{byUser, []string{"a=1"}, published},
	} {
		s, expectedFiles := startSession(t), []string{"a=1", "b=1", "c=1"}
		s.startPublisher("/out", "first", nil).publish("/out", expectedFiles...)
		s.startPublisher("/out", "second", nil).requireDeclaredSeal(test.expected, test.declaration, "/out", test.files...)
		if test.expected == published {
			expectedFiles = test.files
		}
		require.Equal(t, expectedFiles, s.listTexts("/out"), test)
	}
}

func TestComparisonWithAnEarlierVersionCoversNoLaterOne(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	p.publish("/run/plt", "a=1")
	covered := uint64(p.getEntry("/run/plt").LinkRevision)
	p.publish("/run/plt", "a=1", "b=1")
	seal := p.stage("/run/plt", "a=2")
	seal.Declaration, seal.CoveredLinkRevision = undeclared, covered
	require.Contains(t, p.requireSeal(sealFailed, "/run/plt", seal).GetFailure(), `"/run/plt/b"`)
}

func TestNextSaysNothingOnceTheAttemptHasRemovedTheSource(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first := s.startWatch("disk", "first", 0, 0)
	first.publish("/run/0", "tile0=1")
	first.requestReceipt("/run/0/tile0")
	first.requireDeclaredSeal(sealFailed, byNext, "/run/0", "tile1=1")
	first.closeUpload(true)

	second := s.startWatch("disk", "second", 0, 0)
	require.NotEmpty(t, second.requireDeclaredSeal(published, byNext, "/run/0", "tile1=1").GetKeptPath())
}

func TestAtomicUploadDoesNotReplaceARun(t *testing.T) {
	catalog.SetMaxStepEntries(t, 1)
	s := startSession(t)
	watch := s.startWatch("disk", "job", 0, 0)
	watch.mustSaveFile(newTextUpdate("/run/energy", "1"))
	watch.publish("/run/plt", "a=1")
	watch.requireFinish(runClosed)
	require.Contains(t, s.startPublisher("/run", "other", nil).requireDeclaredSeal(sealFailed, byUser, "/run", "b=1").GetFailure(), `"/run/plt"`)
	require.Equal(t, []string{"energy=1", "plt/a=1"}, s.listTexts("/run"))
}

func TestOrdinaryDirectoryWithOtherEntriesIsKept(t *testing.T) {
	t.Parallel()
	for index, declaration := range []pb.WholeDeclaration{undeclared, bySignal, byUser} {
		s := startSession(t)
		s.mustSaveFile(newTextUpdate("/other/a", "1"))
		s.mustSaveFile(newTextUpdate("/same/a", "1"))
		p := s.startPublisher("/", fmt.Sprint(index), nil)
		require.Equal(t, []string{"a=1"}, s.listTexts(string(p.requireDeclaredSeal(published, declaration, "/other", "b=1").GetKeptPath())))
		require.Empty(t, p.requireDeclaredSeal(published, declaration, "/same", "a=2").GetKeptPath())
	}
}

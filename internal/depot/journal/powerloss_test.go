package journal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

// Each frame has the number of its step, so the last frame tells which write a replay reached.
func replayLastStep(t *testing.T, fileSystem *disktest.FileSystem) (lastStep int, size int64) {
	journal, err := Open(fileSystem, "/")
	require.NoError(t, err)
	_, _ = journal.Replay(func(payload []byte) error { // without a snapshot, lastStep stays zero
		_, err := fmt.Sscan(string(payload), &lastStep)
		return err
	})
	return lastStep, journal.GetSize()
}

// crashWorkload writes to a journal whose calls fail, with or without their effect, and cuts the power after every call.
type crashWorkload struct {
	t          *testing.T
	random     *rand.Rand
	fileSystem *disktest.FileSystem
	journal    *Journal // nil until a start succeeds

	acknowledgedStep int
	acknowledgedSize int64
}

func (w *crashWorkload) interceptCall(operation disktest.Operation, _ string, call func() error) (err error) {
	if operation != disktest.Write && operation != disktest.Sync {
		return call()
	}
	if outcome := w.random.IntN(12); outcome > 1 {
		err = call()
	} else if err = syscall.EIO; outcome == 1 && operation == disktest.Sync {
		require.NoError(w.t, call())
	}
	for _, keptPercent := range []int{0, 50} {
		lastStep, size := replayLastStep(w.t, w.fileSystem.CloneAfterPowerLoss(keptPercent, w.random))
		require.GreaterOrEqual(w.t, lastStep, w.acknowledgedStep)
		require.GreaterOrEqual(w.t, size, w.acknowledgedSize)
	}
	return err
}

func (w *crashWorkload) restartProcess() {
	var err error
	if w.journal, err = Open(w.fileSystem, "/"); err != nil {
		return
	}
	if _, err = w.journal.Replay(func([]byte) error { return nil }); err != nil && !errors.Is(err, ErrNoSnapshot) {
		w.journal = nil
	}
}

func (w *crashWorkload) runStep(step int) {
	payload := fmt.Appendf(nil, "%d %s", step, strings.Repeat("x", w.random.IntN(5000)))
	switch {
	case w.journal == nil || w.random.IntN(5) == 0:
		w.restartProcess()
	case w.journal.GetSize() < 4*headerSize:
		if w.journal.Resize(4*headerSize) == nil {
			w.acknowledgedSize = w.journal.GetSize()
		}
	case w.journal.CanAppend(len(payload)):
		if w.journal.Append(payload) == nil {
			w.acknowledgedStep = step
		}
	case w.journal.Rewrite([][]byte{payload}) == nil:
		w.acknowledgedStep = step
	}
}

func TestAcknowledgedWritesSurviveFailedCallsAndPowerLoss(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		w := &crashWorkload{t: t, random: random, fileSystem: disktest.New()}
		w.fileSystem.SetInterceptor(w.interceptCall)
		for step := 1; step <= 60; step++ {
			w.runStep(step)
		}
		require.NotZero(t, w.acknowledgedStep)
	}
}

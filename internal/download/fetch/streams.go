package fetch

import "time"

// The bounds of [Fetcher.GetStreamLimit].
const (
	MinStreams = 16
	MaxStreams = 64
)

const (
	// minTunedLatency is the round-trip time below which MinStreams fill any link.
	minTunedLatency = 10 * time.Millisecond
	// tuningPeriod is the length of a measurement, and of the wait before it for handshakes and slow start.
	tuningPeriod = time.Second
	// minDoublingGain is the rise in throughput that justifies twice the streams.
	minDoublingGain = 1.25
	// holdPeriods is the wait after a trial that changed nothing.
	holdPeriods = 20
)

// streamTuner finds the stream count by hill climbing. It cannot be computed:
// a long, fast link needs many streams, and so does a lossy one under CUBIC,
// while on a full link extra streams cause loss (journal/download-scheduling.md).
type streamTuner struct {
	// limit differs from settledLimit during a trial.
	limit, settledLimit int
	settledRate         float64
	triesFewer          bool // the direction of the next trial

	measuresFrom time.Time
	byteCount    int64 // since measuresFrom
}

func newStreamTuner() streamTuner { return streamTuner{limit: MinStreams, settledLimit: MinStreams} }

func (t *streamTuner) addBytes(byteCount int, latency time.Duration, now time.Time) {
	switch elapsed := now.Sub(t.measuresFrom); {
	case latency < minTunedLatency || elapsed < 0:
	case elapsed < tuningPeriod:
		t.byteCount += int64(byteCount)
	case elapsed < 2*tuningPeriod:
		waitPeriods := t.applyMeasurement(float64(t.byteCount) / elapsed.Seconds())
		t.measuresFrom, t.byteCount = now.Add(time.Duration(waitPeriods)*tuningPeriod), 0
	default: // the client was idle
		t.measuresFrom, t.byteCount = now.Add(tuningPeriod), 0
	}
}

// applyMeasurement starts or judges a trial, and returns the number of periods until the next measurement.
func (t *streamTuner) applyMeasurement(rate float64) (waitPeriods int) {
	isWorse := t.limit > t.settledLimit && rate < t.settledRate*minDoublingGain ||
		t.limit < t.settledLimit && rate*minDoublingGain <= t.settledRate
	if isWorse {
		t.limit, t.triesFewer = t.settledLimit, !t.triesFewer
		return holdPeriods
	}
	t.settledLimit, t.settledRate = t.limit, rate
	if t.triesFewer {
		t.limit = max(t.limit/2, MinStreams)
	} else {
		t.limit = min(t.limit*2, MaxStreams)
	}
	if t.limit == t.settledLimit {
		t.triesFewer = !t.triesFewer
		return holdPeriods
	}
	return 1
}

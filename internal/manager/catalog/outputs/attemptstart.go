package outputs

import (
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An attempt starts with its first client, and each host compares that time with those of its own files. A start that is too
// early completes what a killed job has left. So a start from a slower clock is converted; any error then makes it later.

// maxClockDifference is what the latencies of two requests may add to the difference of their clock offsets.
const maxClockDifference = 2 * time.Second

// recordClock sets the times of a new link.
func (t *Transaction) recordClock(link *pb.UploadRun, request *pb.RunRequest) {
	if !t.PredatesFormat(6) && request.GetSendTimeUnixNanos() != 0 {
		link.StartTimeUnixNanos, link.ClockOffsetNanos = request.GetStartTimeUnixNanos(), request.GetSendTimeUnixNanos()-t.ProposeTime
	}
}

// lowerStart takes the start of a client of attempt, and the offset of that client's clock.
func lowerStart(attempt *pb.AttemptRecord, startTime, clockOffset int64) {
	if startTime < attempt.GetStartTimeUnixNanos() {
		attempt.StartTimeUnixNanos, attempt.ClockOffsetNanos = startTime, clockOffset
	}
}

// convertStart returns the start of attempt, which may be nil, by the clock of link's client. It is no later than that client's own.
func convertStart(attempt *pb.AttemptRecord, link *pb.UploadRun) int64 {
	startTime, difference := attempt.GetStartTimeUnixNanos(), link.GetClockOffsetNanos()-attempt.GetClockOffsetNanos()
	if attempt.GetClockOffsetNanos() == 0 || link.GetClockOffsetNanos() == 0 || difference <= int64(maxClockDifference) {
		return startTime
	}
	return min(startTime+difference, link.GetStartTimeUnixNanos())
}

// recordRepartition takes a new attempt, and the one before it, which may be nil.
func recordRepartition(attempt, last *pb.AttemptRecord) {
	attempt.RepartitionTimeUnixNanos = last.GetRepartitionTimeUnixNanos()
	if last != nil && max(1, last.GetPartCount()) != max(1, attempt.GetPartCount()) ||
		last.GetIsWatch() && !attempt.GetIsWatch() && attempt.GetPartCount() > 1 {
		attempt.RepartitionTimeUnixNanos = attempt.GetStartTimeUnixNanos()
	}
}

package replicate

import (
	"context"
	"io"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// spreader makes the bodies of one request last for duration, at an even rate.
type spreader struct {
	ctx                   context.Context
	startedAt             time.Time
	duration              time.Duration
	readBytes, totalBytes int64
}

// wrapBody returns body itself if duration is zero. The bodies must be read one after another.
func (s *spreader) wrapBody(body io.Reader) io.Reader {
	if s.duration == 0 {
		return body
	}
	return io.TeeReader(body, s)
}

// Write waits until data is due. The end of the context also ends the request, so it is no error here.
func (s *spreader) Write(data []byte) (int, error) {
	s.readBytes += int64(len(data))
	dueAfter := time.Duration(float64(s.duration) * float64(s.readBytes) / float64(s.totalBytes))
	_ = wait.Sleep(s.ctx, dueAfter-time.Since(s.startedAt))
	return len(data), nil
}

package peerstream

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// MaxEnvelopeBytes is the largest envelope that ReadEnvelopes accepts.
	MaxEnvelopeBytes = 128 << 20

	queueLength      = 1024
	bufferBytes      = 64 << 10
	reconnectDelay   = 100 * time.Millisecond
	failureLogPeriod = time.Minute
	// paddingBytes is enough for TLS, whose first records are small, to fill a jumbo frame.
	paddingBytes = 64 << 10
)

// Sender delivers envelopes to one URL in order, at most once each.
type Sender struct {
	client *http.Client
	url    string
	// Queue holds the envelopes that Run has yet to send.
	Queue chan *pb.RaftEnvelope

	idleTimeout atomic.Int64
	lossCount   atomic.Uint64
	isRefused   atomic.Bool
	isStalled   atomic.Bool
}

// NewSender returns a Sender, which transmits while Run runs.
func NewSender(client *http.Client, url string) *Sender {
	return &Sender{client: client, url: url, Queue: make(chan *pb.RaftEnvelope, queueLength)}
}

// Enqueue never blocks: it drops envelope if the queue is full.
func (s *Sender) Enqueue(envelope *pb.RaftEnvelope) {
	select {
	case s.Queue <- envelope:
	default:
		s.lossCount.Add(1)
	}
}

// CountLosses returns a number that increases whenever envelopes may have been dropped.
func (s *Sender) CountLosses() uint64 { return s.lossCount.Load() }

// IsRefused reports whether the receiver's host refused the last connection, so that no process listens there.
func (s *Sender) IsRefused() bool { return s.isRefused.Load() }

// IsStalled reports whether the stream is down, or has delivered none of its pending bytes between the last two keepalives.
func (s *Sender) IsStalled() bool { return s.isStalled.Load() }

// SetIdleTimeout sets the duration of a silence or stall after which the stream is replaced. It is at least IdleTimeout.
func (s *Sender) SetIdleTimeout(timeout time.Duration) { s.idleTimeout.Store(int64(timeout)) }

// Run keeps a stream open until ctx ends. It fails only with ErrExpelled.
func (s *Sender) Run(ctx context.Context, logger *slog.Logger) error {
	var loggedAt time.Time
	for hasTimedOut := false; ; {
		err := s.runStream(ctx, hasTimedOut)
		hasTimedOut = errors.Is(err, errIdle)
		s.isStalled.Store(true)
		s.isRefused.Store(errors.Is(err, syscall.ECONNREFUSED))
		if errors.Is(err, ErrExpelled) {
			return err
		}
		if wait.Sleep(ctx, reconnectDelay) != nil {
			return nil
		}
		if time.Since(loggedAt) > failureLogPeriod {
			loggedAt = time.Now()
			logger.Info("stream to manager failed", "error", err)
		}
		for len(s.Queue) > 0 {
			<-s.Queue // stale; Raft retransmits what still matters
		}
		s.lossCount.Add(1)
	}
}

// runStream allows for a slow handshake if the last stream has timed out. It then also starts with padding,
// so that a path which drops large packets counts as stalled even while only small envelopes are pending.
func (s *Sender) runStream(ctx context.Context, hasTimedOut bool) error {
	timeoutFactor, padding := time.Duration(1), []byte(nil)
	if hasTimedOut {
		timeoutFactor, padding = 2, make([]byte, paddingBytes)
	}
	getIdleTimeout := func() time.Duration { return timeoutFactor * max(IdleTimeout, time.Duration(s.idleTimeout.Load())) }
	produce := func(ctx context.Context, destination io.Writer) error {
		if hasTimedOut {
			if _, err := protodelim.MarshalTo(destination, &pb.RaftEnvelope{Padding: padding}); err != nil {
				return err
			}
		}
		return s.writeEnvelopes(ctx, destination)
	}
	return sendMonitored(ctx, s.client, s.url, getIdleTimeout, produce, func(isStalled bool, receivedBytes int64) {
		s.isStalled.Store(isStalled || receivedBytes != unreportedCount && receivedBytes < int64(len(padding)))
	})
}

func (s *Sender) writeEnvelopes(ctx context.Context, destination io.Writer) error {
	writer := bufio.NewWriterSize(destination, bufferBytes)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case envelope := <-s.Queue:
			_, err := protodelim.MarshalTo(writer, envelope)
			if err == nil && len(s.Queue) == 0 {
				err = writer.Flush()
			}
			if err != nil {
				return err
			}
			if writer.Buffered() == 0 { // the connection has taken the bytes
				s.isRefused.Store(false)
			}
		}
	}
}

// ReadEnvelopes passes each envelope that a Sender wrote to deliver, until either fails.
func ReadEnvelopes(source io.Reader, deliver func(*pb.RaftEnvelope) error) error {
	reader := bufio.NewReaderSize(source, bufferBytes)
	for {
		envelope := &pb.RaftEnvelope{}
		if err := (protodelim.UnmarshalOptions{MaxSize: MaxEnvelopeBytes}).UnmarshalFrom(reader, envelope); err != nil {
			return err
		}
		if len(envelope.GetPadding()) > 0 {
			continue
		}
		if err := deliver(envelope); err != nil {
			return err
		}
	}
}

package peerstream

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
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
	maxIdleTimeout   = 2 * IdleTimeout
	failureLogPeriod = time.Minute
)

// Sender delivers envelopes to one URL in order, at most once each.
type Sender struct {
	client *http.Client
	url    string
	queue  chan *pb.RaftEnvelope
}

// NewSender returns a Sender, which transmits while Run runs.
func NewSender(client *http.Client, url string) *Sender {
	return &Sender{client: client, url: url, queue: make(chan *pb.RaftEnvelope, queueLength)}
}

// Enqueue never blocks: it drops envelope if the queue is full.
func (s *Sender) Enqueue(envelope *pb.RaftEnvelope) {
	select {
	case s.queue <- envelope:
	default:
	}
}

// Run keeps a stream open until ctx ends.
func (s *Sender) Run(ctx context.Context, logger *slog.Logger) {
	idleTimeout := IdleTimeout
	var loggedAt time.Time
	for {
		err := Send(ctx, s.client, s.url, idleTimeout, s.writeEnvelopes)
		if wait.Sleep(ctx, reconnectDelay) != nil {
			return
		}
		if time.Since(loggedAt) > failureLogPeriod {
			loggedAt = time.Now()
			logger.Info("stream to manager failed", "error", err)
		}
		idleTimeout = IdleTimeout
		if errors.Is(err, errIdle) {
			idleTimeout = maxIdleTimeout // the handshake may be slow
		}
		for len(s.queue) > 0 {
			<-s.queue // stale; Raft retransmits what still matters
		}
	}
}

func (s *Sender) writeEnvelopes(ctx context.Context, destination io.Writer) error {
	writer := bufio.NewWriterSize(destination, bufferBytes)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case envelope := <-s.queue:
			_, err := protodelim.MarshalTo(writer, envelope)
			if err == nil && len(s.queue) == 0 {
				err = writer.Flush()
			}
			if err != nil {
				return err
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
		if err := deliver(envelope); err != nil {
			return err
		}
	}
}

// Package peerstream carries one-way byte streams between managers as HTTP
// request bodies. The receiver answers with periodic keepalive bytes, so the
// sender notices a dead path in seconds, whatever the stream's rate or length.
// While it waits for data, it precedes each with its count of received bytes, in decimal.
package peerstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// IdleTimeout is how long a sender normally waits for a keepalive byte.
	IdleTimeout = 6 * keepaliveInterval

	keepaliveByte = '.'
	successByte   = '+'
	expulsionByte = '!'
)

// ErrExpelled means that the sender must stop. A receiver reports it by returning it from consume, or by refusing a revoked certificate.
var ErrExpelled = errors.New("this manager has been revoked or removed from the group, or another restore or recovery has replaced its own, and its catalog is out of date; join again under a new name")

var errIdle = errors.New("the receiver sent no keepalive, or received none of the pending bytes")

// Send posts what produce writes to url. It returns nil only if the receiver
// consumed the stream successfully, and fails if the receiver is silent or the stream is stalled for
// the result of getIdleTimeout. produce must return when its context ends.
func Send(ctx context.Context, client *http.Client, url string, getIdleTimeout func() time.Duration, produce func(context.Context, io.Writer) error) error {
	return sendMonitored(ctx, client, url, getIdleTimeout, produce, func(bool, int64) {})
}

// sendMonitored is Send, and at each keepalive reports the receiver's byte count, and whether the stream is stalled:
// the receiver has waited, since the last keepalive, for bytes that were sent.
func sendMonitored(
	ctx context.Context, client *http.Client, url string, getIdleTimeout func() time.Duration,
	produce func(context.Context, io.Writer) error, onKeepalive func(isStalled bool, receivedBytes int64),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })
	produced, destination := make(chan struct{}), &monitoredWriter{Writer: writer}
	go func() {
		defer close(produced)
		if err := produce(ctx, destination); err != nil {
			cancel(err)
			return
		}
		writer.Close()
	}()
	idleTimer := time.AfterFunc(getIdleTimeout(), func() { cancel(errIdle) })
	defer idleTimer.Stop()

	err := postStream(ctx, client, url, reader, func(receivedBytes int64) {
		// A stalled connection resumes only at TCP's next retransmission, which can be 2 minutes after the path has recovered.
		isStalled := destination.recordKeepalive(receivedBytes)
		if !isStalled {
			idleTimer.Reset(getIdleTimeout())
		}
		onKeepalive(isStalled, receivedBytes)
	})
	cancel(err)
	<-produced
	if err != nil {
		return fmt.Errorf("stream to %s: %w", url, context.Cause(ctx))
	}
	return nil
}

func postStream(ctx context.Context, client *http.Client, url string, body io.Reader, onKeepalive func(receivedBytes int64)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, io.NopCloser(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return ErrExpelled
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %s", response.Status)
	}
	for reply, receivedBytes := make([]byte, 1), unreportedCount; ; {
		if _, err := io.ReadFull(response.Body, reply); err != nil {
			return fmt.Errorf("the receiver ended the stream: %w", err)
		}
		switch reply[0] {
		case successByte:
			return nil
		case expulsionByte:
			return ErrExpelled
		case keepaliveByte:
			onKeepalive(receivedBytes)
			receivedBytes = unreportedCount
		default:
			receivedBytes = 10*max(0, receivedBytes) + int64(reply[0]-'0')
		}
	}
}

// Receive passes the body of a request made by Send to consume, and returns
// consume's error. Reads of the body fail once stop is closed.
func Receive(writer http.ResponseWriter, request *http.Request, stop <-chan struct{}, consume func(io.Reader) error) error {
	controller := http.NewResponseController(writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return err
	}
	sendReply := func(reply ...byte) error {
		if _, err := writer.Write(reply); err != nil {
			return err
		}
		return controller.Flush()
	}
	consumed, source := make(chan error, 1), &monitoredReader{Reader: request.Body}
	go func() { consumed <- consume(source) }()
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for isOpen := true; isOpen; {
		select {
		case err := <-consumed:
			if errors.Is(err, ErrExpelled) {
				return errors.Join(err, sendReply(expulsionByte))
			}
			if err != nil {
				return err
			}
			return sendReply(successByte)
		case <-ticker.C:
			isOpen = sendReply(source.encodeKeepalive()...) == nil
		case <-stop:
			isOpen = false
		}
	}
	return errors.Join(controller.SetReadDeadline(time.Now()), <-consumed)
}

// A path that drops only large packets passes keepalives but no data. The counts of sent
// and received bytes tell that from a slow path, and from a receiver that is too busy to read.

// unreportedCount stands for the count of a receiver that is not waiting for data.
const unreportedCount int64 = -1

// monitoredReader is the receiver's end of a stream.
type monitoredReader struct {
	io.Reader
	receivedBytes atomic.Int64
	isWaiting     atomic.Bool
}

func (r *monitoredReader) Read(buffer []byte) (int, error) {
	r.isWaiting.Store(true)
	defer r.isWaiting.Store(false)
	count, err := r.Reader.Read(buffer)
	r.receivedBytes.Add(int64(count))
	return count, err
}

func (r *monitoredReader) encodeKeepalive() (keepalive []byte) {
	if r.isWaiting.Load() {
		keepalive = strconv.AppendInt(keepalive, r.receivedBytes.Load(), 10)
	}
	return append(keepalive, keepaliveByte)
}

// monitoredWriter is the sender's end of a stream.
type monitoredWriter struct {
	io.Writer
	sentBytes     atomic.Int64
	receivedBytes int64 // in the last keepalive
}

func (w *monitoredWriter) Write(data []byte) (int, error) {
	w.sentBytes.Add(int64(len(data)))
	return w.Writer.Write(data)
}

func (w *monitoredWriter) recordKeepalive(receivedBytes int64) (isStalled bool) {
	isStalled = receivedBytes != unreportedCount && receivedBytes == w.receivedBytes && receivedBytes < w.sentBytes.Load()
	w.receivedBytes = receivedBytes
	return isStalled
}

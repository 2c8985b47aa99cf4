// Package peerstream carries one-way byte streams between managers as HTTP
// request bodies. The receiver answers with periodic keepalive bytes, so the
// sender notices a dead path in seconds, whatever the stream's rate or length.
package peerstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// IdleTimeout is how long a sender normally waits for a keepalive byte.
	IdleTimeout = 6 * keepaliveInterval

	keepaliveByte = '.'
	successByte   = '+'
)

var errIdle = errors.New("the receiver sent no keepalive")

// Send posts what produce writes to url. It returns nil only if the receiver
// consumed the stream successfully, and fails if the receiver is silent for
// the result of getIdleTimeout. produce must return when its context ends.
func Send(ctx context.Context, client *http.Client, url string, getIdleTimeout func() time.Duration, produce func(context.Context, io.Writer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })
	produced := make(chan struct{})
	go func() {
		defer close(produced)
		if err := produce(ctx, writer); err != nil {
			cancel(err)
			return
		}
		writer.Close()
	}()
	idleTimer := time.AfterFunc(getIdleTimeout(), func() { cancel(errIdle) })
	defer idleTimer.Stop()

	err := postStream(ctx, client, url, reader, func() { idleTimer.Reset(getIdleTimeout()) })
	cancel(err)
	<-produced
	if err != nil {
		return fmt.Errorf("stream to %s: %w", url, context.Cause(ctx))
	}
	return nil
}

func postStream(ctx context.Context, client *http.Client, url string, body io.Reader, onKeepalive func()) error {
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
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %s", response.Status)
	}
	for reply := []byte{keepaliveByte}; reply[0] != successByte; {
		onKeepalive()
		if _, err := io.ReadFull(response.Body, reply); err != nil {
			return fmt.Errorf("the receiver ended the stream: %w", err)
		}
	}
	return nil
}

// Receive passes the body of a request made by Send to consume, and returns
// consume's error. Reads of the body fail once stop is closed.
func Receive(writer http.ResponseWriter, request *http.Request, stop <-chan struct{}, consume func(io.Reader) error) error {
	controller := http.NewResponseController(writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return err
	}
	sendByte := func(value byte) error {
		if _, err := writer.Write([]byte{value}); err != nil {
			return err
		}
		return controller.Flush()
	}
	consumed := make(chan error, 1)
	go func() { consumed <- consume(request.Body) }()
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for isOpen := true; isOpen; {
		select {
		case err := <-consumed:
			if err != nil {
				return err
			}
			return sendByte(successByte)
		case <-ticker.C:
			isOpen = sendByte(keepaliveByte) == nil
		case <-stop:
			isOpen = false
		}
	}
	return errors.Join(controller.SetReadDeadline(time.Now()), <-consumed)
}

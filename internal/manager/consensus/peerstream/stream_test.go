package peerstream

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var errInjected = errors.New("injected failure")

// transferStream runs one stream over TLS and returns the errors of Send and Receive.
func transferStream(t *testing.T, stop <-chan struct{}, produce func(context.Context, io.Writer) error, consume func(io.Reader) error) (sendErr, receiveErr error) {
	received := make(chan error, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		received <- Receive(writer, request, stop, consume)
	}))
	defer server.Close()
	sendErr = Send(t.Context(), server.Client(), server.URL, func() time.Duration { return time.Minute }, produce)
	return sendErr, <-received
}

func TestSendReportsOutcomeOfConsumer(t *testing.T) {
	for _, consumeErr := range []error{nil, errInjected} {
		var data []byte
		sendErr, receiveErr := transferStream(t, nil, func(_ context.Context, writer io.Writer) error {
			_, err := io.WriteString(writer, "payload")
			return err
		}, func(reader io.Reader) (err error) {
			data, err = io.ReadAll(reader)
			return errors.Join(err, consumeErr)
		})
		require.Equal(t, "payload", string(data))
		require.ErrorIs(t, receiveErr, consumeErr)
		require.Equal(t, consumeErr == nil, sendErr == nil)
	}
}

func TestFailedProducerDoesNotLookLikeEndOfStream(t *testing.T) {
	connected := make(chan struct{})
	sendErr, receiveErr := transferStream(t, nil, func(context.Context, io.Writer) error {
		<-connected
		return errInjected
	}, func(reader io.Reader) error {
		close(connected)
		_, err := io.ReadAll(reader)
		return err
	})
	require.ErrorIs(t, sendErr, errInjected)
	require.Error(t, receiveErr)
}

func TestStopInterruptsIdleStream(t *testing.T) {
	stop := make(chan struct{})
	close(stop)
	sendErr, receiveErr := transferStream(t, stop, func(ctx context.Context, _ io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	}, func(reader io.Reader) error { return ReadEnvelopes(reader, nil) })
	require.Error(t, sendErr)
	require.NotErrorIs(t, sendErr, errIdle)
	require.Error(t, receiveErr)
}

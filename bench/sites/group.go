package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// group keeps the machines in step. All run the same sequence of calls to gather, which the first one serves.
type group struct {
	sites  network
	index  int
	server *http.Server
}

// contribution is one machine's value for one step, or the error that ends the benchmark.
type contribution struct {
	Index int
	Value any
	Error string
}

func joinGroup(sites network, index int) (*group, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	g := &group{sites: sites, index: index, server: &http.Server{Handler: &barrier{ctx: ctx, cancel: cancel, size: len(sites)}}}
	if index == 0 {
		listener, err := net.Listen("tcp", sites[0].getAddress(groupPort))
		if err != nil {
			return nil, err
		}
		go func() { _ = g.server.Serve(listener) }() // a failure shows in gather
	}
	return g, nil
}

func (g *group) close() { _ = g.server.Shutdown(context.Background()) }

// abort makes the other machines' calls to gather fail.
func (g *group) abort(cause error) {
	_, _ = g.post(context.Background(), contribution{Error: fmt.Sprintf("%s: %v", getSiteName(g.index), cause)})
}

// gather waits for every machine, and returns their values by site index.
func gather[T any](ctx context.Context, g *group, value T) (values []T, err error) {
	for {
		reply, err := g.post(ctx, contribution{Index: g.index, Value: value})
		if err == nil {
			return values, json.Unmarshal(reply, &values)
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, err
		}
		time.Sleep(200 * time.Millisecond) // the first machine has not started yet
	}
}

func (g *group) post(ctx context.Context, sent contribution) ([]byte, error) {
	body, err := json.Marshal(sent)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.sites[0].getAddress(groupPort), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(string(reply))
	}
	return reply, err
}

// barrier answers each contribution once all machines have sent theirs.
type barrier struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	size   int

	mutex   sync.Mutex // guards current
	current *step
}

type step struct {
	values     []any
	valueCount int
	complete   chan struct{}
}

func (b *barrier) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	received := contribution{Value: &json.RawMessage{}}
	if err := json.NewDecoder(request.Body).Decode(&received); err != nil || received.Index < 0 || received.Index >= b.size {
		http.Error(writer, "invalid contribution", http.StatusBadRequest)
		return
	}
	joined := &step{}
	if received.Error != "" {
		b.cancel(errors.New(received.Error))
	} else {
		joined = b.addValue(received)
	}
	select {
	case <-joined.complete:
		_ = json.NewEncoder(writer).Encode(joined.values) // the receiver reports a truncated reply
	case <-b.ctx.Done():
		http.Error(writer, context.Cause(b.ctx).Error(), http.StatusGone)
	}
}

func (b *barrier) addValue(received contribution) *step {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.current == nil || b.current.valueCount == b.size {
		b.current = &step{values: make([]any, b.size), complete: make(chan struct{})}
	}
	b.current.values[received.Index] = received.Value
	b.current.valueCount++
	if b.current.valueCount == b.size {
		close(b.current.complete)
	}
	return b.current
}

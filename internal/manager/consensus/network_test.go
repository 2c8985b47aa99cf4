package consensus

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	testPacketBytes                                    = 4 << 10
	minRetransmissionTimeout, maxRetransmissionTimeout = 200 * time.Millisecond, 2 * time.Minute
)

// testNetwork connects nodes in memory. Like TCP, it holds back the bytes of a
// blocked direction without an error, and delivers them late if it is unblocked.
type testNetwork struct {
	oneWayDelay time.Duration
	queueDelay  atomic.Int64 // nanoseconds added to oneWayDelay
	isBlocked   observable[func(from, to string) bool]
	// dropsLargePackets blocks a connection at a segment over testPacketBytes, which is retransmitted with TCP's backoff.
	dropsLargePackets observable[func(from, to string) bool]
	sentBytes         atomic.Int64

	mutex     sync.Mutex
	listeners map[string]*testListener
}

type testListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *testListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *testListener) Close() error {
	l.cancel()
	return nil
}

func (l *testListener) Addr() net.Addr { return &net.TCPAddr{} }

func (n *testNetwork) addListener(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	listener := &testListener{connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	n.listeners[address] = listener
	return listener
}

// newClient returns the client of the node at from, whose connections end with processCtx.
func (n *testNetwork) newClient(processCtx context.Context, from string) *http.Client {
	dial := func(_ context.Context, _, to string) (net.Conn, error) {
		n.mutex.Lock()
		listener := n.listeners[to]
		n.mutex.Unlock()
		if listener == nil || processCtx.Err() != nil {
			return nil, syscall.ECONNREFUSED
		}
		client, clientRelay := net.Pipe()
		server, serverRelay := net.Pipe()
		select {
		case listener.connections <- server:
		case <-listener.ctx.Done():
			return nil, syscall.ECONNREFUSED
		}
		context.AfterFunc(processCtx, func() { client.Close() })
		go n.relayBytes(from, to, clientRelay, serverRelay)
		go n.relayBytes(to, from, serverRelay, clientRelay)
		return client, nil
	}
	return &http.Client{Transport: &http.Transport{DialTLSContext: dial}}
}

func (n *testNetwork) relayBytes(from, to string, source, destination net.Conn) {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	segments := make(chan segment, 256)
	go func() {
		defer close(segments)
		for buffer := make([]byte, 8<<10); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			n.sentBytes.Add(int64(count))
			segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(n.oneWayDelay + time.Duration(n.queueDelay.Load()))}
		}
	}()
	defer destination.Close()
	for segment := range segments {
		time.Sleep(time.Until(segment.arrivalTime))
		for timeout := minRetransmissionTimeout; len(segment.data) > testPacketBytes && n.isLargePacketDropped(from, to); {
			time.Sleep(timeout)
			timeout = min(2*timeout, maxRetransmissionTimeout)
		}
		waitUntilUnblocked(&n.isBlocked, from, to)
		_, _ = destination.Write(segment.data) // a closed destination discards the rest
	}
}

func (n *testNetwork) isLargePacketDropped(from, to string) bool {
	isDropped := n.dropsLargePackets.load()
	return isDropped != nil && isDropped(from, to)
}

func waitUntilUnblocked(rule *observable[func(from, to string) bool], from, to string) {
	for isBlocked, changed := rule.watch(); isBlocked != nil && isBlocked(from, to); isBlocked, changed = rule.watch() {
		<-changed
	}
}

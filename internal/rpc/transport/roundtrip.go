package transport

import (
	"cmp"
	"context"
	"time"
)

// MeasureRoundTrip times a TCP handshake with address. The peer's kernel answers it, so the result
// includes the network's queues but not the load of the peer's process. Through a tunnel it includes the load of the proxy or relay.
func (d Dialer) MeasureRoundTrip(ctx context.Context, address string) (time.Duration, error) {
	startedAt := time.Now()
	conn, err := d.dialRouted(ctx, address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if tunneled, isTunnel := conn.(*tunnel); isTunnel {
		return tunneled.roundTrip, nil
	}
	socket := findSocket(conn)
	if socket == nil {
		return time.Since(startedAt), nil
	}
	_ = socket.SetLinger(0) // a reset leaves no port in TIME_WAIT
	return cmp.Or(readKernelPath(socket).RoundTrip, time.Since(startedAt)), nil
}

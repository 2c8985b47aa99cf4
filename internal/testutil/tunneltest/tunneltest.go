// Package tunneltest forwards the tunnels of a test's proxy, and stalls them on request.
package tunneltest

import (
	"io"
	"sync/atomic"
)

// Forwarder copies the bytes of any number of tunnels. The zero value is ready for use.
type Forwarder struct{ generation atomic.Int32 }

// StallTunnels makes the open tunnels discard their bytes, as after a proxy has lost their upstream connections. Later ones work.
func (f *Forwarder) StallTunnels() { f.generation.Add(1) }

// ForwardTunnel returns once downstream has ended.
func (f *Forwarder) ForwardTunnel(downstream, upstream io.ReadWriter) {
	generation := f.generation.Load()
	go func() { _, _ = io.Copy(tunnelWriter{downstream, f, generation}, upstream) }()
	_, _ = io.Copy(tunnelWriter{upstream, f, generation}, downstream)
}

type tunnelWriter struct {
	output     io.Writer
	forwarder  *Forwarder
	generation int32
}

func (w tunnelWriter) Write(data []byte) (int, error) {
	if w.forwarder.generation.Load() != w.generation {
		return len(data), nil
	}
	return w.output.Write(data)
}

package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A relay is probed once its tunnels have sent bytes and received none for relaySilenceLimit.
const relaySilenceLimit, relayProbeTimeout = time.Second, 2 * time.Second

// relayMonitor closes all tunnels through a relay that has stopped. Its kernel keeps them open, so each
// would otherwise cost a timeout, for which the node at its far end would be suspected.
type relayMonitor struct {
	probe func() error
	timer *time.Timer
	// isAwaited means that a tunnel has been written to since any was read from.
	isAwaited atomic.Bool
	tunnels   sync.Map // whose keys are the open *monitoredConn
}

func newRelayMonitor(probe func() error) *relayMonitor {
	m := &relayMonitor{probe: probe}
	m.timer = time.AfterFunc(relaySilenceLimit, m.checkRelay)
	return m
}

func (m *relayMonitor) checkRelay() {
	hasStopped := m.isAwaited.Load() && m.probe() != nil
	if m.isAwaited.Swap(false) && hasStopped {
		for conn := range m.tunnels.Range {
			_ = conn.(*monitoredConn).Close()
		}
	}
}

func (m *relayMonitor) addTunnel(opened *tunnel) {
	socket := &monitoredConn{Conn: opened.socket, monitor: m}
	opened.Conn, opened.socket = &monitoredConn{Conn: opened.Conn, monitor: m}, socket
	m.tunnels.Store(socket, nil)
}

type monitoredConn struct {
	net.Conn
	monitor *relayMonitor
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.monitor.isAwaited.Store(false)
	}
	return byteCount, err
}

func (c *monitoredConn) Write(data []byte) (int, error) {
	if !c.monitor.isAwaited.Swap(true) {
		c.monitor.timer.Reset(relaySilenceLimit)
	}
	return c.Conn.Write(data)
}

func (c *monitoredConn) Close() error {
	c.monitor.tunnels.Delete(c)
	return c.Conn.Close()
}

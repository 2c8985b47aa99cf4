package transport

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readKernelPath returns TCP's own measurements. Unlike the duration of a dial, its round trip
// excludes name resolution and the time that a busy process takes to notice the connection.
func readKernelPath(conn *net.TCPConn) (path Path) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return Path{}
	}
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
			path.RoundTrip = time.Duration(min(info.Rtt, cmp.Or(info.Min_rtt, info.Rtt))) * time.Microsecond
			path.WindowRate = float64(info.Snd_cwnd) * float64(info.Snd_mss) / (time.Duration(info.Rtt) * time.Microsecond).Seconds()
		}
	})
	return path
}

func setAcknowledgmentTimeout(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds())) // some sandboxes lack it
	})
}

// setMaxUnsentBytes restores the system's default if byteCount is zero.
func setMaxUnsentBytes(conn *net.TCPConn, byteCount int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // some sandboxes lack it
		})
	}
}

// DeferAccept makes the kernel keep each new connection of a listener until its first bytes, or for a few seconds.
// The handshakes of [Dialer.MeasureRoundTrip] then do not wake the process. It is a [net.ListenConfig.Control].
func DeferAccept(_, _ string, listener syscall.RawConn) error {
	return listener.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 3) // some sandboxes lack it
	})
}

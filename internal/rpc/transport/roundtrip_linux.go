package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readKernelRoundTrip returns TCP's own measurement, or zero. Unlike the duration of a dial, it
// excludes name resolution and the time that a busy process takes to notice the connection.
func readKernelRoundTrip(conn *net.TCPConn) (roundTrip time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}

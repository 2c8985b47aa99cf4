//go:build !linux

package transport

import (
	"net"
	"time"
)

func readKernelRoundTrip(*net.TCPConn) time.Duration { return 0 }

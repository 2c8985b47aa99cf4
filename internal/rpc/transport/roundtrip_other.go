//go:build !linux

package transport

import "net"

func readKernelPath(*net.TCPConn) Path { return Path{} }

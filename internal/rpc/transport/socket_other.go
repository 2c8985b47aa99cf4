//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func readKernelPath(*net.TCPConn) Path { return Path{} }

func setAcknowledgmentTimeout(string, string, syscall.RawConn) error { return nil }

func setMaxUnsentBytes(*net.TCPConn, int) {}

// DeferAccept has an effect only on Linux.
func DeferAccept(string, string, syscall.RawConn) error { return nil }

//go:build !linux

package platform

// EnterIdleIOPriority is a hint that only Linux takes.
func EnterIdleIOPriority() (restore func()) { return func() {} }

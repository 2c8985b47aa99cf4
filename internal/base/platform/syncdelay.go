//go:build !faults

package platform

// DelaySync does nothing, except in the build for fault runs.
func DelaySync() {}

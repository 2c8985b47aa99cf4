// Package version tells which release the program is.
package version

import "runtime/debug"

// Get returns the module version that the Go toolchain derived from the repository's tags.
func Get() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}

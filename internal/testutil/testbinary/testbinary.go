// Package testbinary builds the depotfs binary for tests and benchmarks.
package testbinary

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

// Build compiles depotfs into directory and returns its path. The working directory must be inside the module.
// Like a release it has no cgo, which changes how Pebble allocates memory, unless the race detector needs it.
// It has no DWARF tables, which take a third of the link time and which stack traces and profiles do not use.
func Build(directory string, buildFlags ...string) (string, error) {
	path := filepath.Join(directory, "depotfs")
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-ldflags=-w", "-o", path}, buildFlags, []string{"github.com/suvela/depotfs/cmd/depotfs"})
	command := exec.Command("go", arguments...)
	if !slices.Contains(buildFlags, "-race=true") {
		command.Env = append(command.Environ(), "CGO_ENABLED=0")
	}
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build depotfs: %w\n%s", err, output)
	}
	return path, nil
}

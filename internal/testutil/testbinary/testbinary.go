// Package testbinary builds the depotfs binary for tests and benchmarks.
package testbinary

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

// Build compiles depotfs into directory and returns its path. The working directory must be inside the module.
func Build(directory string, buildFlags ...string) (string, error) {
	path := filepath.Join(directory, "depotfs")
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, buildFlags, []string{"github.com/suvela/depotfs/cmd/depotfs"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build depotfs: %w\n%s", err, output)
	}
	return path, nil
}

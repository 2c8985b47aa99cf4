package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// This file has the invariants of a watched run. They rest only on what the jobs have written and signalled.

// modelFile is one file that a job has written. Its content is unique, unless every host writes it.
type modelFile struct {
	content string
	// isReleased means that the job itself has deleted or overwritten it, so that nobody need keep it.
	isReleased bool
}

// modelVersion is what one job has written for one output, on all hosts.
type modelVersion struct {
	name string
	// files is keyed by the path below the run's root.
	files       map[string]*modelFile
	disks       []string
	isStartedOn map[string]bool // by disk
	// isSignalled is set just before the last host declares it complete.
	isSignalled bool
	// isDue means that it must be published, or replaced by a later version, once the run has succeeded.
	isDue bool
}

// runHistory is safe for concurrent use if the caller holds mutex.
type runHistory struct {
	mutex    sync.Mutex
	versions map[string][]*modelVersion // by output, oldest first
	disks    []string
	// seenIndexes has the latest version that the cluster has shown at each output's path.
	seenIndexes map[string]int
	isClosing   bool
}

// observedFile reports whether a file has the given content.
type observedFile func(content string) bool

// observedOutputs has the files of each name in a run's root, by their path below that root.
type observedOutputs map[string]map[string]observedFile

func (o observedOutputs) addFile(relativePath string, file observedFile) {
	name, _, _ := strings.Cut(relativePath, "/")
	if o[name] == nil {
		o[name] = map[string]observedFile{}
	}
	o[name][relativePath] = file
}

func newSavedFile(entry client.Entry) observedFile {
	return func(content string) bool {
		return int64(len(content)) == entry.Size && !slices.ContainsFunc(entry.FirstExtents, func(extent exnode.Extent) bool {
			return exnode.ComputeDigest([]byte(content[extent.Offset:extent.End()])) != extent.Digest
		})
	}
}

// readLocalOutputs skips the entries that vanish meanwhile.
func readLocalOutputs(directory string) observedOutputs {
	outputs := observedOutputs{}
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if actual, err := os.ReadFile(path); err == nil {
			outputs.addFile(path[len(directory)+1:], func(content string) bool { return content == string(actual) })
		}
		return nil
	})
	return outputs
}

// isIn reports whether files, which have the name actualName in place of the output's, are exactly the version.
func (v *modelVersion) isIn(actualName string, files map[string]observedFile) bool {
	for path, expected := range v.files {
		if actual := files[actualName+path[len(v.name):]]; actual == nil || !actual(expected.content) {
			return false
		}
	}
	return len(files) == len(v.files)
}

// findVersion returns the index of the signalled version that files are, or -1.
func (h *runHistory) findVersion(output, actualName string, files map[string]observedFile) int {
	return slices.IndexFunc(h.versions[output], func(version *modelVersion) bool {
		return version.isSignalled && version.isIn(actualName, files)
	})
}

var keptNamePattern = regexp.MustCompile(`^\.(.+)\.~(\d+|incomplete(?:-\d+)?)~$`)

// restoredSuffixPattern ends the local name under which a watch puts back a source that it was removing, if a job has used its name since.
var restoredSuffixPattern = regexp.MustCompile(`\.~\d+~$`)

// checkOutputsAreWhole requires that each output's path, each kept version and each restored source is exactly one signalled version.
func (h *runHistory) checkOutputsAreWhole(outputs observedOutputs) error {
	for name, files := range outputs {
		output := name
		if match := keptNamePattern.FindStringSubmatch(name); match != nil && !strings.HasPrefix(match[2], "incomplete") {
			output = match[1]
		}
		if output = restoredSuffixPattern.ReplaceAllString(output, ""); h.versions[output] != nil && h.findVersion(output, name, files) < 0 {
			return fmt.Errorf("%s is no whole, signalled version: it has %v", name, h.describeFiles(output, files))
		}
	}
	return nil
}

func (h *runHistory) describeFiles(output string, files map[string]observedFile) (descriptions []string) {
	for _, path := range slices.Sorted(maps.Keys(files)) {
		index := slices.IndexFunc(h.versions[output], func(version *modelVersion) bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(version.files)), func(file *modelFile) bool { return files[path](file.content) })
		})
		descriptions = append(descriptions, fmt.Sprintf("%s of version %d/%d", path, index, len(h.versions[output])))
	}
	return descriptions
}

// checkNames requires that no temporary name or marker is listed, that no version gives way to an earlier one, and that
// incomplete outputs are named only by the closing of the run.
func (h *runHistory) checkNames(saved observedOutputs) error {
	for name := range saved {
		match := keptNamePattern.FindStringSubmatch(name)
		if match == nil && h.versions[restoredSuffixPattern.ReplaceAllString(name, "")] == nil && !isLogName(name) ||
			match != nil && strings.HasPrefix(match[2], "incomplete") && !h.isClosing {
			return fmt.Errorf("the run lists %s", name)
		}
	}
	for output, seenIndex := range h.seenIndexes {
		if index := h.findVersion(output, output, saved[output]); index < seenIndex {
			return fmt.Errorf("%s has gone from version %d to %d", output, seenIndex, index)
		}
	}
	for output := range saved {
		if index := h.findVersion(output, output, saved[output]); index >= 0 {
			h.seenIndexes[output] = index
		}
	}
	return nil
}

func isLogName(name string) bool { return strings.HasSuffix(name, ".log") }

// listUnreleasedFiles returns the files that must be somewhere, by description.
func (h *runHistory) listUnreleasedFiles() map[string]*modelFile {
	files := map[string]*modelFile{}
	for _, versions := range h.versions {
		for index, version := range versions {
			for path, file := range version.files {
				if !file.isReleased {
					files[fmt.Sprintf("%s of version %d", path, index)] = file
				}
			}
		}
	}
	return files
}

// checkNothingIsLost requires that each file is on a disk, or else in a published version. The disks must have been read first.
func checkNothingIsLost(files map[string]*modelFile, disks []observedOutputs, saved observedOutputs) error {
	var copies []observedFile
	for _, outputs := range append(disks, saved) {
		for name, output := range outputs {
			if !strings.Contains(name, "~incomplete") {
				copies = slices.AppendSeq(copies, maps.Values(output))
			}
		}
	}
	for description, file := range files {
		if !file.isReleased && !slices.ContainsFunc(copies, func(actual observedFile) bool { return actual(file.content) }) {
			return fmt.Errorf("%s is neither on a disk nor published", description)
		}
	}
	return nil
}

// findUndeliveredVersion returns a due version of which outputs has neither itself nor a successor, or nil.
func (h *runHistory) findUndeliveredVersion(outputs observedOutputs) *modelVersion {
	for output, versions := range h.versions {
		actualIndex := h.findVersion(output, output, outputs[output])
		if index := slices.IndexFunc(versions[actualIndex+1:], func(version *modelVersion) bool { return version.isDue }); index >= 0 {
			return versions[actualIndex+1+index]
		}
	}
	return nil
}

package exnode

import (
	"fmt"
	"path"
	"regexp"
	"strings"
)

// An unpublished version of the output DIRECTORY/NAME is saved at DIRECTORY/STAGING/NAME. Listings omit STAGING.

// StagingNamePrefix begins the name of every staging directory.
const StagingNamePrefix = ".depotfs-staged-"

var stagingElement = regexp.MustCompile(`/` + regexp.QuoteMeta(StagingNamePrefix) + `[0-9a-f]{16}(?:-[0-9]+)?(?:/|$)`)

// FormatStagingName returns the name of the staging directories of a version. A negative part selects the whole.
func FormatStagingName(version uint64, part int) string {
	if part < 0 {
		return fmt.Sprintf("%s%016x", StagingNamePrefix, version)
	}
	return fmt.Sprintf("%s%016x-%d", StagingNamePrefix, version, part)
}

// FormatStagedPath returns the path at which an output is staged.
func FormatStagedPath(outputPath, stagingName string) string {
	directory, name := path.Split(outputPath)
	return directory + stagingName + "/" + name
}

// StagedPath is a path at or below a staging directory.
type StagedPath struct {
	// Directory is the path of the staging directory.
	Directory string
	// OutputPath and FinalPath are the paths that the output and the entry get when
	// they are published. Both are empty for the staging directory itself.
	OutputPath, FinalPath string
}

// ParseStagedPath reports false unless a canonical path is at or below a staging directory.
func ParseStagedPath(remotePath string) (StagedPath, bool) {
	offset := strings.Index(remotePath, "/"+StagingNamePrefix)
	if offset < 0 {
		return StagedPath{}, false
	}
	bounds := stagingElement.FindStringIndex(remotePath[offset:])
	if bounds == nil {
		return StagedPath{}, false
	}
	start, end := offset+bounds[0], offset+bounds[1]
	staged := StagedPath{Directory: strings.TrimSuffix(remotePath[:end], "/")}
	if relativePath := remotePath[end:]; relativePath != "" {
		name, _, _ := strings.Cut(relativePath, "/")
		staged.FinalPath = remotePath[:start+1] + relativePath
		staged.OutputPath = staged.FinalPath[:start+1+len(name)]
	}
	return staged, true
}

// IsStagedPath reports whether a canonical path is at or below a staging directory.
func IsStagedPath(remotePath string) bool {
	_, isStaged := ParseStagedPath(remotePath)
	return isStaged
}

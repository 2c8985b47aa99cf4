package outputs

import (
	"path"
	"strings"
	"time"
)

// Rotations finds the files inside directory outputs that a job has deleted after it had begun a later one of their series, as it
// does with old checkpoints. A job that writes an output again deletes first. Rotations is not safe for concurrent use.
type Rotations struct {
	minAge    time.Duration
	byPattern map[string]*rotatedSeries
	// appeared has the modification times of the files that are new in the current scan.
	appeared map[string]time.Time
}

type rotatedSeries struct {
	newestPath   string
	appearedAt   time.Time // of newestPath
	rotatedPaths map[string]bool
}

// NewRotations takes the minimum age, within which the files of one step appear.
func NewRotations(minAge time.Duration) *Rotations {
	return &Rotations{minAge: minAge, byPattern: map[string]*rotatedSeries{}, appeared: map[string]time.Time{}}
}

// GetFilePattern returns the path of a file with "#" for each number below its directory output.
func GetFilePattern(relativePath string) string {
	output := FindDirectoryOutput(path.Dir(relativePath))
	return output + numberPattern.ReplaceAllString(relativePath[len(output):], "#")
}

// RecordCreation takes the path that a new file has once it is complete.
func (r *Rotations) RecordCreation(finalPath string, modTime time.Time) {
	if hasNumber(strings.TrimPrefix(finalPath, FindDirectoryOutput(path.Dir(finalPath)))) {
		r.appeared[finalPath] = modTime
	}
}

// FinishScan makes the new files count as successors. The order of the changes within one scan is unknown.
func (r *Rotations) FinishScan() {
	for relativePath, modTime := range r.appeared {
		pattern := GetFilePattern(relativePath)
		if r.byPattern[pattern] == nil {
			r.byPattern[pattern] = &rotatedSeries{rotatedPaths: map[string]bool{}}
		}
		if s := r.byPattern[pattern]; compareNumbers(s.newestPath, relativePath) < 0 {
			s.newestPath, s.appearedAt = relativePath, modTime
		}
	}
	r.appeared = map[string]time.Time{}
}

// RecordRemoval takes a file that no longer exists. Without its newest file, nothing of a series counts as rotated.
func (r *Rotations) RecordRemoval(relativePath string, modTime time.Time) {
	pattern := GetFilePattern(relativePath)
	switch s := r.byPattern[pattern]; {
	case s == nil:
	case s.newestPath == relativePath:
		delete(r.byPattern, pattern)
	case s.appearedAt.After(modTime) && s.appearedAt.Sub(modTime) >= r.minAge:
		s.rotatedPaths[relativePath] = true
	default:
		delete(s.rotatedPaths, relativePath)
	}
}

// RecordOverwrite takes a saved file with other content. Numbered subdirectories that are written again, as the levels
// of a mesh are, belong to one version. It reports whether files of that series have stopped counting as rotated.
func (r *Rotations) RecordOverwrite(relativePath string) bool {
	s, directory := r.byPattern[GetFilePattern(relativePath)], path.Dir(relativePath)
	if s == nil || len(s.rotatedPaths) == 0 || !hasNumber(strings.TrimPrefix(directory, FindDirectoryOutput(directory))) {
		return false
	}
	clear(s.rotatedPaths)
	return true
}

// IsRotated reports whether the file at relativePath was deleted in favour of a later one.
func (r *Rotations) IsRotated(relativePath string) bool {
	s := r.byPattern[GetFilePattern(relativePath)]
	return s != nil && s.rotatedPaths[relativePath]
}

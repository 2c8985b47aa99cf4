// Package outputs decides which outputs of a running simulation are finished. It does no I/O and reads no clock.
//
// Below the root of a run, the outermost name that contains digits is an output, be it a file or a tree. Siblings
// whose names differ only in digits are a series. Those that appear within one minimum age are one step of it,
// as the files of several ranks must be. A step is finished once another output of its series first appears at least
// the minimum age after the step's last change. An output is also finished when it is renamed into place.
//
// This is a heuristic, so it errs toward keeping: once an output changes after a later step has appeared, nothing
// of its series is finished until the run ends.
package outputs

import (
	"cmp"
	"path"
	"regexp"
	"strings"
	"time"
)

const digits = "0123456789"

var (
	numberPattern = regexp.MustCompile(`[0-9]+`)
	// formatPattern matches the extensions whose digit is that of a file format, such as ".h5", ".nc4" and ".bz2".
	formatPattern = regexp.MustCompile(`\.(h|hdf|he|nc|bp|bz|lz|sqlite)[0-9]\b`)
)

// FindDirectoryOutput returns the path of the output that is, or contains, the directory at a relative path. It is empty if there is none.
func FindDirectoryOutput(relativePath string) string {
	index := strings.IndexAny(relativePath, digits)
	if index < 0 {
		return ""
	}
	name, _, _ := strings.Cut(relativePath[index:], "/")
	return relativePath[:index+len(name)]
}

// FindOutput is FindDirectoryOutput for a file or symbolic link.
func (t *Tracker) FindOutput(relativePath string) string {
	directory, name := path.Split(relativePath)
	if outputPath := FindDirectoryOutput(directory); outputPath != "" && !t.options.ByAge {
		return outputPath
	}
	if t.options.ByAge || hasNumber(name) {
		return relativePath
	}
	return ""
}

// IsFileOutput reports whether the file at a relative path is a numbered output by itself, and may be written in place.
// A name of only digits and dots is that of a chunk, which zarr renames into place too quickly for a scan.
func IsFileOutput(relativePath string) bool {
	directory, name := path.Split(relativePath)
	return FindDirectoryOutput(directory) == "" && hasNumber(name) && strings.Trim(name, digits+".") != ""
}

func hasNumber(fileName string) bool {
	return strings.ContainsAny(fileName, digits) && strings.ContainsAny(formatPattern.ReplaceAllString(fileName, ""), digits)
}

// getSeriesPattern returns the path of an output with "#" for each number in its name.
func getSeriesPattern(outputPath string) string {
	directory, name := path.Split(outputPath)
	return directory + numberPattern.ReplaceAllString(name, "#")
}

// compareNumbers orders two paths of one series by their numbers.
func compareNumbers(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// Options configure a [Tracker].
type Options struct {
	MinAge time.Duration
	// ByAge makes every file an output, which only RecordFinished finishes, until it changes again.
	ByAge bool
	// KeepCount is how many of the newest finished steps of each series are not removable.
	KeepCount int
	// OnKeep, if set, is told once for each series and reason why outputs are not removable.
	OnKeep func(seriesPattern, reason string)
}

// Tracker follows the files of one run. All its times come from the files' own timestamps, so neither a late
// scan nor a file server's clock affects it. It is not safe for concurrent use.
type Tracker struct {
	options Options
	outputs map[string]*output // by path; one that is gone stays, in case its name is used again
	series  map[string]*series // by pattern
	// candidates has the series that may have removable outputs.
	candidates map[*series]bool
}

type output struct {
	path                  string
	series                *series
	appearedAt, changedAt time.Time
	fileCount             int
	origin                origin
	isClosed              bool // by RecordFinished, and unchanged since
	isFinished            bool // as of the last evaluation of its series
}

// origin says how a tracker has come to know an output.
type origin uint8

const (
	// originAppeared outputs were created while the tracker was running.
	originAppeared origin = iota
	// originInherited outputs were there when it started, as from an earlier job.
	originInherited
	// originRewritten outputs were inherited and have changed since, as when a job restarts from an earlier checkpoint.
	originRewritten
)

// NewTracker returns a tracker that knows no file.
func NewTracker(options Options) *Tracker {
	return &Tracker{options: options, outputs: map[string]*output{}, series: map[string]*series{}, candidates: map[*series]bool{}}
}

// Change is the creation or modification of a file or symbolic link.
type Change struct {
	RelativePath string
	Time         time.Time
	IsNew        bool
	// IsInherited means that the file was there when the tracker started.
	IsInherited bool
}

// RecordChange returns the path of the file's output, as FindOutput does.
func (t *Tracker) RecordChange(change Change) (outputPath string) {
	if outputPath = t.FindOutput(change.RelativePath); outputPath == "" {
		return ""
	}
	o := t.outputs[outputPath]
	switch {
	case o == nil:
		o = t.addOutput(strings.Clone(outputPath), change)
	case o.origin == originInherited && !change.IsInherited && compareNumbers(o.series.greatestAppeared, o.path) < 0:
		o.origin, o.appearedAt = originRewritten, change.Time
	case o.isClosed && change.Time.After(o.changedAt):
		o.series.isUnordered = !t.options.ByAge
	}
	o.isClosed = false
	if change.IsNew {
		o.fileCount++
	}
	if change.Time.Before(o.appearedAt) {
		o.appearedAt = change.Time
	}
	if change.Time.After(o.changedAt) {
		o.changedAt = change.Time
	}
	t.invalidate(o.series)
	return outputPath
}

func (t *Tracker) invalidate(s *series) { s.isEvaluated, t.candidates[s] = false, true }

func (t *Tracker) addOutput(outputPath string, first Change) *output {
	pattern := getSeriesPattern(outputPath)
	if t.series[pattern] == nil {
		t.series[pattern] = &series{pattern: pattern}
	}
	o := &output{path: outputPath, series: t.series[pattern], appearedAt: first.Time, changedAt: first.Time, origin: originAppeared}
	if first.IsInherited {
		o.origin = originInherited
	} else if compareNumbers(o.series.greatestAppeared, outputPath) < 0 {
		o.series.greatestAppeared = outputPath
	}
	t.outputs[outputPath], o.series.outputs = o, append(o.series.outputs, o)
	return o
}

// RecordRemoval takes the path of a file or symbolic link that no longer exists.
func (t *Tracker) RecordRemoval(relativePath string) {
	if o := t.outputs[t.FindOutput(relativePath)]; o != nil {
		o.fileCount--
		t.invalidate(o.series)
	}
}

// RecordFinished takes the path of an entry that has been renamed into place, or that is old enough for ByAge.
func (t *Tracker) RecordFinished(relativePath string) {
	if o := t.outputs[relativePath]; o != nil {
		o.isClosed = true
		t.invalidate(o.series)
	}
}

// IsFinished reports whether outputPath is that of a finished output.
func (t *Tracker) IsFinished(outputPath string) bool {
	o := t.outputs[outputPath]
	if o != nil {
		o.series.evaluate(t.options)
	}
	return o != nil && o.isFinished
}

// IsInherited reports whether outputPath is that of an output that has not changed since the tracker started.
func (t *Tracker) IsInherited(outputPath string) bool {
	o := t.outputs[outputPath]
	return o != nil && o.origin == originInherited
}

// ListRemovable returns the paths of the finished outputs that still have files, and are not among those to keep.
func (t *Tracker) ListRemovable() (outputPaths []string) {
	for s := range t.candidates {
		s.evaluate(t.options)
		outputPaths = append(outputPaths, s.removablePaths...)
		if len(s.removablePaths) == 0 {
			delete(t.candidates, s)
		}
	}
	return outputPaths
}

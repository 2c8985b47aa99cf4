package outputs

import (
	"path"
	"regexp"
)

var (
	// counterPattern matches a number that is long, ends a name or is a field of its own, unlike those of "sn42.dat" and "inputs.3d".
	counterPattern   = regexp.MustCompile(`\d{3}|\d$|(^|[._-])\d+[._-]`)
	logSuffixPattern = regexp.MustCompile(`\.(log|out|err)$`)
)

// IsStepOfSeries reports whether the series of an output has another member, or its name suggests that one may follow.
func (t *Tracker) IsStepOfSeries(outputPath string) bool {
	if o := t.outputs[outputPath]; o != nil && len(o.series.outputs) > 1 {
		return true
	}
	return counterPattern.MatchString(path.Base(outputPath)) && !IsLogFile(outputPath)
}

// IsLogFile reports whether relativePath has the suffix of a log.
func IsLogFile(relativePath string) bool { return logSuffixPattern.MatchString(relativePath) }

// GetNumberedExtension returns the extension of a file, with "#" for each number, and reports whether its path has a number.
func GetNumberedExtension(filePath string) (extension string, isNumbered bool) {
	return numberPattern.ReplaceAllString(path.Ext(filePath), "#"), hasNumber(filePath)
}

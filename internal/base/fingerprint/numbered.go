package fingerprint

import (
	"fmt"
	"path"
)

const maxNameLength = 255

// FormatNumberedName returns the path at which an earlier version of a file is kept when a removed source's
// name is used again. It is spelled as by "mv --backup=numbered".
func FormatNumberedName(filePath string, number uint64) string {
	directory, name := path.Split(filePath)
	suffix := fmt.Sprintf(".~%d~", number)
	return directory + name[:min(len(name), maxNameLength-len(suffix))] + suffix
}

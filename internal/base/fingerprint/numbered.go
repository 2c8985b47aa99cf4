package fingerprint

import (
	"fmt"
	"path"
)

const maxNameLength = 255

// FormatNumberedName returns the path at which an earlier version of a file is kept when a removed source's
// name is used again. It is spelled as by "mv --backup=numbered".
func FormatNumberedName(filePath string, number uint64) string {
	return AppendNameSuffix(filePath, fmt.Sprintf(".~%d~", number))
}

// AppendNameSuffix shortens the last element of filePath if it would be too long with suffix.
func AppendNameSuffix(filePath, suffix string) string {
	directory, name := path.Split(filePath)
	return directory + name[:min(len(name), maxNameLength-len(suffix))] + suffix
}

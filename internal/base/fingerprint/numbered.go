package fingerprint

import (
	"fmt"
	"path"
	"strings"
	"unicode/utf8"
)

const maxNameLength = 255

// OutputLabelName is the directory in which a download records the version of an output's copy, on a file system without
// extended attributes. It has the form of a partial file's name, so it is reserved. No upload saves it.
const OutputLabelName = ".depotfs-000000000000000000000000.partial-temporary-output"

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

// AppendWholeCharacterSuffix is [AppendNameSuffix], but never splits a UTF-8 character, which would make the name unusable as an S3 key.
func AppendWholeCharacterSuffix(filePath, suffix string) string {
	stem := strings.TrimSuffix(AppendNameSuffix(filePath, suffix), suffix)
	if len(stem) < len(filePath) && utf8.ValidString(path.Base(filePath)) {
		for !utf8.RuneStart(filePath[len(stem)]) {
			stem = stem[:len(stem)-1]
		}
	}
	return stem + suffix
}

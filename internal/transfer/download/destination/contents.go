package destination

import (
	"errors"
	"io"
	"io/fs"
	"strings"
)

// directoryContents is what a download needs to know of the entries in a directory.
type directoryContents struct {
	// names are those that the directory had at first, and those claimed since.
	names nameSet
	// partialNames are those of the partial files that it had at first, by prefix.
	partialNames map[string][]string
	// stagingNames has the same for the staging directories of trees without [Options.Owner].
	stagingNames map[string][]string
	// pieceNames has the same for the directories in which shards write a file.
	pieceNames map[string][]string
}

// readContents takes a directory that may be written but not listed, such as a drop box, to be empty.
func (t *Tree) readContents(directoryName string, isNew bool) (directoryContents, error) {
	const namesPerRead = 1024
	contents := directoryContents{
		names: newNameSet(), partialNames: map[string][]string{}, stagingNames: map[string][]string{}, pieceNames: map[string][]string{},
	}
	if isNew {
		return contents, nil
	}
	directory, err := t.openDirectory(directoryName)
	if err == nil {
		defer directory.Close()
	}
	for err == nil {
		var names []string
		names, err = directory.Readdirnames(namesPerRead)
		for _, name := range names {
			switch prefix := findPartialPrefix(name); {
			case prefix == "":
				contents.names.addName(name)
			case strings.HasPrefix(name, prefix+stagingSuffix):
				contents.stagingNames[prefix] = append(contents.stagingNames[prefix], name)
			case strings.HasPrefix(name, prefix+piecesSuffix):
				contents.pieceNames[prefix] = append(contents.pieceNames[prefix], name)
			case !strings.HasPrefix(name, prefix+temporarySuffix):
				contents.partialNames[prefix] = append(contents.partialNames[prefix], name)
			}
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrPermission) {
		return contents, nil
	}
	return contents, err
}

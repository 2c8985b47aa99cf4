package changefeed

import (
	"path"

	"github.com/suvela/depotfs/exnode"
)

// findUnit returns the path of the unit that an entry is or lies in, or "". That is the outermost of the consumer's unit and the
// published output at outputPath, if any. A directory also stays a unit while it is being delivered, and once it has lost data.
// The caller holds the mutex.
func (f *Feed) findUnit(entryPath string, isDirectory bool, outputPath string) string {
	if !f.consumer.IsRequired(entryPath, isDirectory) {
		return ""
	}
	unit := f.consumer.FindUnit(entryPath, isDirectory)
	for ancestor := entryPath; ; ancestor = path.Dir(ancestor) {
		known := f.backlog[ancestor]
		isKept := known != nil && (known.isRunning || known.LossRevision != 0)
		if (ancestor == outputPath || isKept) && (unit == "" || len(ancestor) < len(unit)) {
			unit = ancestor
		}
		if ancestor == f.root {
			return unit
		}
	}
}

// findEntryUnit requires the mutex.
func (f *Feed) findEntryUnit(e entry) string {
	return f.findUnit(e.Path, e.isDirectory(), e.OutputPath)
}

// decodeOutputPath takes an output that contains the root for the root itself.
func (f *Feed) decodeOutputPath(outputPath string) string {
	switch {
	case outputPath == "":
		return ""
	case exnode.IsWithin(f.resolvedRoot, outputPath):
		return f.root
	default:
		return f.decodePath([]byte(outputPath))
	}
}

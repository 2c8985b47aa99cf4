package upload

import (
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// A watch that writes other series, or whose patterns exclude an output, declares an empty part of it: a mark without names. It does so once
// another host has held that output for the minimum age, within which the parts of one output must appear. That host then closes it.
// Hosts that share a series run one job, and may lag by any time. Such a host declares nothing until it has reached a later output.

// seriesPrefixPattern captures what the name of an output has before its first digit, without a temporary prefix.
var seriesPrefixPattern = regexp.MustCompile(`(?i)^\.?(?:` + localsource.TemporaryWord + `[._-])?([^0-9]*)`)

// getSeriesPrefix returns one value for the temporary and the final names of all outputs of a series.
func getSeriesPrefix(output string) string {
	directoryPath, name := path.Split(output)
	match := seriesPrefixPattern.FindStringSubmatch(name)
	return directoryPath + match[len(match)-1]
}

type marksByOutput map[string][]exnode.UnfinishedMark

// emptyParts is what a watch knows of the outputs in which it, or another host, has no part.
type emptyParts struct {
	// hasOwnOutput tells a host that writes other series from one that has yet to begin.
	hasOwnOutput bool
	ownSeries    map[string]string // the output with the newest file, by getSeriesPrefix
	// candidates has the outputs that only other hosts had, without missing names, at listedAt. declared has those that this one has marked since.
	candidates, declared marksByOutput
	listedAt, closedAt   time.Time
	// hostIDs has, by getSeriesPrefix, the other uploads whose last part was empty.
	hostIDs map[string][]uint64
}

func newEmptyParts() emptyParts {
	return emptyParts{ownSeries: map[string]string{}, declared: marksByOutput{}, hostIDs: map[string][]uint64{}}
}

// recordOwnFile takes a new file that w.outputs has recorded.
func (w *watch) recordOwnFile(relativePath string) {
	if output := outputs.FindDirectoryOutput(localsource.GetParent(relativePath)); output != "" {
		w.emptyParts.ownSeries[getSeriesPrefix(output)], w.emptyParts.hasOwnOutput = output, true
	} else if !w.emptyParts.hasOwnOutput {
		w.emptyParts.hasOwnOutput = outputs.IsFileOutput(relativePath) && !outputs.IsLogFile(relativePath) && w.outputs.IsStepOfSeries(relativePath)
	}
}

// recordOtherHosts takes an output that all of hostIDs have marked.
func (e *emptyParts) recordOtherHosts(output string, hostIDs []uint64, mayHaveOtherParts bool) {
	if prefix := getSeriesPrefix(output); mayHaveOtherParts {
		delete(e.hostIDs, prefix)
	} else {
		e.hostIDs[prefix] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.hostIDs[prefix], hostIDs))))
	}
}

// mayHavePart reports whether this host may yet save a part of output.
func (w *watch) mayHavePart(output string) bool {
	if w.marked[output] || w.emptyParts.ownSeries[getSeriesPrefix(output)] != "" {
		return true
	}
	return w.tree.MayHaveDirectory(output) && (!w.emptyParts.hasOwnOutput || slices.ContainsFunc([]string{"", ".tmp", ".temp"}, func(suffix string) bool {
		for _, err := range w.tree.EntriesAt(output + suffix) { // it omits a directory in which the patterns select nothing
			if !localsource.IsAbsent(err) {
				return true
			}
		}
		return false
	}))
}

// declareEmptyParts marks the outputs that were candidates in two consecutive listings.
func (w *watch) declareEmptyParts() error {
	if !w.tree.IsDirectory() || time.Since(w.emptyParts.listedAt) < max(w.options.Watch.MinAge, heldOutputsInterval) {
		return nil
	}
	candidates := marksByOutput{}
	roots, err := w.statPaths(w.ctx, []string{""}, false)
	if err == nil {
		err = w.addEmptyPartCandidates(candidates, roots[0].File)
	}
	if ignoreInaccessible(err) != nil {
		return err
	}
	d := newDeclarations(map[string]bool{})
	for output, marks := range candidates {
		if w.emptyParts.candidates[output] == nil {
			continue
		} else if isBehind, err := w.isBehindOutput(output); ignoreInaccessible(err) != nil {
			return err
		} else if err == nil && !isBehind {
			d.getDirectory(output).Expectation, w.emptyParts.declared[output] = pb.Expectation_EXPECTATION_OPEN, marks
			w.recordEmptyPartHolder(output, w.emptyParts.candidates[output]) // the later listing may have other empty parts
		}
	}
	w.emptyParts.candidates, w.emptyParts.listedAt = candidates, time.Now()
	return w.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // after a rejection, the output waits for the end of this watch
}

// isBehindOutput reports whether other hosts have parts of this one's newest outputs, and wrote none of those after output. It compares
// modification times, because files need not be saved in the order in which they were written.
func (w *watch) isBehindOutput(output string) (isBehind bool, _ error) {
	if !w.tree.MayHaveDirectory(output) {
		return false, nil
	}
	_, writtenAt, err := w.readWriteTimes(output)
	for _, ownOutput := range w.emptyParts.ownSeries {
		directoryPath, name := path.Split(ownOutput)
		for _, directory := range slices.Compact([]string{ownOutput, directoryPath + getFinalName(name)}) {
			reachedAt, _, readErr := w.readWriteTimes(directory)
			if err = cmp.Or(err, readErr); err != nil || reachedAt.After(writtenAt) {
				return false, err
			}
			isBehind = isBehind || !reachedAt.IsZero()
		}
	}
	return isBehind, err
}

// readWriteTimes returns the range of the modification times of the files that other hosts have saved in directory during this watch.
func (w *watch) readWriteTimes(directory string) (first, last time.Time, _ error) {
	files, err := w.listRemoteFiles(directory)
	for relativePath, remote := range files {
		if !w.isFromOtherHost(relativePath, remote, w.startVersion) || w.hasLocalFile(relativePath) {
			continue
		}
		if first.IsZero() || remote.ModTime.Before(first) {
			first = remote.ModTime
		}
		if remote.ModTime.After(last) {
			last = remote.ModTime
		}
	}
	return first, last, err
}

// addEmptyPartCandidates adds the outputs at or below directory that a running upload holds open, and of which this host has no part.
func (w *watch) addEmptyPartCandidates(candidates marksByOutput, directory exnode.File) error {
	if directory.Type != exnode.TypeDirectory || directory.Tree.Files == 0 || !slices.ContainsFunc(directory.Tree.GetDirectMarks(), w.isOtherActiveMark) {
		return nil
	}
	if output := outputs.FindDirectoryOutput(w.getRelativePath(directory.Path)); output != "" {
		if hasMarkOf(directory.Tree.Unfinished, uint64(w.session.GetUploadID())) || w.mayHavePart(output) {
			return nil
		}
		listed, err := w.cluster.Uploads.ListUploads(w.ctx, &pb.ListUploadsRequest{Path: []byte(directory.Path), IncludeMissing: true})
		if err == nil && len(listed.GetMissingPaths()) == 0 {
			candidates[output] = directory.Tree.Unfinished
		}
		return err
	}
	for remote, err := range w.reader.List(w.ctx, directory.Path, listing.Options{Brief: true}) {
		if err == nil {
			err = w.addEmptyPartCandidates(candidates, remote.File)
		}
		if ignoreInaccessible(err) != nil {
			return err
		}
	}
	return nil
}

// closeEmptyParts closes the marks that are left after another host has closed an output. A host with other patterns cannot close them.
func (w *watch) closeEmptyParts() error {
	if len(w.emptyParts.declared) == 0 || time.Since(w.emptyParts.closedAt) < heldOutputsInterval {
		return nil
	}
	w.emptyParts.closedAt = time.Now()
	return w.visitMarks(slices.Collect(maps.Keys(w.emptyParts.declared)), func(output string, marks []exnode.UnfinishedMark) error {
		if _, isHeld := w.heldOutputs[output]; isHeld || w.marked[output] || !hasMarkOf(marks, uint64(w.session.GetUploadID())) {
			delete(w.emptyParts.declared, output)
		} else if slices.ContainsFunc(w.emptyParts.declared[output], func(earlier exnode.UnfinishedMark) bool { return !hasMarkOf(marks, uint64(earlier.Upload)) }) {
			return w.holdOutput(output, nil)
		}
		return nil
	})
}

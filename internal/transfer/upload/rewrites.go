package upload

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// This file finds the directory outputs that have a new version although no rename was seen. That
// is an inference, so the files of the earlier version go to a backup and not to the trash.

// temporaryOutputPattern matches the outputs that no job continues from another source. A job may add to "plots_new" or "data.part".
var temporaryOutputPattern = regexp.MustCompile(`^[^0-9]*[0-9][^/]*\.te?mp$`)

// displaceEarlierVersions precedes the declaration of tasks. They must be compared again if it returns any output.
func (p *pipeline) displaceEarlierVersions(tasks []task) (displaced []string, _ error) {
	if p.watch == nil && !p.wasUnfinished || p.watch != nil && p.options.Watch.ByAge {
		return nil, nil
	}
	overwrittenTimes := map[string]int64{} // by output; zero if no file is overwritten
	for _, t := range tasks {
		switch output := outputs.FindDirectoryOutput(localsource.GetParent(t.RelativePath)); {
		case output == "" || t.IsDir() || t.hasContent():
		case t.replacedModTime != 0 && t.prefix == nil:
			overwrittenTimes[output] = t.replacedModTime
		case p.recreated[output] && overwrittenTimes[output] == 0:
			overwrittenTimes[output] = 0
		}
	}
	for output, overwrittenTime := range overwrittenTimes {
		if isDisplaced, err := p.displaceEarlierVersion(output, overwrittenTime); isOutage(err) {
			return nil, err
		} else if err != nil && p.session.Err() == nil {
			p.sendNotice(fmt.Sprintf("%s keeps its earlier files: %v", p.getRemotePath(output), err))
		} else if isDisplaced {
			displaced = append(displaced, output)
			delete(p.openOutputs, output)
			maps.DeleteFunc(p.marked, func(directory string, _ bool) bool { return exnode.IsWithin(directory, output) })
			maps.DeleteFunc(p.vanished, func(relativePath string, _ vanishedFile) bool { return exnode.IsWithin(relativePath, output) })
		}
		delete(p.recreated, output)
	}
	return displaced, p.session.Err()
}

// displaceEarlierVersion requires that every local file is newer than what the output loses.
func (p *pipeline) displaceEarlierVersion(output string, overwrittenTime int64) (isDisplaced bool, _ error) {
	local, isNewer := p.tree.InspectDirectory(output, overwrittenTime)
	if !isNewer {
		return false, nil
	}
	c, err := p.compareDirectory(output, output)
	if err != nil || c.hasUnselectedFile || c.sharesFile && overwrittenTime == 0 || !c.staleModTime.Before(local.OldestModTime) {
		return false, err
	}
	remotes, err := p.statPaths(p.ctx, []string{output}, false)
	if err != nil || !c.hasRemains(remotes[0].File, p.recreated[output]) {
		return false, err
	}
	listed, err := p.cluster.Uploads.ListUploads(p.ctx, &pb.ListUploadsRequest{Path: []byte(p.root)})
	if err != nil || !listed.GetExpectsMore() || !p.isNewVersion(c, local) {
		return false, err
	} else if isShared, err := p.hasPartOfOtherHost(c, p.startVersion); err != nil || isShared {
		return false, err
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	p.backups[output] = fingerprint.FormatNumberedName(output, uint64(remotes[0].Version))
	err = p.replaceWithEmptyDirectory(output, output+".new", local.Entry, c.chooseDisplacement())
	return err == nil, err
}

// chooseDisplacement trashes only the files that have a successor or were never complete.
func (c directoryComparison) chooseDisplacement() pb.Displacement {
	if c.staleCount > 0 && !temporaryOutputPattern.MatchString(c.relativePath) {
		return pb.Displacement_DISPLACEMENT_BACKUP
	}
	return pb.Displacement_DISPLACEMENT_UNSPECIFIED
}

// isNewVersion reports whether a local output replaces the saved one. Otherwise it adds to it, as a job does to a zarr store.
func (p *pipeline) isNewVersion(c directoryComparison, local localsource.Directory) bool {
	restartsSeries, hasSeries := outputs.RestartsSeries(c.savedNames, c.localNames)
	switch {
	case c.sharesFile: // this host may only have gone on writing its part, while another saved the rest
		return restartsSeries && len(c.sources) == 1
	case p.recreated[c.relativePath]:
		return true
	case local.SeemsRenamed && slices.ContainsFunc(c.localNames, outputs.HasNumber):
		return c.hasCommonName()
	default: // a log that is opened again after its removal starts no version
		return c.hasCommonName() && restartsSeries && (hasSeries || !p.removals.hasFileBelow(c.relativePath))
	}
}

// settleRewrites takes the selected outputs, which are complete. It moves a backup to the trash if
// all its names have been written again since, and names the outputs that keep earlier files.
func (w *watch) settleRewrites(isSelected func(output string) bool) {
	for output, backup := range w.backups {
		if isSelected(output) {
			if c, err := w.compareDirectory(backup, output); err == nil && c.staleCount == 0 && !c.hasOnlyCopy {
				_, _ = w.cluster.Files.Remove(w.ctx, &pb.RemoveRequest{RequestId: managerclient.NewRequestID(), Path: []byte(w.getRemotePath(backup)), Recursive: true}) // a failure leaves the backup
			}
			delete(w.backups, output)
		}
	}
	for output, state := range w.openOutputs {
		if state.wasFinished && isSelected(output) && !w.options.Watch.ByAge {
			if c, err := w.compareDirectory(output, output); err == nil && c.staleCount > 0 {
				w.sendNotice(w.getRemotePath(output) + " keeps earlier files that its source lacks, because the new ones seem to add to them")
			}
			state.wasFinished = false
		}
	}
}

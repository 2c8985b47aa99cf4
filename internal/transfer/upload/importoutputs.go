package upload

import (
	"fmt"
	"maps"
	"path"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// An import publishes an exported output that has an unused path, and replaces a published output as a whole.
// It merges into any other directory.

// importedOutput is a part of the export that is staged and then sealed.
type importedOutput struct {
	part session.Part
	// presentCount is the number of its entries for which the compared version has one of the same kind.
	presentCount int64
	hasFailed    atomic.Bool
}

// findStagedPath returns remotePath as it is unless that is in one of u.outputs.
func (u *treeImport) findStagedPath(remotePath string) string {
	for outputPath := remotePath; len(u.outputs) > 0 && outputPath != "/"; outputPath = path.Dir(outputPath) {
		if u.outputs[outputPath] != nil {
			return u.session.GetStagedPath(outputPath) + remotePath[len(outputPath):]
		}
	}
	return remotePath
}

// findOutput returns nil unless remotePath is staged.
func (u *treeImport) findOutput(remotePath string) *importedOutput {
	staged, _ := exnode.ParseStagedPath(remotePath)
	return u.outputs[staged.OutputPath]
}

// recordRemote takes a result of comparePage.
func (u *treeImport) recordRemote(entry exportedEntry) {
	staged, isStaged := exnode.ParseStagedPath(entry.path)
	if entry.isOutput || entry.remote.outputPath == entry.path || isStaged && staged.FinalPath == staged.OutputPath {
		u.remotes[entry.path] = entry.remote
	}
	isPresent := entry.remote.entryCount != 0 && entry.remote.isDirectory == (entry.attributes.Type == exnode.TypeDirectory)
	if output := u.outputs[staged.OutputPath]; output != nil && isPresent {
		output.presentCount++
	}
}

// planOutputs follows the comparison with the final paths.
// It sets u.outputs, and compares those with what an interrupted import has staged.
func (u *treeImport) planOutputs() error {
	outputs, outputPath := map[string]*importedOutput{}, ""
	err := u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		if outputPath == "" || !exnode.IsWithin(remotePath, outputPath) {
			if remote := u.remotes[remotePath]; remote.outputPath != remotePath && (node.OutputPath == "" || remote.entryCount != 0) {
				return nil
			}
			outputPath, outputs[remotePath] = remotePath, &importedOutput{}
		}
		output := outputs[outputPath]
		output.part.EntryCount, output.part.ByteCount = output.part.EntryCount+1, output.part.ByteCount+node.Size
		if u.comparisons[remotePath].hasContent() {
			output.presentCount++
		}
		return nil
	})
	maps.DeleteFunc(outputs, func(outputPath string, output *importedOutput) bool {
		isUnchanged := output.presentCount == output.part.EntryCount && output.part.EntryCount == u.remotes[outputPath].entryCount
		output.presentCount = 0
		return isUnchanged
	})
	if u.outputs = outputs; err != nil || len(outputs) == 0 {
		return err
	} else if err := u.compareExported(exnode.IsStagedPath); err != nil {
		return err
	}
	return u.discardStaleOutputs()
}

// discardStaleOutputs deletes each staged output that has an entry which the export lacks.
func (u *treeImport) discardStaleOutputs() error {
	isDiscarded := map[*importedOutput]bool{}
	for outputPath, output := range u.outputs {
		if stagedPath := u.session.GetStagedPath(outputPath); u.remotes[stagedPath].entryCount != output.presentCount {
			if err := u.session.DiscardStaged(u.ctx, stagedPath); err != nil {
				return err
			}
			isDiscarded[output] = true
		}
	}
	maps.DeleteFunc(u.comparisons, func(remotePath string, _ comparison) bool { return isDiscarded[u.findOutput(remotePath)] })
	return nil
}

// recordEntry is recordFile, and keeps an output from being sealed after a failure.
func (u *treeImport) recordEntry(source *sourceFile, saved session.Saved, err error) {
	if output := u.findOutput(source.path); output != nil && err != nil {
		output.hasFailed.Store(true)
	}
	u.recordFile(source, saved, err)
}

// sealOutputs first waits for the commits.
func (u *treeImport) sealOutputs() error {
	if len(u.outputs) == 0 {
		return nil
	}
	_ = u.commits.Wait() // the commits record their own errors
	var seals errgroup.Group
	seals.SetLimit(maxConcurrentSeals)
	for outputPath, output := range u.outputs {
		if !output.hasFailed.Load() && u.session.Err() == nil {
			seals.Go(func() error {
				if _, err := u.session.Seal(u.ctx, outputPath, output.part); err != nil {
					u.recordError(fmt.Errorf("publishing %s: %w", outputPath, err))
				}
				return nil
			})
		}
	}
	return seals.Wait()
}

package changefeed

import (
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// A path is vacated if a directory has left it and the consumer's copy has stayed. Before anything else
// arrives at or below that path, the copy is retired, so that it never has entries of two directories.

// minPrunedVacancies is the number of vacancies from which those without a copy are dropped.
const minPrunedVacancies = 4096

// Vacancy is a vacated path, and the revision at which its directory left.
type Vacancy struct {
	Path     Path           `json:"path"`
	Revision exnode.Version `json:"revision"`
}

// addVacancy skips a unit, because the delivery of its successor replaces it as a whole.
func (f *Feed) addVacancy(directory string, revision exnode.Version) {
	if f.consumer.FindUnit(directory, true) == "" {
		f.withLock(func() { f.vacancies[directory] = revision })
	}
}

func (f *Feed) setUnnamedRemovals(removals []*pb.Removal) {
	trees := map[Path]bool{}
	for _, tree := range f.uncheckedTrees {
		trees[tree] = true
	}
	for _, removal := range removals {
		if removal.GetIsApproximate() {
			trees[Path(f.decodePath(removal.GetPath()))] = true
		}
	}
	f.withLock(func() { f.unnamedRemovals = slices.Sorted(maps.Keys(trees)) })
}

func (f *Feed) overlapsUnnamedRemoval(entryPath string) bool {
	return overlapsAnyTree(entryPath, f.unnamedRemovals)
}

// inferVacancy covers the removals that a manager could not name: a copy of a directory that has got its path after a revision
// is that of a predecessor. So is one with a later record, which a restore has undone. The caller holds the mutex.
func (f *Feed) inferVacancy(directory entry, after exnode.Version) {
	if !slices.ContainsFunc(f.unnamedRemovals, func(tree Path) bool { return exnode.IsWithin(directory.Path, string(tree)) }) {
		return
	}
	recorded := f.records.getRecord(directory.Path).LinkRevision
	if recorded > directory.LinkRevision || recorded < directory.LinkRevision && directory.LinkRevision > after {
		f.vacancies[directory.Path] = directory.LinkRevision
	}
}

// findVacancy returns the outermost vacated path at or above entryPath, or "".
func (f *Feed) findVacancy(entryPath string) (outermost string) {
	for ; len(f.vacancies) > 0; entryPath = path.Dir(entryPath) {
		if _, isVacated := f.vacancies[entryPath]; isVacated {
			outermost = entryPath
		}
		if entryPath == f.root {
			break
		}
	}
	return outermost
}

// freePath is retireVacated for an entry. It leaves the copy at the path of a directory unit, which the delivery replaces.
func (f *Feed) freePath(e entry) bool {
	if e.unit == "" || e.unit == e.Path && !e.isDirectory() {
		return f.retireVacated(e.Path)
	}
	return e.unit == f.root || f.retireVacated(path.Dir(e.unit))
}

// retireVacated must precede each call by which the consumer writes at entryPath. It reports whether that call may follow.
func (f *Feed) retireVacated(entryPath string) bool {
	vacated := f.findVacancy(entryPath)
	if vacated == "" || time.Now().Before(f.retirementRetryTimes[vacated]) {
		return vacated == ""
	}
	if f.hasItem(func(i *item) bool { return i.isRunning && exnode.IsWithin(string(i.Path), vacated) }) {
		f.consumer.WaitForDeliveries()
	}
	deletedUnits := f.listDeletedUnits(vacated)
	if f.consumer.RetireCopy(vacated, f.vacancies[vacated]) != nil {
		f.retirementRetryTimes[vacated] = time.Now().Add(postponementDelay)
		return false
	}
	delete(f.retirementRetryTimes, vacated)
	f.withLock(func() {
		f.records.deleteTree(vacated)
		f.deleteVacancies(vacated)
		for unit, record := range deletedUnits {
			f.records.setRecord(unit, record)
		}
	})
	return true
}

// listDeletedUnits returns the records of the units in a vacated directory that the user has deleted.
// They outlast its retirement, because its successor may be the same directory, restored from the trash.
func (f *Feed) listDeletedUnits(vacated string) map[string]Record {
	units := map[string]Record{}
	f.withLock(func() {
		if node := f.records.findNode(vacated, false); node != nil {
			node.visitTree(vacated, func(unit string, node *recordNode) { units[unit] = node.Record })
		}
	})
	maps.DeleteFunc(units, func(unit string, record Record) bool {
		return record.Digest <= skippedDigest || !f.consumer.WasDeleted(unit, vacated, f.vacancies[vacated])
	})
	return units
}

// deleteVacancies requires the mutex.
func (f *Feed) deleteVacancies(tree string) {
	maps.DeleteFunc(f.vacancies, func(vacated string, _ exnode.Version) bool { return exnode.IsWithin(vacated, tree) })
}

// moveVacancies follows a directory that the consumer has renamed.
func (f *Feed) moveVacancies(source, destination string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deleteVacancies(destination)
	for vacated, revision := range f.vacancies {
		if exnode.IsWithin(vacated, source) {
			f.vacancies[listing.ReplaceRoot(vacated, source, destination)] = revision
			delete(f.vacancies, vacated)
		}
	}
}

// copyVacancies is for a move that the consumer has not followed. A killed process may have, so the removed directories may be at either path.
func (f *Feed) copyVacancies(source, destination string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for vacated, revision := range f.vacancies {
		if vacated != source && exnode.IsWithin(vacated, source) {
			f.vacancies[listing.ReplaceRoot(vacated, source, destination)] = revision
		}
	}
	if f.overlapsUnnamedRemoval(source) {
		f.unnamedRemovals = append(slices.Clip(f.unnamedRemovals), Path(destination))
	}
}

// pruneVacancies keeps the number of vacancies in proportion to the copies that the user has kept.
func (f *Feed) pruneVacancies() {
	if len(f.vacancies) < max(minPrunedVacancies, 2*f.keptVacancyCount) || !f.IsIdle() { // a running delivery may still create a copy
		return
	}
	for vacated := range f.vacancies {
		if _, hasCopy := f.consumer.ListSubdirectories(vacated); !hasCopy {
			f.withLock(func() { delete(f.vacancies, vacated) })
		}
	}
	f.keptVacancyCount = len(f.vacancies)
}

// findUnnamedVacancies compares the directories of the copy with the catalog, in the trees in which the last poll could not
// name every removal. It also sees removals that the next poll will name, so no delivery may start before that poll is applied.
func (f *Feed) findUnnamedVacancies(ctx context.Context) (err error) {
	f.uncheckedTrees = nil
	var directories []string
	for _, tree := range f.unnamedRemovals {
		directories = append(directories, string(tree))
	}
	for len(directories) > 0 && err == nil {
		directories, err = f.checkDirectories(ctx, directories)
	}
	return err
}

// checkDirectories vacates those of directories that have left their paths, and returns the subdirectories in the copies of the others.
func (f *Feed) checkDirectories(ctx context.Context, directories []string) (next []string, _ error) {
	var paths []string
	var subdirectories [][]string // by index in paths
	for _, directory := range directories {
		if f.findVacancy(directory) != "" || !f.consumer.IsRequired(directory, true) || f.consumer.FindUnit(directory, true) != "" {
			continue
		}
		if children, hasCopy := f.consumer.ListSubdirectories(directory); hasCopy {
			paths, subdirectories = append(paths, directory), append(subdirectories, children)
		}
	}
	entries, err := f.StatPaths(ctx, paths, false)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, entry := range entries {
		switch {
		case entry.Path == "" || entry.LinkRevision > f.revision:
			f.vacancies[paths[index]] = f.revision
		case entry.Unreadable || f.findUnreadable(paths[index]) != nil:
			f.uncheckedTrees = append(f.uncheckedTrees, Path(paths[index]))
		case entry.Type == exnode.TypeDirectory:
			next = append(next, subdirectories[index]...)
		}
	}
	return next, err
}

// listUnnamedVacancies returns the vacancies that findUnnamedVacancies may have added. Their order among the removals of the next poll is unknown.
func (f *Feed) listUnnamedVacancies() (paths []Path) {
	if len(f.unnamedRemovals) > 0 {
		for vacated := range f.vacancies {
			if f.overlapsUnnamedRemoval(vacated) {
				paths = append(paths, Path(vacated))
			}
		}
	}
	return paths
}

func overlapsAnyTree(entryPath string, trees []Path) bool {
	return slices.ContainsFunc(trees, func(tree Path) bool {
		return exnode.IsWithin(entryPath, string(tree)) || exnode.IsWithin(string(tree), entryPath)
	})
}

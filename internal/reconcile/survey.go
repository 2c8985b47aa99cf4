package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/catalog"
	"github.com/suvela/depotfs/internal/renewal"
)

// maxDamagedFiles is the number of files that a Survey names.
const maxDamagedFiles = 20

// Damage counts the extents that fail the health rule.
type Damage struct {
	UnderReplicatedExtents int64 // below k sites, lost ones included
	LostExtents            int64
	BacklogBytes           int64 // to copy until all but the lost ones are at k
}

func (d *Damage) addExtent(length int64, health exnode.Health, minReplicas int) {
	d.UnderReplicatedExtents++
	if health.IsLost() {
		d.LostExtents++
	} else {
		d.BacklogBytes += length * int64(minReplicas-len(health.Sites))
	}
}

// DamagedFile is the damage to one file.
type DamagedFile struct {
	Path string
	Damage
}

// Survey is the damage to all saved files.
type Survey struct {
	Damage
	Files []DamagedFile // a sample, those with lost extents first
}

// SurveyDamage applies the health rule to every extent that may fail it. Its
// cost grows with the damage, not with the catalog. Any manager may call it.
func SurveyDamage(ctx context.Context, view *catalog.View, resolver *renewal.Resolver) (Survey, error) {
	var survey Survey
	files := map[string]DamagedFile{}
	countExtent := func(extent *extentState) error {
		health, path, minReplicas := exnode.AssessHealth(extent.resolved, 0), extent.content.Path, extent.content.Policy.MinReplicas
		if extent.content.IsPending() || health.Satisfies(minReplicas) {
			return ctx.Err()
		}
		survey.addExtent(extent.Length, health, minReplicas)
		if file, isSampled := files[path]; isSampled || len(files) < maxDamagedFiles || health.IsLost() && len(files) < 2*maxDamagedFiles {
			file.Path = path
			file.addExtent(extent.Length, health, minReplicas)
			files[path] = file
		}
		return ctx.Err()
	}

	current := newSnapshot(view, resolver)
	defer current.Close()
	err := cmp.Or(current.scanAffected(countExtent), current.scanUnsettled(func(extent *extentState) error {
		if extent.findAffectedReplica() >= 0 {
			return nil
		}
		return countExtent(extent)
	}))
	survey.Files = slices.SortedFunc(maps.Values(files), func(a, b DamagedFile) int {
		return cmp.Or(cmp.Compare(b.LostExtents, a.LostExtents), cmp.Compare(a.Path, b.Path))
	})[:min(len(files), maxDamagedFiles)]
	return survey, err
}

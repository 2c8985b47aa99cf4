package outputs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minAge = 30 * time.Second

// runScenario runs lines of the forms "SECONDS inherit|write|remove|finish PATH..." and "finished|removable OUTPUT...".
func runScenario(t *testing.T, options Options, scenario string) {
	tracker, exists := NewTracker(options), map[string]bool{}
	for line := range strings.Lines(strings.TrimSpace(scenario)) {
		words := strings.Fields(line)
		seconds, err := strconv.Atoi(words[0])
		if err != nil {
			actual := tracker.ListRemovable()
			if words[0] == "finished" {
				actual = nil
				for path := range tracker.outputs {
					if tracker.IsFinished(path) && tracker.outputs[path].fileCount > 0 {
						actual = append(actual, path)
					}
				}
			}
			require.ElementsMatch(t, words[1:], actual, line)
			continue
		}
		for _, path := range words[2:] {
			switch words[1] {
			case "remove":
				tracker.RecordRemoval(path)
				delete(exists, path)
			case "finish":
				tracker.RecordFinished(path)
			default:
				tracker.RecordChange(Change{RelativePath: path, Time: time.Unix(int64(seconds), 0), IsNew: !exists[path], IsInherited: words[1] == "inherit"})
				exists[path] = true
			}
		}
	}
}

func TestLayouts(t *testing.T) {
	for name, scenario := range map[string]string{
		"AMReX": `
			0 write inputs plt00000.temp/Level_0/Cell_D_00000
			100 write plt00000.temp/Level_1/Cell_D_00001 plt00000.temp/Header
			finished
			101 remove plt00000.temp/Level_0/Cell_D_00000 plt00000.temp/Level_1/Cell_D_00001 plt00000.temp/Header
			100 write plt00000/Level_0/Cell_D_00000 plt00000/Level_1/Cell_D_00001 plt00000/Header
			101 finish plt00000
			finished plt00000
			removable
			200 write chk00010/Header plt00010/Header
			200 finish chk00010 plt00010
			finished plt00000 plt00010 chk00010
			removable plt00000`,
		"FLASH": `
			0 write flash.par sedov_2d.log sedov_2d.dat sedov_2d_hdf5_chk_0000 sedov_2d_hdf5_plt_cnt_0000
			100 write sedov_2d.log sedov_2d.dat sedov_2d_hdf5_plt_cnt_0001
			200 write sedov_2d.log sedov_2d_hdf5_plt_cnt_0002 sedov_2d_hdf5_chk_0001 sedov_2d_forced_hdf5_plt_cnt_0000
			finished sedov_2d_hdf5_chk_0000 sedov_2d_hdf5_plt_cnt_0000 sedov_2d_hdf5_plt_cnt_0001
			removable sedov_2d_hdf5_plt_cnt_0000`,
		"FLASH with rolling checkpoints": `
			0 write chk_0000
			100 write chk_0001
			200 write chk_0000
			300 write chk_0001
			400 write chk_0002
			500 write chk_0003
			finished`,
		"Athena++ with a file for each block": `
			0 write Blast.hst Blast.block0.out1.00000.vtk Blast.00000.rst
			20 write Blast.block1.out1.00000.vtk Blast.block0.out1.00000.vtk
			finished
			100 write Blast.hst Blast.block0.out1.00001.vtk Blast.block1.out1.00001.vtk
			removable
			200 write Blast.hst Blast.block0.out1.00002.vtk Blast.final.rst
			removable Blast.block0.out1.00000.vtk Blast.block1.out1.00000.vtk`,
		"ranks that take longer than the minimum age to start": `
			0 write dump.0.0
			20 write dump.0.1
			40 write dump.0.2
			finished
			500 write dump.1.0
			finished dump.0.0 dump.0.1 dump.0.2
			removable`,
		"openPMD with a file or a BP directory for each iteration": `
			0 write diags/paraview.pmd diags/data_000000.h5 diags/fields_000000.bp5/data.0
			100 write diags/data_000100.h5 diags/fields_000100.bp5/data.0
			200 write diags/data_000200.h5 diags/fields_000100.bp5/data.1 diags/fields_000100.bp5/md.idx
			finished diags/data_000000.h5 diags/data_000100.h5 diags/fields_000000.bp5
			removable diags/data_000000.h5`,
		"openPMD in one file, or below numbered diagnostics": `
			0 write data.h5 diags/diag1/openpmd_000000.h5 diags/diag2/openpmd_000000.h5
			100 write data.h5 diags/diag1/openpmd_000100.h5
			200 write data.h5 diags/diag2/openpmd_000200.h5
			200 finish data.h5
			finished`,
		"zarr 2": `
			0 write run.zarr/.zgroup run.zarr/rho/.zarray run.zarr/rho/0.0.0 run.zarr/rho/0.0.1 run.zarr/time/0
			100 write run.zarr/rho/.zarray run.zarr/rho/0.0.0 run.zarr/rho/0.0.1 run.zarr/time/0
			200 write run.zarr/rho/.zarray run.zarr/rho/1.0.0 run.zarr/rho/1.0.1 run.zarr/time/0
			300 write run.zarr/rho/.zarray run.zarr/rho/2.0.0 run.zarr/time/0
			removable run.zarr/rho/0.0.0 run.zarr/rho/0.0.1`,
		"zarr 3": `
			0 write run.zarr/rho/zarr.json run.zarr/rho/c/0/0/0 run.zarr/rho/c/0/0/1
			100 write run.zarr/rho/zarr.json run.zarr/rho/c/1/0/0
			200 write run.zarr/rho/zarr.json run.zarr/rho/c/2/0/0
			removable run.zarr/rho/c/0
			300 write run.zarr/rho/c/1/0/1
			finished`,
		"restart from before a half-written checkpoint": `
			100 inherit chk1/Header plt2
			200 inherit chk2/Header plt3
			300 inherit plt4
			finished chk1 plt2 plt3
			1000 write plt1
			1100 write plt2
			1200 write plt3 chk2/Header
			finished
			1300 write plt4
			1400 write plt5 chk3/Header
			removable plt1 plt2 plt3 chk1`,
		"outputs that the simulation deletes are not those to keep": `
			0 write chk0
			100 write chk1
			200 write chk2
			200 remove chk1
			removable`,
	} {
		t.Run(name, func(t *testing.T) { runScenario(t, Options{MinAge: minAge, KeepCount: 1}, scenario) })
	}
}

func TestByAgeKeepsOnlyTheLastOfEachNumberedSeries(t *testing.T) {
	runScenario(t, Options{MinAge: minAge, KeepCount: 1, ByAge: true}, `
		0 write diag1/alpha.h5 diag1/beta diag1/chk1
		100 write diag1/chk2
		100 finish diag1/alpha.h5 diag1/beta diag1/chk1
		110 write diag1/beta
		removable diag1/alpha.h5
		200 finish diag1/beta diag1/chk2
		removable diag1/alpha.h5 diag1/beta diag1/chk1`)
}

// Each step's ranks write for longer than the minimum age, and all have appeared within it.
func TestOnlyWholeStepsAreRemovedAndTheLastOnesStay(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		keepCount, rankCount, now := random.IntN(3), 1+random.IntN(4), time.Unix(0, 0)
		tracker := NewTracker(Options{MinAge: minAge, KeepCount: keepCount})
		var expected []string
		for step := range 8 {
			now = now.Add(minAge)
			for rank := range rankCount {
				if step > keepCount {
					expected = append(expected, fmt.Sprintf("out%d.%d", step-keepCount-1, rank))
				}
			}
			for index := range rankCount + random.IntN(20) {
				now = now.Add(time.Duration(random.IntN(7)) * time.Second)
				tracker.RecordChange(Change{RelativePath: fmt.Sprintf("out%d.%d", step, index%rankCount), Time: now, IsNew: index < rankCount})
				require.Equal(t, expected, slices.Sorted(slices.Values(tracker.ListRemovable())), "seed %d", seed)
			}
		}
	}
}

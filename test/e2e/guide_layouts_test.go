package e2e

import (
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// layout is how a simulation code names its files. Each name is a format for the number of a step.
type layout struct {
	code                       string // its row in the guide
	isRenamed                  bool
	plotFiles, checkpointFiles []string
	// plotPattern is a glob, and checkpointPattern a regular expression.
	plotPattern, checkpointPattern string
}

var simulationLayouts = []layout{
	{
		code: "AMReX, class Amr", isRenamed: true, plotPattern: "plt*", checkpointPattern: "chk[0-9]*",
		plotFiles: []string{"plt%05d/Header", "plt%05d/Level_0/Cell_D_00000", "plt%05d/Level_0/Cell_D_00001",
			"plt%05d/Level_1/Cell_D_00000"},
		checkpointFiles: []string{"chk%05d/Header", "chk%05d/Level_0/SD_0_New_MF_D_00000"},
	},
	{
		code: "FLASH", plotPattern: "sedov_hdf5_plt_cnt_*", checkpointPattern: "sedov_hdf5_chk_[0-9]*",
		plotFiles: []string{"sedov_hdf5_plt_cnt_%04d"}, checkpointFiles: []string{"sedov_hdf5_chk_%04d"},
	},
	{
		code: "Athena++", plotPattern: "*.vtk", checkpointPattern: "Blast.[0-9]*.rst", checkpointFiles: []string{"Blast.%05d.rst"},
		plotFiles: []string{"Blast.block0.out1.%05d.vtk", "Blast.block1.out1.%05d.vtk", "Blast.block2.out1.%05d.vtk",
			"Blast.block3.out1.%05d.vtk"},
	},
	{
		code: "openPMD, in order", plotPattern: "data_*", checkpointPattern: "checkpoint_[0-9]*.h5", checkpointFiles: []string{"checkpoint_%06d.h5"},
		plotFiles: []string{"data_%06d.bp5/data.0", "data_%06d.bp5/data.1", "data_%06d.bp5/md.0", "data_%06d.bp5/md.idx"},
	},
}

var zarrLayout = layout{
	code: "zarr, in order", plotFiles: []string{"v2.zarr/rho/%d.0.0", "v2.zarr/rho/%d.0.1"},
	checkpointFiles: []string{"v3.zarr/rho/c/%d/0/0", "v3.zarr/rho/c/%d/0/1"},
}

// getInPlaceLayout returns the layout of AMReX when it writes under the final names.
func getInPlaceLayout(code string) layout {
	inPlace := simulationLayouts[0]
	inPlace.code, inPlace.isRenamed = code, false
	return inPlace
}

// readFlags returns the flags that the guide gives for the code, as a shell reads them.
func (l layout) readFlags(t *testing.T) string {
	guide, err := os.ReadFile("../../docs/guide.md")
	require.NoError(t, err)
	match := regexp.MustCompile(regexp.QuoteMeta("| "+l.code+" | `") + "([^`]*)").FindSubmatch(guide)
	require.NotNil(t, match, l.code)
	return string(match[1])
}

func (l layout) startWatch(run watchedRun) *harness.Command {
	return run.startWatch(strings.Fields("--remove-source " + strings.ReplaceAll(l.readFlags(run.t), "'", ""))...)
}

func (l layout) getTemporarySuffix() string {
	if l.isRenamed {
		return ".temp"
	}
	return ""
}

func (l layout) isPlot(output string) bool {
	isMatch, _ := path.Match(l.plotPattern, output)
	return isMatch
}

// writeStep stages the files of a step one by one, and returns their contents by their final names.
func (l layout) writeStep(run watchedRun, step int) map[string]string {
	files, temporaryNames := map[string]string{}, map[string]bool{}
	for _, name := range slices.Concat(l.plotFiles, l.checkpointFiles) {
		name = fmt.Sprintf(name, step)
		if files[name] = name; l.isRenamed {
			output, rest, _ := strings.Cut(name, "/")
			files[name], temporaryNames[output] = output+".temp/"+rest, true
		}
		run.writeAndStage(files[name])
	}
	for name := range files {
		run.runGet(name).RequireExitCode(3)
	}
	for output := range temporaryNames {
		run.renameEntry(output+".temp", output)
	}
	return files
}

func TestDocumentedFlagsPublishAndFreeEachLayout(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testing.T, harness.User){}
	for _, l := range append([]layout{zarrLayout, getInPlaceLayout("AMReX, synchronous")}, simulationLayouts...) {
		tests[l.code] = func(t *testing.T, user harness.User) {
			run, expected := newWatchedRun(t, user, "/"+l.code), map[string]string{"run.log": "run.log"}
			watch := l.startWatch(run)
			run.writeFile("run.log", "run.log")
			first := l.writeStep(run, 9)
			for _, files := range []map[string]string{first, l.writeStep(run, 10), l.writeStep(run, 11)} {
				maps.Copy(expected, files)
			}
			for name, content := range first {
				run.waitUntilRemoved(name)
				requireRemoteContent(t, user, run.remotePath+"/"+name, []byte(content))
			}
			require.FileExists(t, run.source+"/run.log")
			run.endWatch(watch)
			run.requireWhole("", expected)
			run.requireLocalNames()
		}
	}
	runSubtests(t, localcluster.Options{Sites: 3}, tests)
}

// Each job begins its later steps before it has finished the first, with no open descriptor that the watch could see.
func TestFirstRowOfEachCodeIsSafeForStepsThatOverlap(t *testing.T) {
	t.Parallel()
	openPMD, zarr := simulationLayouts[3], zarrLayout
	openPMD.code, zarr.code = "openPMD", "zarr"
	tests := map[string]func(*testing.T, harness.User){}
	for _, l := range []layout{getInPlaceLayout("AMReX"), openPMD, zarr} {
		tests[l.code] = func(t *testing.T, user harness.User) {
			run, expected := newWatchedRun(t, user, "/"+l.code), map[string]string{}
			watch := l.startWatch(run)
			for step := range 3 {
				maps.Copy(expected, l.writeStep(run, step))
			}
			run.waitForScan()
			for name := range expected {
				run.runGet(name).RequireExitCode(3)
				require.FileExists(t, run.source+"/"+name)
				expected[name] += ", finished"
				run.writeFile(name, expected[name])
			}
			expected = readFiles(t, run.source)
			run.endWatch(watch)
			run.requireWhole("", expected)
			run.requireLocalNames()
		}
	}
	runSubtests(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}, tests)
}

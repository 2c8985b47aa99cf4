package upload

import (
	"errors"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func newTestTable(t *testing.T, flags ...string) *outputTable {
	rules, err := parseOutputRules(flags, nil)
	require.NoError(t, err)
	return newOutputTable(rules, 0)
}

func TestOutermostMatchIsTheOutput(t *testing.T) {
	table := newTestTable(t, "rename:plt*", "marker:chk#", "next:rho/#.*")
	for relativePath, expected := range map[string]string{
		"s15/plt1/plt2/data": "s15/plt1", "plt1.temp/Header": "plt1", "plt1.tmp.7": "plt1.tmp.7", "chk1.tmp": "chk1", "rho/3.0.1": "rho/3.0.1",
		"chk1.done": "marker", "chk1/chk2.done": "chk1", "plt1.done": "plt1.done", "chk1.old": "none", "rho/.zarray": "none",
	} {
		actual := "none"
		if o, isMarker := table.findOutput(relativePath, false); isMarker {
			actual = "marker"
		} else if o != nil {
			actual = o.name
		}
		require.Equal(t, expected, actual, relativePath)
	}
	for _, flag := range []string{"plt*", "rename", "rename:", "age:*", "next:plt*", "next:step#/data", "marker:[", "rename:##"} {
		_, err := parseOutputRules([]string{flag}, nil)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), flag)
	}
}

// listCompleteOutputs surveys the tree of p, and returns the names of the outputs that have their signals.
func listCompleteOutputs(p *pipeline, end runEnd) (names []string) {
	found := foundOutputs{bySource: map[string]*candidate{}}
	for task := range p.listTasks(p.walkTree(new([]error))) {
		p.collectOutput(&found, task)
	}
	for _, c := range found.ordered {
		p.recordSurvey(c.output, c.entries)
		p.readMarker(c.output)
	}
	for _, c := range found.ordered {
		if p.outputs.isComplete(c.output, end) {
			names = append(names, c.name)
		}
	}
	return names
}

// applyWrite appends to the file NAME, creates the directory "NAME/", or does what "NAME:truncate", "NAME:replace" or "NAME:remove" says.
func applyWrite(t *testing.T, directory, write string) {
	name, action, _ := strings.Cut(directory+"/"+write, ":")
	require.NoError(t, os.MkdirAll(path.Dir(name), 0o755))
	switch {
	case action == "truncate":
		require.NoError(t, os.Truncate(name, 0))
	case action == "replace":
		replacement := t.TempDir() + "/replacement"
		require.NoError(t, errors.Join(os.WriteFile(replacement, nil, 0o644), os.Rename(replacement, name)))
	case action == "remove": // it keeps the inode in use
		require.NoError(t, os.Rename(name, t.TempDir()+"/removed"))
	case !strings.HasSuffix(name, "/"):
		content, _ := os.ReadFile(name)
		require.NoError(t, os.WriteFile(name, append(content, write...), 0o644))
	}
}

// In each case the writes are made in order, each is followed by a survey, and the attempt begins at "|".
func TestSignalsCompleteOutputs(t *testing.T) {
	for _, test := range []struct {
		flag, writes string
		end          runEnd
		expected     string
	}{
		{"rename:plt*", "plt1 | plt2/a plt3.temp/a plt4.tmp.9 plt5.temperature", runFailed, "plt1 plt2 plt5.temperature"},
		{"rename:plt*", "| plt3.temp/a", runIsComplete, ""},
		{"marker:c#", "c1/a c1.done | c2.done c2/a c3/a c3.done c3/b c4/a c4.done c5", runGoesOn, "c1 c4"},
		{"marker:c#", "c1/a | c2/a", runSucceeded, "c2"},
		{"next:r*.#", "| r0.1 r1.1 r0.2 other/r0.3", runGoesOn, "r0.1 r1.1"},
		{"next:r*.#", "| r0.1 r0.2 r1.1", runGoesOn, ""},
		{"next:c#", "| c0 c1 c0", runGoesOn, ""},
		{"next:c#", "| c0 c1 c0:truncate", runGoesOn, "c1"},
		{"next:c#", "| c0 c1 c0:replace", runFailed, ""},
		{"next:c#", "| c0/a c1/a c0:remove c0/a", runGoesOn, "c1"},
		{"next:c#", "| c1 c2 c3 c1", runFailed, "c2"},
		{"next:c#.*", "| c1.h5 c2.h5 c1.png c1.png:truncate", runFailed, ""},
		{"next:c#", "| c1/a c2/Level_0/", runFailed, ""},
		{"next:c#", "c3/a | c1/a c2/Level_0/", runFailed, ""},
		{"next:c#", "| c1/ c2/a", runFailed, "c1"},
		{"rename:plt*", "| sn.temp300/plt1 a.tmp/plt1 a.temp.7/plt1", runGoesOn, "sn.temp300/plt1"},
		{"rename:plt*", "| a.tmp/plt1 a.tmp/plt2.tmp", runSucceeded, "a.tmp/plt1"},
		{"next:c#", "c1 c2 c3/old | c3/new c4 c5", runGoesOn, "c4"},
		{"next:c#", "c1 c2 c3/old | c2 c3/new c4", runSucceeded, "c2 c4"},
		{"next:c#", "c1 c2 |", runIsComplete, "c1 c2"},
	} {
		directory := t.TempDir()
		state, err := newPut([]string{directory}, Destination{}, Options{Outputs: []string{test.flag}, Watch: &WatchOptions{}})
		require.NoError(t, err)
		p := &pipeline{put: state, operation: &operation{}}
		for write := range strings.FieldsSeq(test.writes) {
			if time.Sleep(25 * time.Millisecond); write == "|" {
				p.outputs.attemptStart = time.Now()
			} else {
				applyWrite(t, directory, write)
				listCompleteOutputs(p, runGoesOn)
			}
		}
		require.ElementsMatch(t, strings.Fields(test.expected), listCompleteOutputs(p, test.end), "%+v", test)
	}
}

func TestDeletionDelaysAnOutputUntilTheJobWritesOn(t *testing.T) {
	for _, flag := range []string{"rename:c#", "next:c#"} {
		directory := t.TempDir()
		state, err := newPut([]string{directory}, Destination{}, Options{Outputs: []string{flag}, Watch: &WatchOptions{}})
		require.NoError(t, err)
		p := &pipeline{put: state, operation: &operation{}}
		for _, write := range []string{"c1/data", "c1/lock", "c2/data", "c1/lock:remove"} {
			time.Sleep(25 * time.Millisecond) // more than a tick of the file system's clock
			applyWrite(t, directory, write)
			listCompleteOutputs(p, runGoesOn)
		}
		p.outputs.bySource["c1"].hasLostFile = true
		require.NotContains(t, listCompleteOutputs(p, runGoesOn), "c1")
		applyWrite(t, directory, "c3/data")
		require.Contains(t, listCompleteOutputs(p, runGoesOn), "c1")
		require.NotContains(t, listCompleteOutputs(p, runFailed), "c1")
	}
}

// Each file has the mtime of an earlier attempt, so only its arrival at its path can make a part new.
func TestChmodDoesNotCompleteALeftoverPart(t *testing.T) {
	directory := t.TempDir()
	writePart := func(name string) {
		temporary, oldTime := path.Join(t.TempDir(), name), time.Now().Add(-time.Hour)
		require.NoError(t, errors.Join(os.Mkdir(temporary, 0o755), os.WriteFile(temporary+"/data", nil, 0o644)))
		require.NoError(t, errors.Join(os.Chtimes(temporary+"/data", oldTime, oldTime), os.RemoveAll(path.Join(directory, name))))
		require.NoError(t, os.Rename(temporary, path.Join(directory, name)))
	}
	writePart("plt1")
	writePart("plt2")
	state, err := newPut([]string{directory}, Destination{}, Options{Outputs: []string{"rename:plt*"}, Watch: &WatchOptions{}, PartCount: 2})
	require.NoError(t, err)
	p := &pipeline{put: state, operation: &operation{}}
	p.outputs.previousStart, p.outputs.attemptStart = time.Now().Add(-2*time.Hour), time.Now()
	time.Sleep(25 * time.Millisecond) // more than a tick of the file system's clock
	require.NoError(t, os.Chmod(directory+"/plt1", 0o770))
	require.Empty(t, listCompleteOutputs(p, runGoesOn))

	p.outputs.hasScanned = true
	require.NoError(t, errors.Join(os.Chmod(directory+"/plt1", 0o775), os.Chmod(directory+"/plt1/data", 0o664)))
	writePart("plt2")
	writePart("plt3")
	require.ElementsMatch(t, []string{"plt2", "plt3"}, listCompleteOutputs(p, runGoesOn))
}

func TestNewestGroupsOfEachFlagAreKept(t *testing.T) {
	table := newTestTable(t, "rename:a*.#", "rename:b#")
	var published []*output
	for index, name := range []string{"b9", "a0.1", "a1.1", "b1", "a0.2", "a1.2"} {
		o, _ := table.findOutput(name, false)
		o.group.newestWrite, published = time.Unix(int64(index), 0), append(published, o)
	}
	var removable []string
	for _, o := range dropNewest(published, 1) {
		removable = append(removable, o.name)
	}
	require.ElementsMatch(t, []string{"b9", "a0.1", "a1.1"}, removable)
}

func TestHintsFitTheNamesThatAWatchSees(t *testing.T) {
	for paths, expected := range map[string]string{
		"s15 s15/plt00010.temp s15/plt00010.temp/Level_0 s15/plt00010.temp/Level_0/Cell_D_00000": "pass --output 'rename:plt#'",
		"sedov.log sedov_hdf5_chk_0000":                   "pass --output 'next:sedov_hdf5_chk_#'",
		"B.block0.out1.00000.vtk B.block1.out1.00000.vtk": "pass --output 'next:B.block*.out1.#.vtk'",
		"step1 step1.done step2":                          "pass --output 'marker:step#'",
		"restart.h5 inputs.3d":                            "or --by-age",
	} {
		hints := outputHints{series: map[string]*hintSeries{}}
		for relativePath := range strings.FieldsSeq(paths) {
			hints.recordPath(relativePath)
		}
		notice := hints.takeNotice(false)
		require.True(t, strings.HasSuffix(notice, expected), notice)
		hints.recordPath("notes")
		require.Empty(t, hints.takeNotice(false))
	}
}

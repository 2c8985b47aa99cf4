package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// This file has the simulation of the model test. It holds no file open, so the watch cannot see that it is writing.

// outputLayout is how a simulation writes one series of outputs.
type outputLayout struct {
	signal, pattern string
	isDirectory     bool
	// isSparse means that only the first host writes the odd steps.
	isSparse bool
	// keptCount, if set, is the number of outputs after which the simulation deletes the oldest itself.
	keptCount int
}

var (
	amrexPlots       = outputLayout{signal: "rename", pattern: "plt#", isDirectory: true}
	amrexSlices      = outputLayout{signal: "rename", pattern: "slice#", isDirectory: true, isSparse: true}
	rollingDumps     = outputLayout{signal: "rename", pattern: "chk#", isDirectory: true, keptCount: 2}
	rollingRestart   = outputLayout{signal: "rename", pattern: "restart.h5"}
	markedIterations = outputLayout{signal: "marker", pattern: "data#.bp", isDirectory: true}
	flashCheckpoints = outputLayout{signal: "next", pattern: "sedov_hdf5_chk_#"}
	athenaBlocks     = outputLayout{signal: "next", pattern: "blast.block*.out1.#.vtk"}
	openPMDSeries    = outputLayout{signal: "next", pattern: "openpmd_#.bp", isDirectory: true}
)

func (l outputLayout) formatName(step, rank int) string {
	return strings.NewReplacer("#", fmt.Sprintf("%05d", step), "*", fmt.Sprint(rank)).Replace(l.pattern)
}

// errJobEnded interrupts a step.
var errJobEnded = errors.New("the job has ended")

// hostPart is what one host writes of a version.
type hostPart struct {
	version *modelVersion
	disk    string
	paths   []string
}

func (m *runModel) withHistory(edit func()) {
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	edit()
}

// planParts returns the parts of a step's outputs. Several hosts write the same Header, and the same file unless its name has a rank.
func (m *runModel) planParts(layout outputLayout, step int) (parts []hostPart, contents map[string]string) {
	contents = map[string]string{}
	versions, rankCount := map[string]*modelVersion{}, 1+strings.Count(layout.pattern, "*")
	for index := range len(m.disks) * rankCount {
		host, name := index/rankCount, layout.formatName(step, index)
		if layout.isSparse && step%2 == 1 && host > 0 {
			break
		} else if versions[name] == nil {
			versions[name] = &modelVersion{name: name, files: map[string]*modelFile{}, isStartedOn: map[string]bool{}}
			m.withHistory(func() { m.history.versions[name] = append(m.history.versions[name], versions[name]) })
		}
		part := hostPart{version: versions[name], disk: m.disks[host], paths: []string{name}}
		if layout.isDirectory {
			part.paths = []string{name + "/Header"}
			for cell := range 1 + m.random.IntN(3) {
				part.paths = append(part.paths, fmt.Sprintf("%s/Level_%d/Cell_%d_%d", name, m.random.IntN(2), host, cell))
			}
		}
		for _, path := range part.paths {
			if contents[path] == "" {
				contents[path] = strings.Repeat(fmt.Sprintln(path, m.random.Uint64()), 1+m.random.IntN(300))
				if m.shardCount > 0 && m.random.IntN(20) == 0 {
					contents[path] = strings.Repeat(contents[path], 1+twoPieceSize/len(contents[path]))
				}
			}
		}
		parts, part.version.disks = append(parts, part), append(part.version.disks, part.disk)
	}
	m.random.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
	return parts, contents
}

// writeStep writes one step's outputs of a series.
func (m *runModel) writeStep(layout outputLayout, step int) error {
	parts, contents := m.planParts(layout, step)
	m.logEvent("write %s", parts[0].version.name)
	for _, part := range parts {
		if err := m.writePart(layout, part, contents); err != nil {
			return err
		}
	}
	if layout.signal == "next" {
		m.unsignalled[layout] = parts
		return nil
	}
	for index, part := range parts {
		if err := m.injectFault(); err != nil {
			return err
		}
		m.withHistory(func() { part.version.isSignalled = index == len(parts)-1 })
		m.signalPart(layout, part)
	}
	m.recordDue(layout, parts[0].version)
	if layout.keptCount > 0 && step >= layout.keptCount {
		m.deleteOldOutput(layout.formatName(step-layout.keptCount, 0))
	}
	return nil
}

func (m *runModel) writePart(layout outputLayout, part hostPart, contents map[string]string) error {
	name, suffix := part.version.name, ""
	switch layout.signal {
	case "rename":
		suffix = ".temp"
	case "marker":
		require.NoError(m.t, os.RemoveAll(filepath.Join(part.disk, name+".done")))
	}
	m.discardLocal(part.disk, name+suffix, name)
	for _, path := range part.paths {
		localPath, content := filepath.Join(part.disk, name+suffix+path[len(name):]), contents[path]
		m.signalPreviousGroup(layout)
		require.NoError(m.t, os.MkdirAll(filepath.Dir(localPath), 0o755))
		require.NoError(m.t, os.WriteFile(localPath, []byte(content[:len(content)/2]), 0o644))
		part.version.isStartedOn[part.disk] = true
		if err := m.injectFault(); err != nil {
			return err
		}
		require.NoError(m.t, appendToFile(localPath, []byte(content[len(content)/2:])))
		m.withHistory(func() {
			if part.version.files[path] == nil {
				part.version.files[path] = &modelFile{content: content}
			}
			m.localFiles[localName{part.disk, name + suffix}] = append(m.localFiles[localName{part.disk, name + suffix}], part.version.files[path])
		})
	}
	return nil
}

// signalPreviousGroup precedes the first write of a group, which completes the one before it.
func (m *runModel) signalPreviousGroup(layout outputLayout) {
	for _, part := range m.unsignalled[layout] {
		m.withHistory(func() { part.version.isSignalled = true })
		m.recordDue(layout, part.version)
	}
	delete(m.unsignalled, layout)
}

func (m *runModel) signalPart(layout outputLayout, part hostPart) {
	name := part.version.name
	if layout.signal == "marker" {
		require.NoError(m.t, os.WriteFile(filepath.Join(part.disk, name+".done"), nil, 0o644))
		return
	}
	m.discardLocal(part.disk, name, name)
	require.NoError(m.t, os.Rename(filepath.Join(part.disk, name+".temp"), filepath.Join(part.disk, name)))
	temporary := localName{part.disk, name + ".temp"}
	m.localFiles[localName{part.disk, name}], m.localFiles[temporary] = m.localFiles[temporary], nil
}

// localName is an entry in the root of a disk.
type localName struct{ disk, name string }

// discardLocal deletes an earlier job's entry at once. If the watch has taken it instead, the cluster must keep it.
func (m *runModel) discardLocal(disk, name, output string) {
	discarded := filepath.Join(m.t.TempDir(), name)
	m.withHistory(func() {
		if err := os.Rename(filepath.Join(disk, name), discarded); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(m.t, err)
			m.releaseFiles(localName{disk, name}, output)
		}
	})
	delete(m.localFiles, localName{disk, name})
}

// releaseFiles is called with the history's mutex.
func (m *runModel) releaseFiles(local localName, output string) {
	for _, file := range m.localFiles[local] {
		file.isReleased = true
		for _, version := range m.history.versions[output] {
			for _, other := range version.files {
				version.isDue = version.isDue && other != file
			}
		}
	}
}

// deleteOldOutput deletes a checkpoint file by file, so that the watch may see a subset of it. The simulation
// first waits for its publication, because nothing tells a half-deleted output that was never seen from a whole one.
func (m *runModel) deleteOldOutput(name string) {
	versions := m.history.versions[name]
	if latest := versions[len(versions)-1]; !latest.isDue || !m.dueInAttempt[latest] {
		return
	}
	m.waitUntilPublished(versions[len(versions)-1])
	m.logEvent("delete %s", name)
	for _, disk := range m.disks {
		m.withHistory(func() {
			for _, file := range m.localFiles[localName{disk, name}] {
				file.isReleased = true
			}
		})
		_ = os.Remove(filepath.Join(disk, name, "Header")) // the watch may be removing it too
		time.Sleep(time.Duration(m.random.IntN(400)) * time.Millisecond)
		_ = os.RemoveAll(filepath.Join(disk, name))
	}
}

func (m *runModel) appendToLogs(step int) {
	for host, disk := range m.disks {
		require.NoError(m.t, appendToFile(fmt.Sprintf("%s/host%d.log", disk, host), fmt.Appendln(nil, "step", step)))
	}
}

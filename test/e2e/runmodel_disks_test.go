package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"
)

// This file has what happens to the hosts' disks in a historyModel.

// changeDisks is what happens between two commands.
func (m *historyModel) changeDisks() {
	if m.hasChance(6) || m.followsKilledJob && m.hasChance(3) {
		m.setHostCount(1 + m.random.IntN(3))
	}
	if m.hasChance(5) {
		host := m.random.IntN(len(m.disks))
		m.t.Logf("host %d gets an empty disk", host)
		m.releaseDisk(host)
		m.disks[host] = m.t.TempDir()
	}
	if version := m.choosePublishedVersion(); version != nil && m.hasChance(3) {
		m.purgeFiles(version)
	}
	if version := m.choosePublishedVersion(); version != nil && m.hasChance(3) {
		m.changePart(version, false)
	}
}

func (m *historyModel) setHostCount(count int) {
	m.t.Logf("%d hosts", count)
	for ; len(m.disks) > count; m.disks = m.disks[:len(m.disks)-1] {
		m.releaseDisk(len(m.disks) - 1)
	}
	for len(m.disks) < count {
		m.disks = append(m.disks, m.t.TempDir())
	}
}

func (m *historyModel) releaseDisk(host int) {
	for _, name := range historyNames {
		m.deletePart(name, host)
	}
}

// releaseLocalFiles precedes the deletion of the files below directory.
func (m *historyModel) releaseLocalFiles(name, directory string) {
	for _, files := range readLocalOutputs(directory) {
		for _, actual := range files {
			for _, version := range m.history.versions[name] {
				for _, file := range version.files {
					file.isReleased = file.isReleased || actual(file.content)
				}
			}
		}
	}
}

// deletePart deletes a host's part in one step, with what a killed job or removal has left of it.
func (m *historyModel) deletePart(name string, host int) {
	discarded := m.t.TempDir()
	for _, localName := range []string{name, name + ".temp", ".depotfs-unlinking-" + name} {
		if err := os.Rename(m.disks[host]+"/"+localName, discarded+"/"+localName); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(m.t, err)
		}
	}
	m.releaseLocalFiles(name, discarded)
}

func (m *historyModel) deleteOutput(name string) {
	for host := range m.disks {
		m.deletePart(name, host)
	}
	delete(m.latest, name)
}

// purgeFiles deletes about half of the files, as a site's purge of scratch does.
func (m *historyModel) purgeFiles(version *historyVersion) {
	for host, paths := range version.parts[:min(len(m.disks), len(version.parts))] {
		for _, path := range paths {
			if m.hasChance(2) && os.Remove(m.disks[host]+"/"+path) == nil {
				m.t.Logf("host %d loses %s", host, path)
				version.files[path].isReleased = true
			}
		}
	}
}

func (m *historyModel) newFile(path string) *modelFile {
	return &modelFile{content: fmt.Sprintln(path, m.random.Uint64())}
}

// addVersion records a version of which nothing is written yet.
func (m *historyModel) addVersion(name string, files map[string]*modelFile, parts [][]string, base *historyVersion) *historyVersion {
	version := &historyVersion{modelVersion: &modelVersion{name: name, files: files}, parts: parts, base: base}
	m.history.versions[name], m.latest[name] = append(m.history.versions[name], version.modelVersion), version
	return version
}

// planVersion gives every host the same Header, and one to three files of its own. A file needs no keeping before it is written.
func (m *historyModel) planVersion(name string) *historyVersion {
	files, parts := map[string]*modelFile{}, make([][]string, len(m.disks))
	for host := range parts {
		parts[host] = []string{name + "/Header"}
		for index := range 1 + m.random.IntN(3) {
			parts[host] = append(parts[host], fmt.Sprintf("%s/rank%d_%d.h5", name, host, index))
		}
		for _, path := range parts[host] {
			files[path] = m.newFile(path)
			files[path].isReleased = true
		}
	}
	return m.addVersion(name, files, parts, nil)
}

// writePart writes a host's part under a temporary name, and renames it.
func (m *historyModel) writePart(version *historyVersion, host int) {
	m.t.Logf("host %d writes %v", host, version.parts[host])
	directory := m.disks[host] + "/" + version.name
	require.NoError(m.t, os.Mkdir(directory+".temp", 0o755))
	for _, path := range version.parts[host] {
		require.NoError(m.t, os.WriteFile(directory+".temp/"+filepath.Base(path), []byte(version.files[path].content), 0o644))
		version.files[path].isReleased = false
	}
	require.NoError(m.t, os.Rename(directory+".temp", directory))
}

// changePart makes a new version in which the other hosts' parts are as before, whether or not their disks still have them.
func (m *historyModel) changePart(base *historyVersion, isInJob bool) {
	host := m.random.IntN(min(len(m.disks), len(base.parts)))
	files, parts := maps.Clone(base.files), slices.Clone(base.parts)
	// A single host that writes its part again has written a whole output.
	if len(m.disks) > 1 && len(m.disks) == len(parts) && m.hasChance(3) {
		m.deletePart(base.name, host)
		for _, path := range parts[host] {
			if filepath.Base(path) != "Header" {
				files[path] = m.newFile(path)
			}
		}
		version := m.addVersion(base.name, files, parts, base)
		version.isSignalled = true
		m.writePart(version, host)
		return
	}
	if isInJob && len(readLocalOutputs(m.disks[host])[base.name]) < 2 {
		return // an output of which the job has written every file is whole
	}
	path := fmt.Sprintf("%s/slice%d_%d.png", base.name, host, len(parts[host]))
	if last := parts[host][len(parts[host])-1]; filepath.Base(last) != "Header" && m.hasChance(2) {
		path, files[last].isReleased = last, true
	} else {
		parts[host] = append(slices.Clone(parts[host]), path)
	}
	m.t.Logf("host %d writes %s", host, path)
	files[path] = m.newFile(path)
	m.addVersion(base.name, files, parts, base).isSignalled = true
	temporary := m.t.TempDir() + "/file"
	require.NoError(m.t, os.WriteFile(temporary, []byte(files[path].content), 0o644))
	require.NoError(m.t, os.MkdirAll(m.disks[host]+"/"+base.name, 0o755))
	require.NoError(m.t, os.Rename(temporary, m.disks[host]+"/"+path))
}

// readSources returns what the disks together have of an output, and on how many of them its directory is.
func (m *historyModel) readSources(name string) (files map[string]observedFile, hostCount int) {
	files = map[string]observedFile{}
	for _, disk := range m.disks {
		maps.Copy(files, readLocalOutputs(disk)[name])
		if _, err := os.Stat(disk + "/" + name); err == nil {
			hostCount++
		}
	}
	return files, hostCount
}

func (m *historyModel) isWholeOnDisks(version *historyVersion) bool {
	files, _ := m.readSources(version.name)
	return version.isSignalled && version.isIn(version.name, files)
}

func (m *historyModel) derivesFromPublished(version *historyVersion) bool {
	return version != nil && (m.published[version.name] == version.modelVersion || m.derivesFromPublished(version.base))
}

// deleteAmbiguousSources deletes each incomplete output that no program could tell from a whole one.
// The evidence is a published version, a host without a part, or the catalog's record of the killed job.
func (m *historyModel) deleteAmbiguousSources(isWatch, hasPatterns bool) {
	for _, name := range historyNames {
		version := m.latest[name]
		if version == nil || m.derivesFromPublished(version) {
			continue
		}
		_, hostCount := m.readSources(name)
		hasEvidence := m.isWholeOnDisks(version) || hostCount > 0 && hostCount < len(m.disks) ||
			isWatch && m.followsKilledJob && version.isDue && len(version.parts) != len(m.disks)
		if hasPatterns || !hasEvidence {
			m.deleteOutput(name)
		}
	}
}

// hasOnlyPublishedSources reports whether the disks have nothing but files of published versions, as in an ordinary chain of jobs.
func (m *historyModel) hasOnlyPublishedSources() bool {
	for name, version := range m.latest {
		if m.published[name] != version.modelVersion {
			return false
		}
	}
	return true
}

package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// This file has the commands of a historyModel.

// jobPlan is a job with a watch on each host. Its hosts write each output one after another.
type jobPlan struct {
	names                      []string
	removesSource, hasPatterns bool
	// status is that of the until-file, or "killed". Unless it is "0", only some hosts write the last output.
	status string
	// fault is "change" of a published part, "restore" of a backup from the middle of the first output, or "suspend" of one watch while the job writes and deletes that.
	fault string
}

func (m *historyModel) planJob() jobPlan {
	plan := jobPlan{
		names: m.chooseNames(m.random.IntN(4)), removesSource: m.hasChance(2),
		status: []string{"0", "0", "0", "0", "1", "killed", "killed"}[m.random.IntN(7)],
		fault:  []string{"", "", "", "", "change", "restore", "suspend"}[m.random.IntN(7)],
	}
	if plan.fault == "change" || plan.fault == "suspend" {
		plan.removesSource = false // the job would race with the removal
	}
	if plan.hasPatterns = m.hasChance(8); plan.hasPatterns {
		plan.names = nil // a first version is whatever the patterns select
	}
	if len(plan.names) < 2 && plan.fault != "change" {
		plan.fault = ""
	}
	return plan
}

// historyJob has the watches of a running job.
type historyJob struct {
	*historyModel
	plan      jobPlan
	untilFile string
	watches   []*harness.Command
}

// listPutArguments returns the arguments of one host in the current attempt.
func (m *historyModel) listPutArguments(host int, removesSource, hasPatterns bool) []string {
	arguments := []string{"put", m.disks[host] + "/", historyRunPath, "--output", "rename:chk#", "--timeout", "3s"}
	if len(m.disks) > 1 {
		arguments = append(arguments, "--part", fmt.Sprintf("%d/%d", host, len(m.disks)), "--attempt", fmt.Sprint("job", m.attemptCount))
	}
	if removesSource {
		arguments = append(arguments, "--remove-source")
	}
	if hasPatterns {
		arguments = append(arguments, "--exclude", "*.h5")
	}
	return arguments
}

func (j *historyJob) startWatches() {
	time.Sleep(100 * time.Millisecond) // file times are coarse
	j.watches = nil
	for host := range j.disks {
		arguments := append(j.listPutArguments(host, j.plan.removesSource, j.plan.hasPatterns), "--watch", "--until-file", j.untilFile, "--min-age", "100ms")
		j.watches = append(j.watches, j.cluster.Command(arguments...).Start())
	}
	for host := range j.disks {
		j.waitForScan(host)
	}
}

// waitForScan returns once a host's watch has saved a log that is newer than its other files.
func (j *historyJob) waitForScan(host int) {
	name, line := fmt.Sprintf("/host%d.log", host), fmt.Sprintln(time.Now())
	require.NoError(j.t, os.WriteFile(j.disks[host]+name, []byte(line), 0o644))
	harness.WaitUntil(j.t, name+" is saved", func() bool { return j.cluster.Run("cat", historyRunPath+name).Stdout == line })
	require.NoError(j.t, j.history.checkOutputsAreWhole(j.listOutputs(historyRunPath)))
}

func (m *historyModel) runJob(plan jobPlan) {
	m.attemptCount++
	m.t.Logf("job %d: %+v", m.attemptCount, plan)
	for _, name := range plan.names {
		m.deleteOutput(name)
	}
	m.deleteAmbiguousSources(true, plan.hasPatterns)
	for _, version := range m.latest {
		version.isDue = false // from here on, it means that this job has written it
	}
	isOrdinary := m.hasOnlyPublishedSources() && !m.hasFailed && plan.fault == ""
	job := &historyJob{historyModel: m, plan: plan, untilFile: m.t.TempDir() + "/status"}
	job.startWatches()
	if version := m.choosePublishedVersion(); version != nil && plan.fault == "change" {
		m.changePart(version, true)
	}
	for index, name := range plan.names {
		job.writeOutput(m.planVersion(name), index)
	}
	exitCodes, saved := job.endWatches(), m.checkRun()
	m.followsKilledJob, m.hasFailed = plan.status != "0", slices.ContainsFunc(exitCodes, func(code int) bool { return code != 0 })
	if plan.status != "0" {
		return
	}
	require.False(m.t, isOrdinary && m.hasFailed, "the watches of an ordinary job exited %v", exitCodes)
	for _, name := range plan.names {
		if version := m.latest[name]; version != nil && plan.fault != "restore" {
			m.requirePublished(version, saved)
			_, hostCount := m.readSources(name)
			require.False(m.t, isOrdinary && plan.removesSource && len(m.disks) == 1 && hostCount > 0, "%s is still on scratch", name)
		}
	}
}

// writeOutput writes the job's output with the given index, with the faults of its plan.
func (j *historyJob) writeOutput(version *historyVersion, index int) {
	hosts, suspendedHost, backupPath := j.random.Perm(len(j.disks)), -1, ""
	if j.plan.status != "0" && index == len(j.plan.names)-1 {
		hosts = hosts[:1+j.random.IntN(len(hosts))]
	}
	if j.plan.fault == "suspend" && index == 0 {
		suspendedHost = hosts[len(hosts)-1]
		require.NoError(j.t, j.watches[suspendedHost].Process.Signal(syscall.SIGSTOP))
	}
	version.isDue = true
	for position, host := range hosts {
		version.isSignalled = position == len(j.disks)-1
		j.writePart(version, host)
		if host != suspendedHost {
			j.waitForScan(host)
		}
		if j.plan.fault == "restore" && index == 0 && position == 0 {
			backupPath = writeBackup(j.t, j.cluster)
		}
	}
	if suspendedHost >= 0 {
		j.t.Logf("the job deletes %s, which the suspended watch of host %d has not seen", version.name, suspendedHost)
		time.Sleep(6 * time.Second)
		j.deleteOutput(version.name)
		require.NoError(j.t, j.watches[suspendedHost].Process.Signal(syscall.SIGCONT))
	}
	if backupPath != "" {
		j.restoreBackup(version, backupPath)
	}
}

// restoreBackup first deletes the sources of version, as a removal would. The job's watches are then started again.
func (j *historyJob) restoreBackup(version *historyVersion, backupPath string) {
	j.t.Logf("the sources of %s are deleted, and a backup from after its first part is restored", version.name)
	for _, watch := range j.watches {
		killCommand(j.t, watch)
	}
	j.deleteOutput(version.name)
	for _, file := range j.history.listUnreleasedFiles() {
		file.isReleased = true
	}
	manager := j.cluster.Managers()[0]
	j.cluster.Wipe(manager)
	j.cluster.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	j.cluster.Start(manager)
	j.cluster.WaitUntilReady()
	harness.WaitUntil(j.t, "the modes are confirmed", func() bool { return j.cluster.Run("catalog", "confirm-modes").ExitCode == 0 })
	j.published = nil
	j.checkRun()
	j.deleteAmbiguousSources(false, false)
	j.startWatches()
}

func (j *historyJob) endWatches() (exitCodes []int) {
	if j.plan.status != "killed" {
		require.NoError(j.t, os.WriteFile(j.untilFile, []byte(j.plan.status+"\n"), 0o644))
	}
	for host, watch := range j.watches {
		if j.plan.status == "killed" {
			require.NoError(j.t, watch.Process.Kill())
		}
		exitCodes = append(exitCodes, j.recordResult(host, watch.Wait()))
	}
	return exitCodes
}

func (m *historyModel) recordResult(host int, result harness.Result) int {
	m.t.Logf("host %d exited %d: %s", host, result.ExitCode, result.Stderr)
	return result.ExitCode
}

// runPuts runs put without --watch on one host after another, perhaps after an unwatched job.
func (m *historyModel) runPuts() {
	m.attemptCount++
	removesSource, hasPatterns := m.hasChance(2), m.hasChance(4)
	m.t.Logf("plain puts %d: removesSource %t, hasPatterns %t", m.attemptCount, removesSource, hasPatterns)
	m.deleteAmbiguousSources(false, hasPatterns)
	var version *historyVersion
	if name := m.chooseNames(1)[0]; m.published[name] == nil && !hasPatterns {
		m.deleteOutput(name)
		version = m.planVersion(name)
		version.isSignalled = true
		for host := range m.disks {
			m.writePart(version, host)
		}
	}
	m.followsKilledJob, m.hasFailed = false, false
	for _, host := range m.random.Perm(len(m.disks)) {
		m.hasFailed = m.recordResult(host, m.cluster.Run(m.listPutArguments(host, removesSource, hasPatterns)...)) != 0 || m.hasFailed
		m.checkRun()
	}
	if saved := m.checkRun(); version != nil && !m.hasFailed {
		m.requirePublished(version, saved)
	}
}

// runAtomicPut declares that what the first host has of a published output, without the files that a pattern excludes, is whole.
func (m *historyModel) runAtomicPut() {
	base := m.choosePublishedVersion()
	if base == nil {
		return
	}
	name, excluded, files := base.name, []string{"*.png", "rank0_0.h5"}[m.random.IntN(2)], map[string]*modelFile{}
	for path := range readLocalOutputs(m.disks[0])[name] {
		if isExcluded, _ := filepath.Match(excluded, filepath.Base(path)); !isExcluded {
			files[path] = base.files[path]
		}
	}
	if len(files) == 0 {
		return
	}
	m.t.Logf("put --atomic of %s without %s", name, excluded)
	version := m.addVersion(name, files, [][]string{slices.Sorted(maps.Keys(files))}, nil)
	version.isSignalled = true
	result := m.cluster.Run("put", "--atomic", m.disks[0]+"/"+name, historyRunPath+"/"+name, "--exclude", excluded)
	m.deleteOutput(name)
	if saved := m.checkRun(); m.recordResult(0, result) == 0 || !m.hasFailed {
		m.requirePublished(version, saved)
	}
}

// importUnfinishedOutput imports one file of an unfinished tree over a published output.
func (m *historyModel) importUnfinishedOutput() {
	version := m.choosePublishedVersion()
	if version == nil {
		return
	}
	m.attemptCount++
	m.t.Logf("import an unfinished %s", version.name)
	source, unfinished := m.t.TempDir(), fmt.Sprint("/unfinished", m.attemptCount)
	require.NoError(m.t, os.WriteFile(source+"/Header", []byte("unfinished"), 0o644))
	m.cluster.MustRun("put", "--partial", source+"/", unfinished)
	m.cluster.Run("export", unfinished, source+"/exnode").RequireExitCode(6)
	require.NotZero(m.t, m.recordResult(0, m.cluster.Run("import", source+"/exnode", historyRunPath+"/"+version.name)))
	m.hasFailed = true
	m.checkRun()
}

// savePartAsDirectory writes a new output on all hosts, and saves the first host's part as an ordinary directory.
func (m *historyModel) savePartAsDirectory() {
	name := m.chooseNames(1)[0]
	if m.published[name] != nil || m.hasFailed {
		return
	}
	m.t.Logf("host 0 saves its part of %s as an ordinary directory", name)
	m.deleteOutput(name)
	version, files := m.planVersion(name), map[string]*modelFile{}
	version.isSignalled, version.isDirectory = true, true
	for host := range m.disks {
		m.writePart(version, host)
	}
	for _, path := range version.parts[0] {
		files[path] = version.files[path]
	}
	m.history.versions[name] = append(m.history.versions[name], &modelVersion{name: name, files: files, isSignalled: true})
	m.cluster.MustRun("put", m.disks[0]+"/"+name+"/", historyRunPath+"/"+name)
	m.checkRun()
}

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// simulationScript restarts from its last checkpoint, and runs to step 6. In step $CRASH it fails, and in step $HANG it waits to be killed.
const simulationScript = `#!/bin/bash
cd "$1"
last=$(cat chk?/step 2>/dev/null | tail -1)
for ((step = last + 1; step <= 6; step++)); do
	mkdir -p chk$step.temp
	echo $step > chk$step.temp/state
	sleep 0.7
	[ $step = "$CRASH" ] && exit 139
	[ $step = "$HANG" ] && sleep 1000
	echo $step > chk$step.temp/step
	mv chk$step.temp chk$step
	echo $step | tee plt$step.h5.tmp >> energy.dat
	mv plt$step.h5.tmp plt$step.h5
done
`

// guideShell runs the scripts of the guide in one directory.
type guideShell struct {
	t           *testing.T
	directory   string
	environment []string
}

// newGuideShell has a stand-in for srun, and a depotfs whose watches have a short minimum age.
func newGuideShell(t *testing.T, user harness.User) guideShell {
	directory, depotfs := t.TempDir(), user.Command()
	for name, script := range map[string]string{
		"simulation": simulationScript, "srun": "#!/bin/sh\nexec \"$@\"\n",
		"depotfs": "#!/bin/sh\ncase $* in *--watch*) set -- \"$@\" --min-age \"${MIN_AGE:-200ms}\";; esac\nexec " + depotfs.Path + " \"$@\"\n",
	} {
		// A descriptor of this process could leak into another test's child, and make the script busy.
		install := exec.CommandContext(t.Context(), "sh", "-c", `cat > "$0" && chmod +x "$0"`, filepath.Join(directory, name))
		install.Stdin = strings.NewReader(script)
		require.NoError(t, install.Run())
	}
	return guideShell{t, directory, append(depotfs.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))}
}

// readScript returns the first fenced or indented block after a text of the guide.
func (s guideShell) readScript(precedingText string) string {
	guide, err := os.ReadFile("../../docs/guide.md")
	require.NoError(s.t, err)
	match := regexp.MustCompile(regexp.QuoteMeta(precedingText) + "(?s:.*?)\n(?:```bash\n((?s:.*?))```|((?:    .*\n)+))").FindSubmatch(guide)
	require.NotNil(s.t, match, precedingText)
	return string(match[1]) + string(match[2])
}

// startScript returns a function that waits for the exit code. The end of ctx kills all processes of the script, as a time limit does.
func (s guideShell) startScript(ctx context.Context, script string, variables ...string) (waitForExitCode func() int) {
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Env, shell.Stderr = s.directory, slices.Concat(s.environment, variables), s.t.Output()
	shell.SysProcAttr, shell.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	require.NoError(s.t, shell.Start())
	return func() int {
		if err := shell.Wait(); !errors.As(err, new(*exec.ExitError)) {
			require.NoError(s.t, err)
		}
		return shell.ProcessState.ExitCode()
	}
}

func testJobChainOfTheGuide(t *testing.T, user harness.User) {
	shell, firstScratch, lastScratch := newGuideShell(t, user), "SCRATCH="+t.TempDir(), t.TempDir()
	job, follow := shell.readScript("## From a batch script"), shell.readScript("follows the run")
	checksums := "depotfs get /runs/42 run-42 --partial\n" + shell.readScript("## Checksums")

	require.Equal(t, 1, shell.startScript(t.Context(), job, firstScratch, "CRASH=3")())
	require.Equal(t, 1, shell.startScript(t.Context(), strings.TrimSpace(follow)+" --timeout 3s")())
	require.Equal(t, 1, shell.startScript(t.Context(), checksums)())

	require.NoError(t, os.RemoveAll(shell.directory+"/run-42"))
	limited, endTimeLimit := context.WithCancel(t.Context())
	waitForJob := shell.startScript(limited, job, firstScratch, "HANG=5")
	harness.WaitUntil(t, "the last checkpoint is whole", func() bool {
		return user.Run("export", "/runs/42/chk4", "-").ExitCode == 0 &&
			user.Run("stat", "/runs/42/plt4.h5").ExitCode == 0 && strings.HasSuffix(user.Run("cat", "/runs/42/energy.dat").Stdout, "4\n")
	})
	endTimeLimit()
	require.Equal(t, -1, waitForJob())

	job = strings.Replace(job, "depotfs put", shell.readScript("restart from the newest published one")+"depotfs put", 1)
	require.Zero(t, shell.startScript(t.Context(), job, "SCRATCH="+lastScratch)())
	require.Zero(t, shell.startScript(t.Context(), follow)())
	require.Zero(t, shell.startScript(t.Context(), checksums)())
	require.Empty(t, readFiles(t, lastScratch+"/run-42"))
	expected := map[string]string{"energy.dat": "1\n2\n3\n4\n5\n6\n"}
	for step := range strings.SplitSeq("123456", "") {
		expected["chk"+step+"/state"], expected["chk"+step+"/step"], expected["plt"+step+".h5"] = step+"\n", step+"\n", step+"\n"
	}
	require.Equal(t, expected, readFiles(t, shell.directory+"/run-42"))
}

func testStagingRecipeOfTheGuide(t *testing.T, user harness.User) {
	type replica struct{ Site, State string }
	listReplicas := func() []replica {
		return harness.DecodeLastLine[struct {
			Extents []struct{ Replicas []replica }
		}](user.MustRun("stat", "--json", "/staged/42/data")).Extents[0].Replicas
	}
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/data", 1000)
	user.MustRun("put", source, "/staged/42", "--replicas", "1", "--site", "site-01")
	shell := newGuideShell(t, user)
	runRecipe := func(precedingText, site string) int {
		script := strings.ReplaceAll(shell.readScript(precedingText), "/runs/", "/staged/")
		return shell.startScript(t.Context(), "sbatch() { touch submitted; }\n"+script, "SITE="+site)()
	}

	require.NotZero(t, runRecipe("## Staging a run", "misspelled"))
	require.NoFileExists(t, shell.directory+"/submitted")
	require.Zero(t, runRecipe("## Staging a run", "site-02"))
	require.FileExists(t, shell.directory+"/submitted")
	require.ElementsMatch(t, []replica{{"site-01", "verified"}, {"site-02", "verified"}}, listReplicas())
	type rule struct {
		ID     uint64 `json:"id"`
		TaskID uint64 `json:"task_id"`
	}
	staging := harness.DecodeLastLine[rule](user.MustRun("rule", "ls", "--json"))
	withdrawal := harness.DecodeLastLine[rule](user.MustRun("rule", "rm", "--json", fmt.Sprint(staging.ID)))
	user.MustRun("tasks", "wait", fmt.Sprint(withdrawal.TaskID))
	require.Equal(t, []replica{{"site-01", "verified"}}, listReplicas())
}

func testTapeRecipeOfTheGuide(t *testing.T, user harness.User) {
	shell, source, archiveDirectory := newGuideShell(t, user), t.TempDir(), t.TempDir()
	archivePath := archiveDirectory + "/run-42.tar"
	const archiveRecipe, checkRecipe = "## Archiving to tape", "read the archive back"
	runRecipe := func(precedingText string) int {
		return shell.startScript(t.Context(), strings.ReplaceAll(shell.readScript(precedingText), "/runs/", "/archived/"), "ARCHIVE="+archiveDirectory)()
	}
	content := harness.WriteRandomFile(t, source+"/data", 1000)
	user.MustRun("put", source, "/archived/42", "--partial")
	require.Equal(t, 6, runRecipe(archiveRecipe))
	require.NoFileExists(t, archivePath)

	user.MustRun("put", source, "/archived/42")
	require.Zero(t, runRecipe(archiveRecipe))
	require.Zero(t, runRecipe(checkRecipe))

	intact, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	corrupt := slices.Clone(intact)
	corrupt[bytes.Index(corrupt, content)] ^= 1
	require.NoError(t, os.WriteFile(archivePath, corrupt, 0o600))
	require.Equal(t, 1, runRecipe(checkRecipe), "one bit of the archive differs")

	require.NoError(t, os.WriteFile(archivePath, intact, 0o600))
	user.MustRun("put", source+"/data", "/archived/42/later")
	require.Equal(t, 1, runRecipe(checkRecipe), "the archive lacks a file")
	user.MustRun("rm", "-r", "/archived/42")
	require.Equal(t, 1, runRecipe(checkRecipe), "checksum prints nothing")
}

func testRestartRecipeOfTheGuide(t *testing.T, user harness.User) {
	shell, run := newGuideShell(t, user), newWatchedRun(t, user, "/restarted/42")
	run.writeVersion("", "chk99000/Header chk100000/Header", "header")
	user.MustRun("put", run.source+"/", run.remotePath, "--partial", "--output", "rename:chk*")
	script := strings.ReplaceAll(shell.readScript("restart from the newest published one"), "/runs/", "/restarted/")
	scratch := t.TempDir()
	require.Zero(t, shell.startScript(t.Context(), script, "output="+scratch)())
	require.Equal(t, map[string]string{"chk100000/Header": "header"}, readFiles(t, scratch))
}

// slurmScript is srun in a job with 2 nodes of 4 tasks. As in Slurm, the job's task count overrides --ntasks-per-node.
const slurmScript = `export SLURM_JOB_ID=7 SLURM_NNODES=2
srun() {
	local task_count=8 tasks=()
	for (( ; ; )); do case $1 in --ntasks) task_count=$2; shift 2;; --ntasks-per-node) shift 2;; -*) shift;; *) break;; esac; done
	[ $task_count = 2 ] || return 99
	for node in 0 1; do SLURM_NODEID=$node "$@" & tasks+=($!); done
	wait ${tasks[0]} && wait ${tasks[1]}
}
`

func testNodeLocalRecipeOfTheGuide(t *testing.T, user harness.User) {
	const job = `for node in 0 1; do
	mkdir -p node$node/run-42/plt1.temp && echo $node > node$node/run-42/plt1.temp/rank$node && mv node$node/run-42/plt1{.temp,}
done
echo 0 > status && mv status run-42.done && wait $!`
	shell := newGuideShell(t, user)
	recipe := strings.NewReplacer("/runs/", "/local-disks/", "/local/", "node$SLURM_NODEID/").Replace(shell.readScript("### Node-local disks"))
	require.Zero(t, shell.startScript(t.Context(), slurmScript+recipe+job, "SCRATCH="+shell.directory)())
	newWatchedRun(t, user, "/local-disks/42").requireWhole("", map[string]string{"plt1/rank0": "0\n", "plt1/rank1": "1\n"})
}

func TestShardedWatchOfTheManualHasAnotherAttemptAfterARequeue(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/shards.md")
	require.NoError(t, err)
	argument := regexp.MustCompile(`--watch.*--shard \S+ --attempt (\S+)`).FindSubmatch(manual)
	require.NotNil(t, argument)
	script := fmt.Sprintf(`SLURM_JOB_ID=7; unset SLURM_RESTART_COUNT; first=%s; SLURM_RESTART_COUNT=1; [ "$first" != %[1]s ]`, argument[1])
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", script).Run())
}

func TestCopyRecipesOfTheGuide(t *testing.T) {
	t.Parallel()
	admin := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 1, Replicas: 1}).AdminAt("site-01")
	t.Run("staging", func(t *testing.T) { testStagingRecipeOfTheGuide(t, admin.ForTest(t)) })
	t.Run("restart", func(t *testing.T) { testRestartRecipeOfTheGuide(t, admin.ForTest(t)) })
	t.Run("node-local", func(t *testing.T) { testNodeLocalRecipeOfTheGuide(t, admin.ForTest(t)) })
	t.Run("tape", func(t *testing.T) { testTapeRecipeOfTheGuide(t, admin.ForTest(t)) })
}

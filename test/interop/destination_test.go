//go:build interop

package interop

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// The accounts need not exist. Each user also has a private group with the user's own number.
const (
	firstUser    = 61001
	secondUser   = 61002
	projectGroup = 61000
)

// destinationFixture downloads as ordinary users, from exports, which need no credentials.
type destinationFixture struct {
	cluster *harness.Cluster
	// sharedDirectory holds a copy of the binary and the exports, which every user can read.
	sharedDirectory string
	// oldTree and newTree have the same names and different contents.
	oldTree, newTree exportedTree
}

type exportedTree struct{ source, exNodePath string }

func TestDestinations(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting file systems and acting as other users needs root")
	}
	t.Parallel()
	f := destinationFixture{cluster: harness.StartCluster(t, localcluster.Options{}), sharedDirectory: makeDirectory(t, 0o755)}
	runProgram(t, "install", "-m", "755", f.cluster.Command().Path, f.sharedDirectory+"/depotfs")
	f.oldTree = f.exportTree(t, "old", map[string]int{"a": 10, "sub/b": 5 << 20})
	f.newTree = f.exportTree(t, "new", map[string]int{"a": 20, "sub/b": 4 << 20})
	for name, test := range map[string]func(*testing.T){
		"exFAT":                    f.testExFAT,
		"setgid project":           f.testSetgidProject,
		"restrictive shares":       f.testRestrictiveShares,
		"tree of another user":     f.testTreeOfAnotherUser,
		"full disk, in place":      f.testFullDiskInPlace,
		"signal, in place":         f.testSignalInPlace,
		"read-only root, in parts": f.testReadOnlyRootInParts,
		"full disk, subscribed":    f.testSubscriptionOnFullDisk,
		"quota error at close":     f.testQuotaErrorAtClose,
		"no locks":                 f.testConcurrentDownloadsWithoutLocks,
		"shards":                   f.testShardsWithoutLocks,
		"drop box":                 f.testDropBox,
		"concurrent, read-only":    f.testConcurrentReadOnlyTree,
		"another user's partial":   f.testPartialOfAnotherUser,
	} {
		t.Run(name, test)
	}
}

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
}

// makeDirectory returns a temporary directory of the project group that other users can reach.
func makeDirectory(t *testing.T, mode fs.FileMode) string {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	require.NoError(t, os.Chown(directory, 0, projectGroup))
	require.NoError(t, os.Chmod(directory, mode))
	return directory
}

// mountFileSystem appends the mount point to the arguments of program.
func mountFileSystem(t *testing.T, program string, arguments ...string) string {
	mountPoint := makeDirectory(t, 0o777)
	runProgram(t, program, append(arguments, mountPoint)...)
	t.Cleanup(func() { runProgram(t, "umount", mountPoint) })
	return mountPoint
}

// exportTree saves files of the given sizes. A name that ends in a slash is a directory with that mode.
func (f destinationFixture) exportTree(t *testing.T, name string, sizes map[string]int) exportedTree {
	tree := exportedTree{source: makeDirectory(t, 0o755), exNodePath: f.sharedDirectory + "/" + name}
	for fileName, size := range sizes {
		if !strings.HasSuffix(fileName, "/") {
			harness.WriteRandomFile(t, tree.source+"/"+fileName, size)
		}
	}
	for directoryName, mode := range sizes {
		if strings.HasSuffix(directoryName, "/") {
			require.NoError(t, os.Chmod(tree.source+"/"+directoryName, fs.FileMode(mode)))
		}
	}
	f.cluster.ForTest(t).MustRun("put", tree.source, "/"+name)
	f.cluster.ForTest(t).MustRun("export", "/"+name, tree.exNodePath)
	require.NoError(t, os.Chmod(tree.exNodePath, 0o644))
	return tree
}

func (f destinationFixture) newDownload(t *testing.T, user uint32, tree exportedTree, localPath string, flags ...string) *harness.Command {
	command := harness.NewCommand(t, f.sharedDirectory, append([]string{"get", "--exnode", tree.exNodePath, localPath}, flags...)...)
	command.Path, command.Dir = f.sharedDirectory+"/depotfs", f.sharedDirectory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: []uint32{projectGroup}}}
	return command
}

// requireDownload checks the names and contents that arrive, and returns the warnings.
func (f destinationFixture) requireDownload(t *testing.T, user uint32, tree exportedTree, localPath string, flags ...string) string {
	t.Helper()
	stderr := f.newDownload(t, user, tree, localPath, flags...).Run().RequireExitCode(0).Stderr
	runProgram(t, "diff", "--recursive", "--brief", tree.source, localPath)
	return stderr
}

func (f destinationFixture) testExFAT(t *testing.T) {
	image := t.TempDir() + "/image"
	runProgram(t, "truncate", "--size", "64M", image)
	runProgram(t, "mkfs.exfat", image)
	disk := mountFileSystem(t, "mount", "-t", "exfat-fuse", "-o", "loop", image)
	for _, tree := range []exportedTree{f.oldTree, f.oldTree, f.newTree} {
		f.requireDownload(t, firstUser, tree, disk+"/run")
	}

	colliding := f.exportTree(t, "colliding", map[string]int{"T.dat": 10, "t.dat": 10, "Ä/x": 1, "ä/x": 2, "other": 3})
	for range 2 {
		stderr := f.newDownload(t, firstUser, colliding, disk+"/colliding").Run().RequireExitCode(1).Stderr
		for _, name := range []string{"/T.dat", "/t.dat", "/Ä", "/ä"} {
			require.Contains(t, stderr, name)
		}
		delivered, err := os.ReadDir(disk + "/colliding")
		require.NoError(t, err)
		require.Len(t, delivered, 3)
		for _, entry := range delivered {
			runProgram(t, "diff", "--recursive", colliding.source+"/"+entry.Name(), disk+"/colliding/"+entry.Name())
		}
	}

	f.newDownload(t, firstUser, colliding, disk+"/in-turn", "--include", "T.dat").Run().RequireExitCode(0)
	f.newDownload(t, firstUser, colliding, disk+"/in-turn", "--include", "t.dat").Run().RequireExitCode(1)
	runProgram(t, "cmp", colliding.source+"/T.dat", disk+"/in-turn/T.dat")
}

func (f destinationFixture) testSetgidProject(t *testing.T) {
	output := makeDirectory(t, 0o770|fs.ModeSetgid) + "/new/run"
	for _, tree := range []exportedTree{f.oldTree, f.newTree} {
		require.Empty(t, f.requireDownload(t, firstUser, tree, output))
		require.NoError(t, filepath.Walk(output, func(localPath string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			require.EqualValues(t, projectGroup, info.Sys().(*syscall.Stat_t).Gid, localPath)
			require.Equal(t, info.IsDir(), info.Mode()&fs.ModeSetgid != 0, localPath)
			return nil
		}))
	}
}

func (f destinationFixture) testRestrictiveShares(t *testing.T) {
	private := f.exportTree(t, "private", map[string]int{"secret/key": 10, "secret/": 0o700})
	for _, restrictions := range []string{"--chmod-deny --perms=g+w", "--force-user=0 --perms=a+rwX", "--rename-deny"} {
		backing := makeDirectory(t, 0o777)
		share := mountFileSystem(t, "bindfs", append(strings.Fields(restrictions), backing)...)
		for _, tree := range []exportedTree{f.oldTree, f.newTree} {
			require.Equal(t, 1, strings.Count(f.requireDownload(t, firstUser, tree, share+"/run", "--inplace"), "\n"), restrictions)
		}
		f.requireDownload(t, firstUser, private, share+"/private", "--inplace")
		info, err := os.Stat(backing + "/private/secret")
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o700), info.Mode().Perm(), restrictions)
	}
}

func (f destinationFixture) testTreeOfAnotherUser(t *testing.T) {
	for _, directoryMode := range []string{"2775", "3775", "2755"} { // writable, sticky, and with only the files writable
		output := makeDirectory(t, 0o770|fs.ModeSetgid) + "/run"
		f.requireDownload(t, firstUser, f.oldTree, output)
		runProgram(t, "chmod", "664", output+"/a", output+"/sub/b")
		runProgram(t, "chmod", directoryMode, output, output+"/sub")
		f.requireDownload(t, secondUser, f.oldTree, output)
		if directoryMode != "2775" {
			require.Contains(t, f.newDownload(t, secondUser, f.newTree, output).Run().RequireExitCode(1).Stderr, "--inplace")
			runProgram(t, "diff", "--recursive", "--exclude=.depotfs-*", f.oldTree.source, output)
		}
		f.requireDownload(t, secondUser, f.newTree, output, "--inplace")
	}

	output := makeDirectory(t, 0o777) + "/run"
	f.requireDownload(t, firstUser, f.oldTree, output)
	require.Contains(t, f.newDownload(t, secondUser, f.newTree, output).Run().RequireExitCode(1).Stderr, output+"/a: permission denied")
	require.NoError(t, sampledata.Compare(f.oldTree.source, output))
}

func (f destinationFixture) testFullDiskInPlace(t *testing.T) {
	disk := mountFileSystem(t, "mount", "-t", "tmpfs", "-o", "size=1m,mode=755", "tmpfs")
	oldContent := harness.WriteRandomFile(t, disk+"/sub/b", 1000)
	runProgram(t, "chmod", "-R", "a+rX,o-w", disk)
	runProgram(t, "chmod", "666", disk+"/sub/b")
	download := f.newDownload(t, firstUser, f.newTree, disk, "--include", "b", "--inplace")
	require.Contains(t, download.Run().RequireExitCode(1).Stderr, "no space left")
	harness.RequireFileContent(t, disk+"/sub/b", oldContent)
}

// The copy takes 8 s, which is longer than the time that a command otherwise has for its clean-up.
func (f destinationFixture) testSignalInPlace(t *testing.T) {
	backing := makeDirectory(t, 0o755)
	oldContent := harness.WriteRandomFile(t, backing+"/sub/b", 1000)
	runProgram(t, "chmod", "-R", "a+rX", backing)
	runProgram(t, "chmod", "666", backing+"/sub/b")
	share := mountFileSystem(t, "bindfs", "--write-rate=512k", backing)
	download := f.newDownload(t, firstUser, f.newTree, share, "--include", "b", "--inplace").Start()
	harness.WaitUntil(t, "the copy has begun", func() bool {
		content, err := os.ReadFile(backing + "/sub/b")
		return err == nil && !bytes.Equal(content, oldContent)
	})
	require.NoError(t, download.Process.Signal(syscall.SIGTERM))
	download.RequireEndBySignal(syscall.SIGTERM)
	runProgram(t, "cmp", f.newTree.source+"/sub/b", backing+"/sub/b")
}

func (f destinationFixture) testDropBox(t *testing.T) {
	dropBox := makeDirectory(t, 0o733|fs.ModeSticky)
	f.requireDownload(t, firstUser, f.oldTree, dropBox)
}

func (f destinationFixture) testConcurrentReadOnlyTree(t *testing.T) {
	sizes := map[string]int{"sub/": 0o555, "sub/large": 20 << 20}
	for name := range strings.SplitSeq("abcdefghijklmnopqrstuvwxyz", "") {
		sizes["sub/"+name] = 1000
	}
	tree, output := f.exportTree(t, "read-only", sizes), makeDirectory(t, 0o777)
	var downloads []*harness.Command
	for range 8 {
		downloads = append(downloads, f.newDownload(t, firstUser, tree, output).Start())
	}
	for _, download := range downloads {
		download.Wait().RequireExitCode(0)
	}
	require.NoError(t, sampledata.Compare(tree.source+"/sub", output+"/sub"))
}

func (f destinationFixture) testPartialOfAnotherUser(t *testing.T) {
	tree, output := f.exportTree(t, "interrupted", map[string]int{"large": 8 << 20}), makeDirectory(t, 0o770|fs.ModeSetgid)
	limited := f.newDownload(t, firstUser, tree, output)
	limited.Path, limited.Args = "/usr/bin/prlimit", append([]string{"prlimit", "--fsize=7000000", limited.Path}, limited.Args[1:]...)
	limited.Run().RequireExitCode(1)
	partials, _ := filepath.Glob(output + "/.depotfs-*")
	require.Len(t, partials, 1)
	require.Empty(t, f.requireDownload(t, secondUser, tree, output))
}

func (f destinationFixture) testReadOnlyRootInParts(t *testing.T) {
	tree, output := f.exportTree(t, "read-only-root", map[string]int{"/": 0o555, "a": 10, "sub/b": 10}), makeDirectory(t, 0o777)+"/copy"
	f.newDownload(t, firstUser, tree, output, "--include", "a").Run().RequireExitCode(0)
	f.requireDownload(t, firstUser, tree, output)
	info, err := os.Stat(output)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o555), info.Mode().Perm())
}

// The disk holds one output, and at first a file that leaves room for none.
func (f destinationFixture) testSubscriptionOnFullDisk(t *testing.T) {
	f.exportTree(t, "subscribed", map[string]int{"plt0/data": 9 << 20, "plt1/data": 9 << 20, "plt2": 9 << 20, "plt3": 9 << 20, "plt-oversized/data": 13 << 20})
	disk, logDirectory := mountFileSystem(t, "mount", "-t", "tmpfs", "-o", "size=12m", "tmpfs"), t.TempDir()
	harness.WriteRandomFile(t, disk+"/filler", 6<<20)
	require.NoError(t, os.WriteFile(logDirectory+"/consume", []byte("#!/bin/sh\nrm -r \"$1\" && echo consumed\n"), 0o755))
	log, err := os.Create(logDirectory + "/log")
	require.NoError(t, err)
	defer log.Close()
	countInLog := func(text string) int {
		content, _ := os.ReadFile(log.Name())
		return strings.Count(string(content), text)
	}
	subscriber := f.cluster.ForTest(t).Command("subscribe", "/subscribed", disk, "--include", "plt*", "--exec", logDirectory+"/consume")
	subscriber.Stderr = log
	subscriber.Start()
	harness.WaitUntil(t, "the full disk is reported twice", func() bool { return countInLog("no space left") >= 2 })
	require.NoError(t, os.Remove(disk+"/filler"))
	harness.WaitUntil(t, "every output is consumed", func() bool { return countInLog("consumed") == 4 })
	require.NoError(t, subscriber.Process.Signal(syscall.SIGTERM))
	subscriber.Wait().RequireExitCode(0)
}

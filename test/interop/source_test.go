//go:build interop

package interop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// sourceFixture uploads as an ordinary user.
type sourceFixture struct {
	cluster *harness.Cluster
	// homeDirectory holds the user's copy of the binary, the configuration and the credentials.
	homeDirectory string
}

func TestSources(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting file systems and acting as other users needs root")
	}
	t.Parallel()
	f := sourceFixture{cluster: harness.StartCluster(t, localcluster.Options{}), homeDirectory: makeDirectory(t, 0o755)}
	config, err := client.LoadConfig(f.cluster.ConfigPath)
	require.NoError(t, err)
	runProgram(t, "install", "-m", "755", f.cluster.Command().Path, f.homeDirectory+"/depotfs")
	runProgram(t, "install", "-m", "644", config.CredentialsFile, f.homeDirectory+"/credentials")
	config.CredentialsFile = f.homeDirectory + "/credentials"
	require.NoError(t, config.Save(f.homeDirectory+"/config.json"))
	require.NoError(t, os.Chmod(f.homeDirectory+"/config.json", 0o644))
	for name, test := range map[string]func(*testing.T){
		"squashfs images":         f.testSquashfsImages,
		"edit that keeps times":   f.testEditThatKeepsTimes,
		"edit during the upload":  f.testEditDuringUpload,
		"watch and removal":       f.testWatchAndRemoval,
		"writer on another host":  f.testWriterOnAnotherHost,
		"unseen writer, no watch": f.testUnseenWriterWithoutWatch,
		"locked file that grows":  f.testLockedFileThatGrows,
		"removal after a lock":    f.testRemovalAfterLock,
		"mapping of another user": f.testMappingOfAnotherUser,
		"cached empty status":     f.testCachedEmptyStatus,
		"rewrite behind a cache":  f.testRewriteBehindThePageCache,
		"clock of a file server":  f.testServerClockInGroupDirectory,
		"marker during a survey":  f.testMarkerDuringASurvey,
		"full scratch disk":       f.testFullScratch,
		"reader on another host":  f.testReaderOnAnotherHost,
		"writer of another user":  f.testWriterOfAnotherUser,
		"mapping on overlayfs":    f.testMappingOnOverlay,
		"writer of a shared file": f.testWriterOfSharedFile,
	} {
		t.Run(name, test)
	}
}

func (f sourceFixture) newUpload(t *testing.T, arguments ...string) *harness.Command {
	command := harness.NewCommand(t, f.homeDirectory, append([]string{"put", "--json", "--config", f.homeDirectory + "/config.json"}, arguments...)...)
	command.Path, command.Dir = f.homeDirectory+"/depotfs", f.homeDirectory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: firstUser, Gid: firstUser, Groups: []uint32{projectGroup}}}
	return command
}

func (f sourceFixture) upload(t *testing.T, arguments ...string) client.PutResult {
	t.Helper()
	return harness.DecodeLastLine[client.PutResult](f.newUpload(t, arguments...).Run().RequireExitCode(0))
}

func (f sourceFixture) readRemoteFile(t *testing.T, remotePath string) string {
	t.Helper()
	return f.cluster.ForTest(t).MustRun("cat", remotePath).Stdout
}

// mountUntrustedFileSystems returns writable directories whose ctime is only a copy of the mtime.
func mountUntrustedFileSystems(t *testing.T) map[string]string {
	image := t.TempDir() + "/image"
	runProgram(t, "truncate", "--size", "128M", image)
	runProgram(t, "mkfs.exfat", image)
	return map[string]string{
		"exfat":  mountFileSystem(t, "mount", "-t", "exfat-fuse", "-o", "loop", image),
		"bindfs": mountFileSystem(t, "bindfs", "--ctime-from-mtime", makeDirectory(t, 0o777)),
	}
}

// overwriteKeepingTimes gives every byte of a file one value, and the file a fixed time.
func overwriteKeepingTimes(t *testing.T, path string, value byte, size int) (content string) {
	data, fixedTime := bytes.Repeat([]byte{value}, size), time.Unix(1_700_000_000, 0)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close(), os.Chtimes(path, fixedTime, fixedTime)))
	return string(data)
}

func (f sourceFixture) testSquashfsImages(t *testing.T) {
	source, mountPoint := makeDirectory(t, 0o755), makeDirectory(t, 0o755)
	overwriteKeepingTimes(t, source+"/same", 's', 100)
	for index, expectedBytes := range []int64{300, 200} {
		expected, image := overwriteKeepingTimes(t, source+"/differs", 'a'+byte(index), 200), t.TempDir()+"/image"
		runProgram(t, "mksquashfs", source, image, "-all-time", "1700000000")
		runProgram(t, "squashfuse", "-o", "allow_other", image, mountPoint)
		result := f.newUpload(t, mountPoint, "/squashfs").Run()
		runProgram(t, "umount", mountPoint)
		sent := harness.DecodeLastLine[client.PutResult](result.RequireExitCode(0))
		require.Equal(t, expected, f.readRemoteFile(t, "/squashfs/differs"))
		require.Equal(t, expectedBytes, sent.TransferredBytes-sent.RepeatedBytes)
	}
}

func (f sourceFixture) testEditThatKeepsTimes(t *testing.T) {
	for name, directory := range mountUntrustedFileSystems(t) {
		for _, value := range []byte("ab") {
			expected := overwriteKeepingTimes(t, directory+"/file", value, 100)
			f.upload(t, directory, "/edited/"+name)
			require.Equal(t, expected, f.readRemoteFile(t, "/edited/"+name+"/file"), name)
		}
		require.Zero(t, f.upload(t, directory, "/edited/"+name).TransferredBytes, name)
	}
}

// The put is suspended in the middle of its reading, while the whole file is overwritten.
func (f sourceFixture) testEditDuringUpload(t *testing.T) {
	const size = 48 << 20
	for name, directory := range mountUntrustedFileSystems(t) {
		overwriteKeepingTimes(t, directory+"/file", 'a', size)
		put := f.newUpload(t, directory+"/file", "/overwritten/"+name)
		put.Args = append(put.Args, "--bwlimit", "12MB") // the edit then comes seconds before the end
		put.Start()
		process, err := procfs.NewProc(put.Process.Pid)
		require.NoError(t, err)
		for startedAt := time.Now(); ; {
			counters, err := process.IO()
			require.NoError(t, err)
			require.Less(t, time.Since(startedAt), harness.Timeout)
			if counters.RChar > size/8 {
				break
			}
		}
		require.NoError(t, put.Process.Signal(syscall.SIGSTOP))
		overwriteKeepingTimes(t, directory+"/file", 'b', size)
		require.NoError(t, put.Process.Signal(syscall.SIGCONT))
		put.Wait().RequireExitCode(0)
		saved := f.readRemoteFile(t, "/overwritten/"+name)
		require.Equal(t, size, strings.Count(saved, "b"), "%s: the edit was not noticed", name)
	}
}

// A user cannot take a lease on the file of another, so the writer is found among the user's processes.
func (f sourceFixture) testWriterOfSharedFile(t *testing.T) {
	path := makeDirectory(t, 0o755) + "/checkpoint"
	file, err := os.Create(path)
	require.NoError(t, err)
	put := f.newUpload(t, path, "/shared")
	put.ExtraFiles = []*os.File{file}
	require.Contains(t, put.Run().RequireExitCode(0).Stderr, "still open for writing")
	require.NoError(t, file.Close())
	require.NotContains(t, f.newUpload(t, path, "/shared").Run().RequireExitCode(0).Stderr, "still open for writing")
}

// The edit changes no time, so only the pass that ends the watch can find it.
func (f sourceFixture) testWatchAndRemoval(t *testing.T) {
	for name, directory := range mountUntrustedFileSystems(t) {
		remotePath, untilFile := "/watched/"+name, makeDirectory(t, 0o755)+"/DONE"
		watch := f.newUpload(t, directory, remotePath, "--watch", "--min-age", "100ms", "--until-file", untilFile).Start()
		expected := overwriteKeepingTimes(t, directory+"/file", 'a', 100)
		harness.WaitUntil(t, "the file is saved", func() bool { return f.cluster.Run("cat", remotePath+"/file").Stdout == expected })
		expected = overwriteKeepingTimes(t, directory+"/file", 'b', 100)
		require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
		watch.Wait().RequireExitCode(0)
		require.Equal(t, expected, f.readRemoteFile(t, remotePath+"/file"), name)

		removal := f.newUpload(t, directory, remotePath, "--remove-source", "--watch", "--until-file", ".").Run().RequireExitCode(0)
		remaining, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, remaining, "%s: %s", name, removal.Stderr)
	}
}

// A writer in the backing directory of a bindfs mount is as invisible through the mount as one on another host.
func (f sourceFixture) testWriterOnAnotherHost(t *testing.T) {
	backing, untilFile := makeDirectory(t, 0o777), makeDirectory(t, 0o755)+"/DONE"
	scratch := mountFileSystem(t, "bindfs", backing)
	firstParts := map[string]string{"log": "step 1\n", "paused1": strings.Repeat("p", 17<<20)}
	writers := map[string]*os.File{}
	for name, content := range firstParts {
		writer, err := os.Create(backing + "/" + name)
		require.NoError(t, err)
		defer writer.Close()
		_, err = writer.WriteString(content)
		require.NoError(t, errors.Join(err, writer.Chown(firstUser, firstUser)))
		writers[name] = writer
	}
	arguments := []string{scratch, "/other-host", "--watch", "--min-age", "100ms", "--until-file", untilFile, "--remove-source"}
	watch := f.newUpload(t, arguments...).Start()
	for name, content := range firstParts {
		harness.WaitUntil(t, name+" is saved", func() bool { return f.cluster.Run("cat", "/other-host/"+name).Stdout == content })
	}
	for _, writer := range writers {
		_, err := writer.WriteString("step 2\n")
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
	watch.Wait().RequireExitCode(0)
	for name, content := range firstParts {
		require.Equal(t, content+"step 2\n", f.readRemoteFile(t, "/other-host/"+name))
	}
	remaining, err := os.ReadDir(backing)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func (f sourceFixture) testUnseenWriterWithoutWatch(t *testing.T) {
	backing := makeDirectory(t, 0o777)
	f.checkPausedWriter(t, backing, mountFileSystem(t, "bindfs", backing), firstUser, "/unseen")
}

func (f sourceFixture) testWriterOfAnotherUser(t *testing.T) {
	directory := makeDirectory(t, 0o777)
	f.checkPausedWriter(t, directory, directory, 0, "/other-user")
}

// checkPausedWriter writes a file of ownerID in backing, which put sees as scratch. The pause began an hour ago, and outlasts put.
func (f sourceFixture) checkPausedWriter(t *testing.T, backing, scratch string, ownerID int, remotePath string) {
	writer, err := os.Create(backing + "/log")
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("step 1\n")
	require.NoError(t, errors.Join(err, writer.Chown(ownerID, ownerID), os.Chtimes(writer.Name(), time.Time{}, time.Now().Add(-time.Hour))))
	notices := f.newUpload(t, scratch, remotePath, "--remove-source").Run().RequireExitCode(0).Stderr
	_, err = writer.WriteString("step 2\n")
	require.NoError(t, errors.Join(err, writer.Close()))
	content, err := os.ReadFile(backing + "/log")
	require.NoError(t, err)
	require.Equal(t, "step 1\nstep 2\n", string(content))
	require.Contains(t, notices, scratch+"/log")
	require.Contains(t, notices, "--watch --until-file .")

	waitForSize(t, scratch+"/log", len(content))
	f.upload(t, scratch, remotePath, "--remove-source", "--watch", "--until-file", ".")
	require.Equal(t, string(content), f.readRemoteFile(t, remotePath+"/log"))
	require.NoFileExists(t, backing+"/log")
}

// waitForSize waits until a mount's cached status of path has expired.
func waitForSize(t *testing.T, path string, size int) {
	harness.WaitUntil(t, "the mount shows the new size", func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == int64(size)
	})
}

// mapFileOnOverlay returns a new overlayfs mount, and a mapping without a descriptor of its file "field".
func mapFileOnOverlay(t *testing.T) (string, []byte) {
	layers := mountFileSystem(t, "mount", "-t", "tmpfs", "tmpfs")
	runProgram(t, "mkdir", "-m", "777", layers+"/lower", layers+"/upper", layers+"/work")
	scratch := mountFileSystem(t, "mount", "-t", "overlay", "-o", fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", layers), "overlay")
	file, err := os.Create(scratch + "/field")
	require.NoError(t, err)
	require.NoError(t, file.Truncate(1))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	return scratch, mapping
}

func (f sourceFixture) testMappingOfAnotherUser(t *testing.T) {
	scratch, mapping := mapFileOnOverlay(t)
	require.NoError(t, os.Chown(scratch+"/field", firstUser, firstUser))
	f.upload(t, scratch, "/overlay-other-user", "--remove-source")
	require.FileExists(t, scratch+"/field")
	mapping[0] = 'a'
	require.NoError(t, syscall.Munmap(mapping))
	f.upload(t, scratch, "/overlay-other-user", "--remove-source", "--watch", "--until-file", ".")
	require.NoFileExists(t, scratch+"/field")
	require.Equal(t, "a", f.readRemoteFile(t, "/overlay-other-user/field"))
}

// overlayfs grants a lease on a mapped file, and a write through the mapping changes no time.
func (f sourceFixture) testMappingOnOverlay(t *testing.T) {
	scratch, mapping := mapFileOnOverlay(t)
	owner := f.cluster.ForTest(t)
	mapping[0] = 'a'
	require.Contains(t, owner.MustRun("put", scratch, "/overlay", "--remove-source", "--watch", "--until-file", ".").Stderr, "kept "+scratch+"/field")
	mapping[0] = 'b'
	require.NoError(t, syscall.Munmap(mapping))
	owner.MustRun("put", scratch, "/overlay")
	require.Equal(t, "b", f.readRemoteFile(t, "/overlay/field"))
}

func (f sourceFixture) testLockedFileThatGrows(t *testing.T) {
	backing, untilFile := makeDirectory(t, 0o777), makeDirectory(t, 0o755)+"/DONE"
	scratch := mountFileSystem(t, "bindfs", "--multithreaded", "--enable-lock-forwarding", backing)
	writer, err := os.Create(backing + "/series")
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, errors.Join(writer.Chown(firstUser, firstUser), syscall.Flock(int(writer.Fd()), syscall.LOCK_EX)))
	content := strings.Repeat("s", 17<<20)
	_, err = writer.WriteString(content)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644)) // only the lock shows that the writer goes on
	arguments := []string{scratch, "/locked", "--watch", "--until-file", untilFile, "--remove-source"}
	require.Contains(t, f.newUpload(t, arguments...).Run().RequireExitCode(0).Stderr, "kept "+scratch+"/series: it is still open for writing")
	_, err = writer.WriteString("step 2")
	require.NoError(t, errors.Join(err, writer.Close()))
	waitForSize(t, scratch+"/series", len(content+"step 2"))
	f.upload(t, arguments...)
	require.Equal(t, content+"step 2", f.readRemoteFile(t, "/locked/series"))
	require.NotContains(t, f.cluster.ForTest(t).MustRun("ls", "/locked").Stdout, "~")
}

func (f sourceFixture) testRemovalAfterLock(t *testing.T) {
	f.checkRemovalAfterLock(t, "/unlocked", "")
	f.checkRemovalAfterLock(t, "/unlocked-longer", "step 2")
}

// checkRemovalAfterLock lets a watch find a finished output locked. The writer then appends suffix, and ends.
func (f sourceFixture) checkRemovalAfterLock(t *testing.T, remotePath, suffix string) {
	backing, untilFile := makeDirectory(t, 0o777), makeDirectory(t, 0o755)+"/DONE"
	scratch := mountFileSystem(t, "bindfs", "--multithreaded", "--enable-lock-forwarding", backing)
	writer, err := os.Create(backing + "/plt1")
	require.NoError(t, err)
	defer writer.Close()
	content := strings.Repeat("s", 17<<20)
	_, err = writer.WriteString(content)
	require.NoError(t, errors.Join(err, writer.Chown(firstUser, firstUser), syscall.Flock(int(writer.Fd()), syscall.LOCK_EX)))
	require.NoError(t, os.Chtimes(writer.Name(), time.Time{}, time.Now().Add(-time.Hour)))
	harness.WriteRandomFile(t, backing+"/plt2", 1)
	renames, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC) // a poll could miss the hidden name
	require.NoError(t, err)
	defer syscall.Close(renames)
	_, err = syscall.InotifyAddWatch(renames, writer.Name(), syscall.IN_MOVE_SELF)
	require.NoError(t, err)
	hasSource := func() bool {
		_, err := os.Stat(writer.Name())
		return err == nil
	}

	watch := f.newUpload(t, scratch, remotePath, "--watch", "--min-age", "100ms", "--output", "rename:plt#", "--until-file", untilFile, "--remove-source").Start()
	harness.WaitUntil(t, "the removal has begun", func() bool {
		length, _ := syscall.Read(renames, make([]byte, 1024))
		return length > 0
	})
	harness.WaitUntil(t, "the lock has been found, and the file is back", hasSource)
	_, err = writer.WriteString(suffix)
	require.NoError(t, errors.Join(err, writer.Close()))
	if suffix == "" { // otherwise it is the newest output, which stays until the end
		harness.WaitUntil(t, "the same watch has removed the file", func() bool {
			remaining, err := os.ReadDir(backing)
			return err == nil && fmt.Sprint(remaining) == "[- plt2]"
		})
	}
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
	watch.Wait().RequireExitCode(0)
	require.Equal(t, content+suffix, f.readRemoteFile(t, remotePath+"/plt1"))
	require.False(t, hasSource())
	require.NotContains(t, f.cluster.ForTest(t).MustRun("ls", remotePath).Stdout, "~")
}

// The disk has no free block and no free inode when the watch starts.
func (f sourceFixture) testFullScratch(t *testing.T) {
	scratch, untilFile := mountFileSystem(t, "mount", "-t", "tmpfs", "-o", "size=4m,nr_inodes=5,mode=777", "tmpfs"), makeDirectory(t, 0o755)+"/DONE"
	for index := range 4 {
		path, modTime := fmt.Sprint(scratch, "/plt", index), time.Now().Add(time.Duration(index-4)*time.Minute)
		harness.WriteRandomFile(t, path, 1<<20)
		require.NoError(t, os.Chtimes(path, modTime, modTime))
	}
	require.ErrorIs(t, os.Mkdir(scratch+"/next", 0o755), syscall.ENOSPC)
	watch := f.newUpload(t, scratch, "/full", "--watch", "--output", "rename:plt#", "--keep-last", "2", "--until-file", untilFile, "--remove-source").Start()
	harness.WaitUntil(t, "only the last two outputs are left", func() bool {
		remaining, err := os.ReadDir(scratch)
		return err == nil && fmt.Sprint(remaining) == "[- plt2 - plt3]"
	})
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
	require.EqualValues(t, 4, harness.DecodeLastLine[client.PutResult](watch.Wait().RequireExitCode(0)).Files)
}

// A program that still has a source open or mapped keeps its bytes.
func (f sourceFixture) testReaderOnAnotherHost(t *testing.T) {
	backing := makeDirectory(t, 0o777)
	scratch, expected := mountFileSystem(t, "bindfs", backing), harness.WriteRandomFile(t, backing+"/table", 1000)
	reader, err := os.Open(backing + "/table")
	require.NoError(t, errors.Join(err, reader.Chown(firstUser, firstUser), os.Chtimes(backing+"/table", time.Time{}, time.Now().Add(-time.Hour))))
	defer reader.Close()
	f.upload(t, scratch, "/still-read", "--remove-source", "--watch", "--until-file", ".")
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoFileExists(t, backing+"/table")
}

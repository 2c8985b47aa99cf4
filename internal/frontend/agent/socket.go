package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/gofrs/flock"
)

// slurmTaskPattern matches the control group of one task of a job step. Slurm suspends those only together.
var slurmTaskPattern = regexp.MustCompile(`(?m)/task_\d+$`)

// Listen opens a socket in this user's directory below parentDirectory. If an agent with the same identity and
// controlGroups (the text of /proc/self/cgroup) is already serving it, listener is nil. A scheduler suspends, limits
// and kills a job by its control group, so an agent in another job's could not be relied on.
func Listen(parentDirectory, identity, controlGroups string) (listener net.Listener, socketPath string, err error) {
	directory, err := makePrivateDirectory(parentDirectory)
	if err != nil {
		return nil, "", err
	}
	nameHash := sha256.Sum256([]byte(identity + slurmTaskPattern.ReplaceAllString(controlGroups, "")))
	socketPath = fmt.Sprintf("%s/%x", directory, nameHash[:16])
	lock := flock.New(socketPath + ".lock")
	if err := lock.Lock(); err != nil {
		return nil, "", err
	}
	defer lock.Close()
	defer os.Remove(lock.Path()) // by then the socket accepts connections, so later callers need no exclusion
	if connection, err := net.Dial("unix", socketPath); err == nil {
		return nil, socketPath, connection.Close()
	}
	_ = os.Remove(socketPath) // a killed agent leaves its socket; net.Listen reports one that remains
	listener, err = net.Listen("unix", socketPath)
	return listener, socketPath, err
}

// makePrivateDirectory returns a directory that only this user can enter. Its name is predictable, so
// another user may have taken it. The result is then a new directory, and the agent is not shared.
func makePrivateDirectory(parentDirectory string) (string, error) {
	name := fmt.Sprintf("depotfs-agent-%d", os.Geteuid())
	directory := filepath.Join(parentDirectory, name)
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(directory)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || info.Mode().Perm() != 0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return os.MkdirTemp(parentDirectory, name+"-")
	}
	return directory, nil
}

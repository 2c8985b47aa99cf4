package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// Listen opens the socket called name in this user's directory below parentDirectory.
// If another agent is already serving that socket, listener is nil.
func Listen(parentDirectory, name string) (listener net.Listener, socketPath string, err error) {
	directory, err := makePrivateDirectory(parentDirectory)
	if err != nil {
		return nil, "", err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if err := lock.Lock(); err != nil {
		return nil, "", err
	}
	defer lock.Close()
	socketPath = filepath.Join(directory, name)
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

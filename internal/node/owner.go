package node

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CheckFileOwner fails if this process is root and would leave private files that the node's own account cannot open.
// It examines a new file, because some file systems give root's files another owner.
func (d Directory) CheckFileOwner() error {
	var config, created unix.Stat_t
	if err := unix.Stat(d.resolvePath(configFile), &config); err != nil || os.Geteuid() != 0 || config.Uid == 0 {
		return err
	}
	file, err := os.CreateTemp(string(d), ".owner-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := unix.Fstat(int(file.Fd()), &created); err != nil || created.Uid == config.Uid {
		return err
	}
	return fmt.Errorf(`%s belongs to user ID %d, who could not open the files that root writes; run this command with "sudo -u '#%[2]d'", `+
		`or first give the directory to the account that will run the node, with "chown -R"`, d.resolvePath(configFile), config.Uid)
}

package harness

import (
	"path/filepath"
	"strings"
	"testing"
)

// User runs commands with one client configuration and home directory.
type User struct {
	ConfigPath    string
	t             testing.TB
	homeDirectory string
}

// NewUser returns a user with an empty home directory. With an empty configPath, commands use the default configuration.
func NewUser(t testing.TB, configPath string) User {
	return User{ConfigPath: configPath, t: t, homeDirectory: t.TempDir()}
}

// ForTest returns the same user, reporting failures to a subtest.
func (u User) ForTest(t testing.TB) User {
	u.t = t
	return u
}

// Command prepares a command.
func (u User) Command(arguments ...string) *Command {
	command := NewCommand(u.t, u.homeDirectory, arguments...)
	command.Env = append(command.Env, "DEPOTFS_CONFIG="+u.ConfigPath)
	return command
}

// Run runs a command, whatever its exit code.
func (u User) Run(arguments ...string) Result {
	u.t.Helper()
	return u.Command(arguments...).Run()
}

// MustRun runs a command that must succeed.
func (u User) MustRun(arguments ...string) Result {
	u.t.Helper()
	return u.Run(arguments...).RequireExitCode(0)
}

// LogInNewUser has an admin add a user at the first site, and returns that user.
func (u User) LogInNewUser(name string, flags ...string) User {
	u.t.Helper()
	token := u.MustRun(append([]string{"user", "add", name, "--site", "site-01"}, flags...)...).Stdout
	user := NewUser(u.t, filepath.Join(u.t.TempDir(), "config.json"))
	user.Command("login", "-").WithStdin(strings.NewReader(token)).Run().RequireExitCode(0)
	return user
}

package e2e

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

type auditLine struct {
	Msg, User, Action, Path string
	Bytes                   int64
}

func listAuditLines(c *harness.Cluster, user string) (lines []auditLine) {
	for _, manager := range c.Managers() {
		for text := range strings.Lines(c.ReadLog(manager)) {
			var line auditLine
			if json.Unmarshal([]byte(text), &line) == nil && line.Msg == "audit" && line.User == user {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

func logInDevice(t *testing.T, token, device string) harness.User {
	user := harness.NewUser(t, filepath.Join(t.TempDir(), "config.json"))
	user.Command("login", "--device", device, "-").WithStdin(strings.NewReader(token)).Run().RequireExitCode(0)
	return user
}

func TestAccountsNeedNoAdmin(t *testing.T) {
	t.Parallel()
	shared := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	source := filepath.Join(t.TempDir(), "data")
	harness.WriteRandomFile(t, source, 1000)

	t.Run("devices", func(t *testing.T) {
		laptop := logInDevice(t, shared.ForTest(t).MustRun("user", "add", "noor", "--site", "site-01").Stdout, "laptop")
		desktop := logInDevice(t, laptop.MustRun("user", "add-device", "--site", "site-02").Stdout, "desktop")
		account := harness.DecodeLastLine[client.Account](desktop.MustRun("whoami", "--json"))
		require.Equal(t, client.Account{Name: "noor", Role: "user", Site: "site-02", Device: "desktop", Groups: []string{}}, account)
		laptop.Run("user", "add", "noor", "--site", "site-01", "--admin").RequireExitCode(1)
		laptop.Run("user", "add", "accomplice", "--site", "site-01").RequireExitCode(1)

		config, err := client.LoadConfig(laptop.ConfigPath)
		require.NoError(t, err)
		stolen, err := client.New(config)
		require.NoError(t, err)
		token, err := stolen.CreateDeviceToken(t.Context(), "site-01", time.Hour)
		require.NoError(t, err)
		require.NoError(t, stolen.Close())
		thief := logInDevice(t, token, "thief")
		require.Contains(t, desktop.MustRun("user", "revoke", "noor", "--device", "laptop").Stdout, "had enrolled: thief")
		require.Contains(t, thief.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
		desktop.MustRun("ls", "/")
	})

	t.Run("groups", func(t *testing.T) {
		admin := shared.ForTest(t)
		owner, member := admin.LogInNewUser("ines"), admin.LogInNewUser("jonas")
		admin.MustRun("group", "add", "flash", "ines")
		admin.MustRun("group", "owner", "flash", "ines")
		admin.MustRun("group", "quota", "flash", "1500")
		owner.MustRun("group", "add", "flash", "jonas")
		owner.Run("group", "quota", "flash", "unlimited").RequireExitCode(1)
		member.Run("group", "remove", "flash", "ines").RequireExitCode(1)
		member.MustRun("put", source, "/flash/a")
		member.MustRun("chown", "-R", ":flash", "/flash")
		member.MustRun("put", source, "/own")
		require.Contains(t, member.Run("chown", ":flash", "/own").RequireExitCode(4).Stderr, "the group flash")
		expected := client.Group{Name: "flash", Members: []string{"ines", "jonas"}, Owner: "ines", UsedBytes: 1000, QuotaBytes: 1500}
		require.Equal(t, expected, harness.DecodeLastLine[client.Group](member.MustRun("group", "list", "--json")))
	})

	t.Run("audit log and traffic", func(t *testing.T) {
		mira := shared.ForTest(t).LogInNewUser("mira")
		mira.MustRun("put", source, "/a")
		mira.MustRun("get", "/a", t.TempDir())
		mira.MustRun("export", "/a", "-")
		mira.MustRun("stat", "/a")
		mira.MustRun("mv", "/a", "/b")
		mira.MustRun("rm", "/b")
		shared.Stop(shared.Managers()...)
		shared.Start(shared.Managers()...)
		shared.WaitUntilReady()

		require.Equal(t, []auditLine{
			{"audit", "mira", "save_files", "/a", 1000}, {"audit", "mira", "download", "/a", 1000}, {"audit", "mira", "export", "/a", 1000},
			{"audit", "mira", "inspect", "/a", 1000}, {"audit", "mira", "move", "/a", 1000}, {"audit", "mira", "remove", "/b", 1000},
		}, listAuditLines(shared, "mira"))
		users := harness.DecodeLines[client.Account](shared.ForTest(t).MustRun("user", "list", "--json"))
		account := users[slices.IndexFunc(users, func(user client.Account) bool { return user.Name == "mira" })]
		require.Equal(t, []int64{1000, 2000}, []int64{account.WeekSavedBytes, account.WeekReadBytes})
	})
}

package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/harness"
)

func TestPermissionsAreEnforcedAsShown(t *testing.T) {
	runTreeTests(t, map[string]func(*testing.T, treesFixture){
		"private entries":                   testPrivateEntries,
		"another user's changes":            testOthersCannotChangeARun,
		"an overwrite by a stream":          testStreamKeepsMode,
		"a restore from a private tree":     testRestoreKeepsAncestorPrivate,
		"a put to a shared directory":       testPutKeepsSharedDirectoryOpen,
		"the first user of a parent":        testFirstUserDoesNotControlSharedParent,
		"a move out of a private directory": testMoveKeepsEntryPrivate,
		"a repeated put after chmod":        testRepeatedPutOpensNothing,
		"a tree removed file by file":       testRestoreOfTreeRemovedInParts,
		"a tree that is partly purged":      testRestoreOfPartOfRemovalFails,
		"an interrupted restore":            testInterruptedRestoreResumesDespiteAnEarlierRemoval,
		"a chmod of the source":             testRepeatedPutFollowsChmodOfSource,
		"a stat during overwrites":          testStatOfFileBeingOverwritten,
		"sizes by directory":                testUsageByDepth,
		"a private tree onto a shared one":  testPrivateTreeOntoSharedDirectory,
		"a trim after a loss of access":     testTrimAfterLossOfAccess,
		"a symlink at a taken private path": testSymlinkAtTakenPrivatePath,
		"a restore beside private data":     testRestoreBesidePrivateData,
		"groups":                            testGroups,
		"chmod and chown":                   testChmodAndChown,
	})
}

func testPrivateEntries(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 3)
	require.NoError(t, os.Chmod(source+"/0/0", 0o600))
	require.NoError(t, os.Chmod(source+"/1", 0o700))
	notice := f.mira.MustRun("put", source, "/private").Stderr
	require.Contains(t, f.omar.MustRun("ls", "-l", "/private/0").Stdout, "-rw-------")
	for _, arguments := range [][]string{
		{"cat", "/private/0/0"}, {"cat", "/private/1/1"}, {"stat", "/private/0/0"}, {"stat", "/private/1/1"}, {"ls", "/private/1"},
		{"export", "/private/0/0", "-"}, {"export", "/private/1", "-"}, {"augment", "/private/0/0"},
	} {
		require.Contains(t, f.omar.Run(arguments...).RequireExitCode(1).Stderr, arguments[1][:len("/private/0")], arguments)
	}
	listing := f.omar.Run("ls", "-r", "/private").RequireExitCode(1)
	require.Equal(t, "0/\n0/0\n1/\n2/\n2/2\n", listing.Stdout)

	for _, flags := range [][]string{{}, {"--partial"}, {"--follow"}} {
		output := t.TempDir()
		refusal := f.omar.Run(append([]string{"get", "/private", output}, flags...)...).RequireExitCode(1).Stderr
		require.Contains(t, refusal, `"/private/0/0"`)
		require.Contains(t, refusal, `"/private/1"`)
		require.NoFileExists(t, output+"/0/0")
		require.FileExists(t, output+"/2/2")
	}
	f.omar.MustRun("get", "/private", t.TempDir(), "--exclude", "0", "--exclude", "1")
	requireDownloadedContents(t, f.admin, "/private", source)

	require.Contains(t, notice, "chmod")
	f.mira.MustRun("chmod", "-R", "a+rX", "/private")
	requireDownloadedContents(t, f.omar, "/private", source)
}

func testStreamKeepsMode(_ *testing.T, f treesFixture) {
	putText(f.mira, "/streamed", "draft").RequireExitCode(0)
	f.mira.MustRun("chmod", "600", "/streamed")
	putText(f.mira, "/streamed", "secret").RequireExitCode(0)
	f.omar.Run("cat", "/streamed").RequireExitCode(1)
}

func testRestoreKeepsAncestorPrivate(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 3), "/restored/run")
	f.mira.MustRun("chmod", "700", "/restored/run/0", "/restored/run/1")
	f.mira.MustRun("rm", "/restored/run/0/0")
	f.mira.MustRun("rm", "-r", "--purge", "/restored/run/0")
	f.mira.MustRun("rm", "-r", "/restored")
	for path, expectedExitCode := range map[string]int{"/restored/run/0/0": 1, "/restored/run/1/1": 1, "/restored/run/2/2": 0} {
		f.mira.MustRun("trash", "restore", path)
		f.omar.Run("cat", path).RequireExitCode(expectedExitCode)
	}
}

func testPutKeepsSharedDirectoryOpen(t *testing.T, f treesFixture) {
	putText(f.mira, "/common/mira", "text").RequireExitCode(0)
	putText(f.omar, "/common/omar", "text").RequireExitCode(0)
	f.mira.MustRun("put", writeSmallTree(t, 1), "/common")
	putText(f.omar, "/common/added", "text").RequireExitCode(0)
	f.mira.Run("rm", "/common/omar").RequireExitCode(1)
}

func testFirstUserDoesNotControlSharedParent(_ *testing.T, f treesFixture) {
	putText(f.mira, "/draft/2027/mira", "text").RequireExitCode(0)
	f.mira.MustRun("mv", "/draft", "/survey")
	putText(f.omar, "/survey/2027/omar", "text").RequireExitCode(0)
	for _, parent := range []string{"/survey", "/survey/2027"} {
		for _, arguments := range [][]string{
			{"chmod", "700", parent}, {"chmod", "777", parent}, {"chmod", "-R", "o=", parent},
			{"mv", parent, "/elsewhere"}, {"rm", "-r", parent},
		} {
			f.mira.Run(arguments...).RequireExitCode(1)
		}
	}
	f.mira.MustRun("chmod", "a+rX", "/survey") // it changes nothing
	f.omar.MustRun("cat", "/survey/2027/omar")
	f.admin.MustRun("mv", "/survey/2027", "/survey/2028")
	f.omar.MustRun("rm", "/survey/2028/omar")
	f.mira.MustRun("chmod", "700", "/survey")
}

func testOthersCannotChangeARun(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 1), "/owned/run", "--site", "site-02")
	f.mira.MustRun("augment", "/owned/run", "--replicas", "4")
	require.Contains(t, putText(f.omar, "/owned/run/0/added", "text").RequireExitCode(1).Stderr, "/owned/run/0")
	putText(f.omar, "/owned/run/0/0", "text").RequireExitCode(1)
	for _, arguments := range [][]string{
		{"trim", "/owned/run", "--replicas", "3"}, {"trim", "/owned/run", "--site", "site-02"},
		{"rm", "/owned/run/0/0"}, {"rm", "-r", "/owned"}, {"mv", "/owned/run", "/owned/other"}, {"chmod", "777", "/owned/run"},
	} {
		f.omar.Run(arguments...).RequireExitCode(1)
	}
	require.Contains(t, f.mira.MustRun("stat", "/owned/run/0/0").Stdout, "4 replicas (minimum 3), pinned to [site-02]")
	putText(f.omar, "/owned/beside", "an implicit parent is shared").RequireExitCode(0)
	f.mira.MustRun("rm", "-r", "/owned/run")
}

func testGroups(t *testing.T, f treesFixture) {
	f.mira.Run("group", "add", "flash", "mira").RequireExitCode(1)
	f.admin.Run("group", "add", "flash", "mira", "nobody").RequireExitCode(3)
	f.admin.Run("group", "add", "two words", "mira").RequireExitCode(2)
	require.Empty(t, f.mira.MustRun("group", "list", "--json").Stdout)
	f.admin.MustRun("group", "add", "flash", "mira", "omar")
	require.JSONEq(t, `{"name": "flash", "members": ["mira", "omar"], "used_bytes": 0, "quota_bytes": 0}`,
		f.mira.MustRun("group", "list", "--json").Stdout)

	f.admin.MustRun("user", "quota", "omar", "1GB")
	f.mira.MustRun("put", writeSmallTree(t, 1), "/project")
	f.mira.MustRun("chown", "-R", ":flash", "/project")
	f.mira.MustRun("chmod", "-R", "g+rwX,o=", "/project")
	before := harness.DecodeLastLine[client.Account](f.omar.MustRun("whoami", "--json"))
	putText(f.omar, "/project/notes", "shared").RequireExitCode(0)
	require.Regexp(t, `omar +flash .* notes`, f.mira.MustRun("ls", "-l", "/project").Stdout)
	expected := client.Account{Name: "omar", Role: "user", Site: "site-01", Device: before.Device, Groups: []string{"flash"}, UsedBytes: before.UsedBytes + 6, QuotaBytes: 1e9}
	expected.WeekSavedBytes = before.WeekSavedBytes + 6
	require.Equal(t, expected, getAccountWithoutReads(f.omar))

	logPath := t.TempDir() + "/log"
	require.NoError(t, os.WriteFile(logPath, []byte("first"), 0o640))
	f.mira.MustRun("put", logPath, "/grown")
	f.mira.MustRun("chown", ":flash", "/grown")
	require.NoError(t, os.WriteFile(logPath, []byte("first, second"), 0o640))
	f.mira.MustRun("put", logPath, "/grown")
	require.Equal(t, "first, second", f.omar.MustRun("cat", "/grown").Stdout)

	f.admin.Run("group", "remove", "flahs", "omar").RequireExitCode(3)
	f.admin.MustRun("group", "remove", "flash", "omar")
	f.omar.Run("cat", "/project/0/0").RequireExitCode(1)
}

func testChmodAndChown(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 2), "/access")
	f.mira.Run("chmod", "rwx", "/access").RequireExitCode(2)
	f.mira.Run("chown", "omar", "/access").RequireExitCode(1)
	f.admin.Run("chown", "nobody", "/access").RequireExitCode(3)
	f.admin.MustRun("chown", "omar", "/access/0/0")
	require.Contains(t, f.mira.Run("chmod", "-R", "go-r", "/access").RequireExitCode(1).Stderr, `"/access/0/0"`)
	f.mira.MustRun("chmod", "1777", "/access/0")
	require.Regexp(t, `^drwxrwxrwt .* 0/\n-rw-r--r-- .* omar .* 0/0\ndrwx--x--x .* 1/\n-rw------- .* 1/1\n$`, f.mira.MustRun("ls", "-lr", "/access").Stdout)

	output := t.TempDir()
	f.mira.MustRun("get", "/access", output)
	info, err := os.Stat(output + "/0")
	require.NoError(t, err)
	require.EqualValues(t, 0o755, info.Mode().Perm(), "a shared remote directory is not writable by every local user")
}

func testMoveKeepsEntryPrivate(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 3)
	f.mira.MustRun("put", source, "/staging/run")
	f.mira.MustRun("chmod", "700", "/staging")
	require.Empty(t, f.mira.MustRun("mv", "/staging/run", "/staging/final").Stderr)
	require.Contains(t, f.mira.MustRun("mv", "/staging/final", "/published").Stderr, "chmod")
	f.omar.Run("cat", "/published/0/0").RequireExitCode(1)
	f.mira.MustRun("chmod", "a+rX", "/published")
	requireDownloadedContents(t, f.omar, "/published", source)
}

func testRepeatedPutOpensNothing(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 2)
	f.mira.MustRun("put", source, "/repeated")
	f.mira.MustRun("chmod", "-R", "g+rwX,o=", "/repeated")
	harness.WriteRandomFile(t, source+"/1/1", 20)
	require.Contains(t, f.mira.MustRun("put", source, "/repeated").Stderr, "chmod")
	require.Regexp(t, `^(drwxrwx--- .*\n-rw-rw---- .*\n){2}$`, f.mira.MustRun("ls", "-lr", "/repeated").Stdout)
	f.omar.Run("ls", "/repeated").RequireExitCode(1)

	f.mira.MustRun("mv", "/repeated", "/repeated.old")
	require.Contains(t, f.mira.MustRun("put", source, "/repeated").Stderr, "chmod")
	f.omar.Run("ls", "/repeated").RequireExitCode(1)
}

func testRestoreOfTreeRemovedInParts(t *testing.T, f treesFixture) {
	putText(f.mira, "/parts/run/earlier", "of another run").RequireExitCode(0)
	f.mira.MustRun("rm", "/parts/run/earlier", "/parts/run")
	source := writeSmallTree(t, 3)
	require.NoError(t, errors.Join(os.Chmod(source+"/1", 0o700), os.Mkdir(source+"/empty", 0o750)))
	f.mira.MustRun("put", source, "/parts/run")
	listModes := func(root string) []string {
		return regexp.MustCompile(`(?m)^\S+|\S+$`).FindAllString(f.mira.MustRun("ls", "-lr", root).Stdout, -1)
	}
	expectedModes := listModes("/parts/run")
	for _, destination := range []string{"/parts/run", "/parts/elsewhere"} {
		f.mira.MustRun("rm", "/parts/run/0/0", "/parts/run/1/1", "/parts/run/2/2", "/parts/run/0", "/parts/run/empty")
		f.mira.MustRun("rm", "-r", "--purge", "/parts/run") // as a gateway does with the directories that it has emptied
		f.omar.Run("trash", "restore", "/parts/run").RequireExitCode(3)
		require.Contains(t, f.mira.MustRun("trash", "restore", "/parts/run", destination).Stderr, "2 more items")
		requireDownloadedContents(t, f.mira, destination, source)
		require.Equal(t, expectedModes, listModes(destination))
	}

	f.mira.MustRun("rm", "/parts/elsewhere/0/0", "/parts/elsewhere/2/2")
	putText(f.mira, "/parts/elsewhere/0/0", "newer").RequireExitCode(0)
	require.Contains(t, f.mira.Run("trash", "restore", "/parts/elsewhere").RequireExitCode(1).Stderr, "only 1 of the 2")
	require.Equal(t, "newer", f.mira.MustRun("cat", "/parts/elsewhere/0/0").Stdout)
	f.mira.MustRun("cat", "/parts/elsewhere/2/2")
}

func testRestoreOfPartOfRemovalFails(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 2), "/gaps/purged")
	f.mira.MustRun("rm", "/gaps/purged/0/0", "/gaps/purged/1/1")
	f.mira.MustRun("trash", "empty", "/gaps/purged/0")
	require.Contains(t, f.mira.Run("trash", "restore", "/gaps/purged").RequireExitCode(1).Stderr, "only a part")
	f.mira.MustRun("cat", "/gaps/purged/1/1")

	putText(f.mira, "/gaps/shared/mira", "text").RequireExitCode(0)
	putText(f.omar, "/gaps/shared/omar", "text").RequireExitCode(0)
	f.admin.MustRun("rm", "/gaps/shared/mira", "/gaps/shared/omar")
	require.Contains(t, f.mira.Run("trash", "restore", "/gaps/shared").RequireExitCode(1).Stderr, "only a part")
	f.omar.MustRun("trash", "restore", "/gaps/shared")
	f.admin.MustRun("rm", "-r", "/gaps/shared")
	require.Contains(t, f.mira.Run("trash", "empty", "/gaps").RequireExitCode(1).Stderr, "kept 1 tree")

	for _, output := range []string{"/gaps/runs/first", "/gaps/runs/second"} {
		f.mira.MustRun("put", writeSmallTree(t, 1), output)
		f.mira.MustRun("rm", "-r", output)
	}
	f.mira.MustRun("trash", "restore", "/gaps/runs")
	require.Equal(t, "second/\n", f.mira.MustRun("ls", "/gaps/runs").Stdout, "the two never existed together")
}

func testInterruptedRestoreResumesDespiteAnEarlierRemoval(t *testing.T, f treesFixture) {
	user, source := logInNewUser(t, f.admin, "rosa"), writeSmallTree(t, 3)
	putText(user, "/resumed/earlier", "of another run").RequireExitCode(0)
	user.MustRun("rm", "-r", "/resumed")
	user.MustRun("put", source, "/resumed")
	user.MustRun("rm", "/resumed/0/0", "/resumed/1/1", "/resumed/2/2")
	f.admin.MustRun("user", "quota", "rosa", "15") // one of the files
	user.Run("trash", "restore", "/resumed").RequireExitCode(4)
	require.Equal(t, 1, countRemoteFiles(user, "/resumed"))
	f.admin.MustRun("user", "quota", "rosa", "unlimited")
	user.MustRun("trash", "restore", "/resumed")
	requireDownloadedContents(t, user, "/resumed", source)

	user.MustRun("rm", "/resumed/0/0") // with no interrupted restore, the earlier tree is the one to select
	user.MustRun("trash", "restore", "/resumed", "/resumed-earlier")
	require.Equal(t, "earlier\n", user.MustRun("ls", "/resumed-earlier").Stdout)
}

func testRepeatedPutFollowsChmodOfSource(t *testing.T, f treesFixture) {
	source, other := writeSmallTree(t, 2), writeSmallTree(t, 1)
	require.NoError(t, errors.Join(os.Chmod(source, 0o700), os.Chmod(source+"/0/0", 0o600), os.Chmod(source+"/1/1", 0o600)))
	for _, root := range []string{"/sources/same", "/sources/other", "/sources/removed"} {
		f.mira.MustRun("put", source, root)
	}
	f.mira.MustRun("put", other, "/sources/other")
	f.omar.Run("ls", "/sources/other").RequireExitCode(1)

	f.mira.MustRun("chmod", "600", "/sources/same/1/1")
	require.NoError(t, errors.Join(os.Chmod(source, 0o755), os.Chmod(source+"/0/0", 0o644), os.Chmod(source+"/1/1", 0o644)))
	require.Contains(t, f.mira.MustRun("put", source, "/sources/same").Stderr, "1 of the entries")
	f.omar.MustRun("cat", "/sources/same/0/0")
	f.omar.Run("cat", "/sources/same/1/1").RequireExitCode(1)
	f.mira.MustRun("rm", "-r", "/sources/removed")
	f.mira.MustRun("put", source, "/sources/removed")
	requireDownloadedContents(t, f.omar, "/sources/removed", source)
}

func testStatOfFileBeingOverwritten(_ *testing.T, f treesFixture) {
	putText(f.mira, "/rewritten", "first").RequireExitCode(0)
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		defer isDone.Store(true)
		for index := range 25 {
			putText(f.mira, "/rewritten", fmt.Sprint(index)).RequireExitCode(0)
		}
	})
	for !isDone.Load() {
		f.omar.MustRun("stat", "/rewritten")
	}
}

func testLostDevice(t *testing.T, f treesFixture) {
	logIn := func(token string, expectedExitCode int) harness.User {
		user := harness.NewUser(t, t.TempDir()+"/config.json")
		user.Run("login", "--device", "laptop", token).RequireExitCode(expectedExitCode)
		return user
	}
	invite := func(admin harness.User, arguments ...string) string {
		return admin.MustRun(append([]string{"user", "add", "--site", "site-01"}, arguments...)...).Stdout
	}
	lost := logIn(invite(f.admin, "noor"), 0)
	f.admin.MustRun("group", "add", "athena", "noor")
	f.admin.MustRun("user", "quota", "noor", "1GB")
	putText(lost, "/noor", "private").RequireExitCode(0)
	lost.MustRun("chmod", "600", "/noor")
	lost.MustRun("login") // a renewed certificate belongs to the same device
	expected := getAccountWithoutReads(lost)

	f.omar.Run("user", "revoke", "noor", "--device", "laptop").RequireExitCode(1)
	lost.Run("user", "revoke", "noor", "--device", "laptop").RequireExitCode(1)
	f.admin.Run("user", "revoke", "noor", "--device", "").RequireExitCode(3)
	replacement := logIn(invite(f.admin, "noor"), 0)
	replacement.MustRun("user", "revoke", "noor", "--device", "laptop")
	require.Contains(t, lost.Run("cat", "/noor").RequireExitCode(1).Stderr, "revoked")
	lost.Run("login").RequireExitCode(1)
	require.Equal(t, "private", replacement.MustRun("cat", "/noor").Stdout)
	expected.Device = "laptop-2"
	require.Equal(t, expected, getAccountWithoutReads(replacement))
	require.Regexp(t, `laptop .* revoked\nlaptop-2 .* active\n$`, f.admin.MustRun("user", "devices", "noor").Stdout)
	require.Contains(t, f.admin.MustRun("user", "devices").Stdout, "initial")

	token := invite(logIn(invite(f.admin, "deputy", "--admin"), 0), "guest")
	f.admin.MustRun("user", "revoke", "deputy", "--device", "laptop")
	logIn(token, 1)
}

func testUsageByDepth(t *testing.T, f treesFixture) {
	for _, remotePath := range []string{"/sizes/open", "/sizes/private"} {
		f.mira.MustRun("put", writeSmallTree(t, 2), remotePath)
	}
	f.mira.MustRun("chmod", "711", "/sizes/private")
	type row struct {
		Path  string
		Bytes int64
	}
	listSizes := func(depth string) []row {
		return harness.DecodeLines[row](f.omar.MustRun("du", "--json", "-d", depth, "/sizes"))
	}
	require.Equal(t, []row{{"/sizes", 20}, {"/sizes/open", 20}, {"/sizes/private", 0}}, listSizes("1"))
	require.Equal(t, []row{{"/sizes", 20}, {"/sizes/open", 20}, {"/sizes/open/0", 10}, {"/sizes/open/1", 10}, {"/sizes/private", 0}}, listSizes("9"))
	require.EqualValues(t, 40, harness.DecodeLastLine[client.Usage](f.mira.MustRun("du", "--json", "/sizes")).Bytes)
	require.Contains(t, f.omar.MustRun("du", "-d", "2", "/sizes").Stderr, `may not list "/sizes/private"`)
	require.Contains(t, f.omar.MustRun("du", "/sizes").Stderr, "the totals omit")
	f.omar.Run("du", "-d", "-1").RequireExitCode(2)
}

func testPrivateTreeOntoSharedDirectory(t *testing.T, f treesFixture) {
	putText(f.omar, "/implicit/omar", "text").RequireExitCode(0)
	source := writeSmallTree(t, 1)
	harness.WriteRandomFile(t, source+"/top", 10)
	require.NoError(t, os.Chmod(source, 0o700))
	require.Contains(t, f.mira.MustRun("put", source, "/implicit").Stderr, "chmod")
	for remotePath, expectedExitCode := range map[string]int{"/implicit/top": 1, "/implicit/0/0": 1, "/implicit/omar": 0} {
		f.omar.Run("cat", remotePath).RequireExitCode(expectedExitCode)
	}
}

// getAccountWithoutReads omits the one field that lags behind the commands, because reads are added in batches.
func getAccountWithoutReads(user harness.User) client.Account {
	account := harness.DecodeLastLine[client.Account](user.MustRun("whoami", "--json"))
	account.WeekReadBytes = 0
	return account
}

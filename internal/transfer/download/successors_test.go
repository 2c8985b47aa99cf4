package download

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func (f *scriptFixture) finishRun() {
	finish := &pb.Command_FinishRun{FinishRun: &pb.FinishRunRequest{Token: f.run.GetToken()}}
	f.MustPropose(catalogtest.WithUser(f.t.Context(), "alice"), &pb.Command{Operation: finish})
	closing := &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: f.run.GetToken()}}
	f.MustPropose(catalogtest.WithUser(f.t.Context(), "alice"), &pb.Command{Operation: closing})
}

func TestSubscriberDeliversADirectoryAtThePathOfARemovedFile(t *testing.T) {
	runWithScriptFixture(t, "", func(_ *testing.T, f *scriptFixture) {
		f.subscribeDuring("put /run/current; rm /run/current; put /run/current/sub/a", changefeed.Position{})
		f.requireEntries("current.~N~ current/sub/a")
	})
}

func TestSubscriberDeliversAKeptVersionThatIsRenamed(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		// As after a replacement, the kept version has a record, and no copy.
		position := f.subscribeDuring("publish /run/plt/a=1; mv /run/plt /run/.plt.~7~", changefeed.Position{})
		require.NoError(t, os.RemoveAll(f.localRoot+"/.plt.~7~"))
		f.subscribeDuring("mv /run/.plt.~7~ /run/first", position)
		f.requireEntries("first/a=1")
	})
}

func TestSubscriberRepeatsNoDeletedOutputOfADirectoryThatReturns(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		position := f.subscribeDuring("put /run/42/plt1/a /run/42/plt2/a", changefeed.Position{}, "plt*")
		require.NoError(t, os.RemoveAll(f.localRoot+"/42/plt1"))
		f.subscribeDuring("mv /run/42 /outside; mv /outside /run/42", position, "plt*")
		f.requireEntries("42/plt2/a")
	})
}

func TestSubscriberFollowsARetargetedSymlink(t *testing.T) {
	runWithScriptFixture(t, "", func(_ *testing.T, f *scriptFixture) {
		f.runScript("put /42/plt1 /43/plt2; link /run 42")
		position := f.subscribeDuring("wait", changefeed.Position{})
		f.runScript("link /run 43")
		f.subscribeDuring("wait; put /43/plt3", position)
		f.requireEntries(".~replaced-N~/plt1 plt2 plt3")
	})
}

func TestReaderFollowsARenameUnlessItsOwnAccessHasChangedSince(t *testing.T) {
	for member, expected := range map[string]string{"": "final/a", "carol": "final/a", "bob": "draft/a final/a"} {
		runWithScriptFixture(t, member, func(t *testing.T, f *scriptFixture) {
			reader := fileservicetest.NewClient(f.Catalog, "bob")
			f.runScript("put /run/draft/a; stage /run/plt/a=1")
			catchUp := func(position changefeed.Position) changefeed.Position {
				writer := f.files
				defer func() { f.files = writer }()
				f.files = reader
				return f.subscribeDuring("wait", position, "draft", "final")
			}
			position := catchUp(changefeed.Position{})
			if f.runScript("mv /run/draft /run/final"); member == "" {
				f.finishRun()
			} else {
				f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: member, Role: "user", Site: "site-01"}}})
				change := &pb.ChangeUserGroupRequest{Group: "team", Users: []string{member}}
				f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: change}})
			}
			catchUp(position)
			f.requireEntries(expected)
		})
	}
}

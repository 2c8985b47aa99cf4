package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRuleShowsNothingOfWhatItsOwnerCannotReach(t *testing.T) {
	t.Parallel()
	alice := startSession(t)
	bob := alice.switchUser("bob")
	bob.addRule(newRuleRequest("/project/runs", "site-04"))
	bob.finishRuleScans()
	alice.mustSaveFile(newDirectoryUpdate("/project", 0o700))
	listRules := func() []*pb.RuleInfo {
		rules, err := bob.GetView().ListRules(&pb.Caller{Name: "bob"})
		require.NoError(t, err)
		return rules
	}
	before := listRules()[0]
	require.Equal(t, pb.RuleGap_REASON_PERMISSION, before.GetGaps()[0].GetReason())
	alice.saveWithSpace("/project/runs/data")
	require.EqualExportedValues(t, before, listRules()[0])
}

func TestSizeOfAnUploadNeedsTheRightToListItsTree(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	p.saveWithSpace("/run/data")
	isSizeShown := func(user string) bool {
		view := p.GetView()
		access := view.NewAccess(&pb.Caller{Name: user})
		uploads, err := view.ListUploads(access, "/run")
		require.NoError(t, err)
		require.NoError(t, view.RedactUploadSizes(access, uploads))
		return uploads[0].GetRegisteredBytes() > 0
	}
	require.True(t, isSizeShown("bob"))
	p.mustSaveFile(newDirectoryUpdate("/run/private", 0o700))
	p.saveWithSpace("/run/private/data")
	require.Equal(t, []bool{true, false}, []bool{isSizeShown("alice"), isSizeShown("bob")})
}

func TestUploadAboveATreeCountsOnlyIfItsOwnerMayWriteThatTree(t *testing.T) {
	t.Parallel()
	alice := startSession(t)
	alice.mustSaveFile(newDirectoryUpdate("/runs/42", 0o755))
	alice.mustSaveFile(newDirectoryUpdate("/runs/shared", 0o777))
	alice.saveWithSpace("/runs/notes")
	token := alice.switchUser("bob").startPublisher("/runs", "disk", &pb.RunRequest{AttemptId: []byte("job"), IsWatch: true}).token
	view := alice.GetView()
	upload, _, err := view.GetUpload(catalog.UploadID(token.GetId()))
	require.NoError(t, err)
	for path, expected := range map[string]bool{"/": true, "/runs/new": true, "/runs/shared": true, "/runs/42": false, "/runs/notes": false} {
		mayWrite, err := view.MayOwnerWriteRoot(upload, path)
		require.NoError(t, err)
		require.Equal(t, expected, mayWrite, path)
	}
}

package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRenamedFileInheritsThePolicyOfTheReplacedOne(t *testing.T) {
	for name, replace := range map[string]func(session){
		"move": func(s session) { require.NoError(s.t, s.moveTree("/next/data", "/restart/data")) },
		"rename of a directory": func(s session) {
			require.Empty(s.t, s.saveFile(&pb.FileUpdate{Path: []byte("/restart"), RenamedFrom: []byte("/next")}).GetErrorMessage())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.token = s.MustOpenUpload(s.ctx, &pb.Policy{PinnedSites: []string{"site-02"}})
			s.saveFileWithMode("/restart/data", 0o644)
			s.token = s.MustOpenUpload(s.ctx, &pb.Policy{MinReplicas: 2})
			saved := s.saveFileWithMode("/next/data", 0o644)
			replace(s)
			content, err := s.GetView().RequireContent(exnode.ContentID(saved.GetContentId()))
			require.NoError(t, err)
			require.Equal(t, 3, content.Policy.MinReplicas)
			require.Equal(t, []exnode.Site{"site-02"}, content.Policy.PinnedSites)
			s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
			checkInvariants(t, s.GetView())
		})
	}
}

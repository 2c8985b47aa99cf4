package identity_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

// The authority's only ticket for the depot's site that has not expired is the valid one, so any accepted text must have its expiry.
func FuzzRelayTicket(f *testing.F) {
	authority := identitytest.NewAuthority(f)
	depot := identitytest.Issue(f, authority, identity.RoleDepot, "depot", "here")
	valid, validErr := authority.IssueRelayTicket("here", 1000*time.Hour)
	expired, expiredErr := authority.IssueRelayTicket("here", -time.Hour)
	foreign, foreignErr := authority.IssueRelayTicket("there", 2000*time.Hour)
	require.NoError(f, errors.Join(validErr, expiredErr, foreignErr))
	require.True(f, depot.AcceptsRelayTicket(valid))
	for _, seed := range []string{valid, expired, foreign, "1" + valid, valid[:len(valid)/2], "", ".", "99999999999999999999.AA"} {
		f.Add(seed)
	}
	expectedExpiry, _, _ := strings.Cut(valid, ".")
	f.Fuzz(func(t *testing.T, ticket string) {
		if depot.AcceptsRelayTicket(ticket) {
			expiry, _, _ := strings.Cut(ticket, ".")
			require.Equal(t, expectedExpiry, strings.TrimLeft(expiry, "+0"))
		}
	})
}

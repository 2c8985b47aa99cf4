package transport_test

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestServerAdmitsOnlyRequiredRole(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	issue := func(role identity.Role, name string) *identity.Credentials {
		return identitytest.Issue(t, authority, role, name, "site-01")
	}
	revocations := new(identity.Revocations)
	revocations.Add("revoked")
	echoPeer := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, transport.GetPeer(request.Context()).String())
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.Server{
		Credentials: issue(identity.RoleDepot, "depot"), Revocations: revocations,
		Handler: transport.RequireRole(echoPeer, identity.RoleAdmin),
	}
	go func() { _ = server.Serve(t.Context(), listener) }()

	fetch := func(credentials *identity.Credentials, serverRole identity.Role) (string, error) {
		response, err := transport.Dialer{Credentials: credentials}.NewClient(serverRole).Get("https://" + listener.Addr().String())
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return response.Status + " " + string(body), err
	}
	for expected, credentials := range map[string]*identity.Credentials{
		"^200 OK admin operator at site-01$": issue(identity.RoleAdmin, "operator"),
		"^403 .*required role":               issue(identity.RoleUser, "member"),
		"^401 .*is revoked":                  issue(identity.RoleAdmin, "revoked"),
		"^401 .*certificate is required":     identity.NewAnonymousCredentials(authority.Certificate),
	} {
		reply, err := fetch(credentials, identity.RoleDepot)
		require.NoError(t, err)
		require.Regexp(t, expected, reply)
	}

	_, err = fetch(issue(identity.RoleAdmin, "operator"), identity.RoleManager)
	require.ErrorContains(t, err, "not manager.depotfs.invalid", "a depot must not pass for a manager")

	foreign := identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleAdmin, "operator", "site-01")
	foreign.Authority = authority.Certificate
	_, err = fetch(foreign, identity.RoleDepot)
	require.Error(t, err, "a certificate from another cluster must be refused")
}

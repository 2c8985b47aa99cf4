package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

type peerKey struct{}

// WithPeer returns a context in which peer is the authenticated caller.
func WithPeer(ctx context.Context, peer identity.Identity) context.Context {
	return context.WithValue(ctx, peerKey{}, peer)
}

// GetPeer returns the authenticated caller of a request, or the zero Identity if it is anonymous.
func GetPeer(ctx context.Context) identity.Identity {
	peer, _ := ctx.Value(peerKey{}).(identity.Identity)
	return peer
}

// CheckRole returns a Connect error unless the caller has one of the roles.
func CheckRole(ctx context.Context, roles ...identity.Role) error {
	switch peer := GetPeer(ctx); {
	case peer.Role == "":
		return connect.NewError(connect.CodeUnauthenticated, errors.New("a cluster certificate is required"))
	case !slices.Contains(roles, peer.Role):
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s does not have a required role %v", peer, roles))
	default:
		return nil
	}
}

// RequireRole refuses a request, before its body is read, unless the caller has one of the roles.
func RequireRole(handler http.Handler, roles ...identity.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := CheckRole(request.Context(), roles...); err != nil {
			WriteError(writer, request, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// RefuseIf answers "unavailable" in place of handler if check fails, so that the client tries another node at once.
func RefuseIf(handler http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			WriteError(writer, request, connect.NewError(connect.CodeUnavailable, err))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// WriteError answers a request with a Connect error: an HTTP status and a JSON body.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(writer, request, err) // a failed write means that the caller is gone
}

func authenticateRequests(handler http.Handler, revocations *identity.Revocations) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if chains := request.TLS.VerifiedChains; len(chains) > 0 {
			peer, err := identity.FromCertificate(chains[0][0])
			if err == nil && revocations.Contains(peer.Name) {
				err = fmt.Errorf("the certificate of %s is revoked", peer)
			} else if err == nil && revocations.Contains(peer.QualifyDevice()) {
				err = fmt.Errorf(`device %q of %s is revoked; get a token from "depotfs user add-device" on another device, or from an admin`,
					peer.GetDeviceName(), peer.Name)
			}
			if err != nil {
				WriteError(writer, request, connect.NewError(connect.CodeUnauthenticated, err))
				return
			}
			request = request.WithContext(WithPeer(request.Context(), peer))
		}
		handler.ServeHTTP(writer, request)
	})
}

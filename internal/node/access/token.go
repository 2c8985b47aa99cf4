// Package access is the holder's side of cluster membership: creating a join
// token, exchanging one for a certificate, and renewing that certificate.
package access

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
)

const (
	// tokenPrefix names the format and its version.
	tokenPrefix = "depotfs1."
	secretSize  = 16
)

var errMalformedToken = errors.New(`malformed token: expected the whole text, starting with "` + tokenPrefix + `"`)

// Token lets its holder join a cluster. It pins the cluster's authority, so
// the secret is only ever sent to a real manager.
type Token struct {
	secret    []byte
	authority *x509.Certificate
	managers  []*pb.ManagerEndpoint
	relays    *pb.EnrollmentRelays

	// IsNewSite, which is not encoded, means that the token is the first at its site.
	IsNewSite bool
}

// CreateToken registers a new token that expires after validity.
func (c *Connection) CreateToken(ctx context.Context, grant *pb.Grant, validity time.Duration) (Token, error) {
	secret := make([]byte, secretSize)
	rand.Read(secret)
	response, err := c.Service.CreateToken(ctx, &pb.CreateTokenRequest{SecretHash: identity.HashSecret(secret), Grant: grant, ValidityNanos: int64(validity)})
	if err != nil {
		return Token{}, err
	}
	return Token{secret: secret, authority: c.Dialer.Credentials.Authority, managers: response.GetManagers(), relays: response.GetRelays(), IsNewSite: response.GetIsNewSite()}, nil
}

// Encode returns the token as one line of text, which contains its secret.
func (t Token) Encode() (string, error) {
	encoded, err := proto.Marshal(&pb.JoinToken{Secret: t.secret, Authority: t.authority.Raw, Managers: t.managers, Relays: t.relays})
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded), err
}

// ParseToken decodes the output of [Token.Encode]. It ignores white space, which mail programs insert.
func ParseToken(text string) (Token, error) {
	payload, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(payload)
	var message pb.JoinToken
	if !hasPrefix || err != nil || proto.Unmarshal(encoded, &message) != nil {
		return Token{}, errMalformedToken
	}
	authority, err := x509.ParseCertificate(message.GetAuthority())
	if err != nil || len(message.GetSecret()) != secretSize || len(message.GetManagers()) == 0 {
		return Token{}, errMalformedToken
	}
	return Token{secret: message.GetSecret(), authority: authority, managers: message.GetManagers(), relays: message.GetRelays()}, nil
}

func (t Token) newRouter() *transport.Router {
	return transport.NewRouter(transport.Routes{
		ListRelays: t.relays.GetAddresses, RelayTicket: t.relays.GetTicket(),
		RemoteManagers: relaylist.ListRemoteManagers(decodeManagers(t.managers), exnode.Site(t.relays.GetSite())),
	})
}

func decodeManagers(endpoints []*pb.ManagerEndpoint) []managerclient.Manager {
	managers := make([]managerclient.Manager, len(endpoints))
	for index, endpoint := range endpoints {
		managers[index] = managerclient.Manager{Address: endpoint.GetAddress(), Site: exnode.Site(endpoint.GetSite())}
	}
	return managers
}

// Package jointoken creates and parses the text with which a user or node joins a cluster.
package jointoken

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

const (
	// prefix names the format and its version.
	prefix     = "depotfs1."
	secretSize = 16
)

var errMalformed = errors.New(`malformed token: expected the whole text, starting with "` + prefix + `"`)

// Token lets its bearer join a cluster. It pins the cluster's authority, so
// the secret is only ever sent to a real manager.
type Token struct {
	Secret    []byte
	Authority *x509.Certificate
	Managers  []*pb.ManagerEndpoint
	Relays    *pb.EnrollmentRelays

	// IsNewSite, which is not encoded, means that the token is the first at its site.
	IsNewSite bool
}

// Create registers a new token that expires after validity.
func Create(
	ctx context.Context, service pbconnect.AccessServiceClient, authority *x509.Certificate, grant *pb.Grant, validity time.Duration,
) (Token, error) {
	secret := make([]byte, secretSize)
	rand.Read(secret)
	request := &pb.CreateTokenRequest{SecretHash: identity.HashSecret(secret), Grant: grant, ValidityNanos: int64(validity)}
	response, err := service.CreateToken(ctx, request)
	if err != nil {
		return Token{}, err
	}
	return Token{secret, authority, response.GetManagers(), response.GetRelays(), response.GetIsNewSite()}, nil
}

// Encode returns the token as one line of text, which contains its secret.
func (t Token) Encode() (string, error) {
	encoded, err := proto.Marshal(&pb.JoinToken{Secret: t.Secret, Authority: t.Authority.Raw, Managers: t.Managers, Relays: t.Relays})
	return prefix + base64.RawURLEncoding.EncodeToString(encoded), err
}

// Parse decodes the output of [Token.Encode]. It ignores white space, which mail programs insert.
func Parse(text string) (Token, error) {
	payload, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), prefix)
	encoded, err := base64.RawURLEncoding.DecodeString(payload)
	var message pb.JoinToken
	if !hasPrefix || err != nil || proto.Unmarshal(encoded, &message) != nil {
		return Token{}, errMalformed
	}
	authority, err := x509.ParseCertificate(message.GetAuthority())
	if err != nil || len(message.GetSecret()) != secretSize || len(message.GetManagers()) == 0 {
		return Token{}, errMalformed
	}
	return Token{Secret: message.GetSecret(), Authority: authority, Managers: message.GetManagers(), Relays: message.GetRelays()}, nil
}

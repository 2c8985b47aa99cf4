package catalog

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// tokenPurgeInterval is how often the records of expired tokens are deleted.
	tokenPurgeInterval = Time(time.Hour)
	// maxOwnTokens is the number of tokens for a user's own devices that the catalog keeps. A new one replaces the oldest.
	maxOwnTokens        = 8
	maxOwnTokenValidity = 7 * 24 * time.Hour
)

func encodeTokenKey(secretHash []byte) key { return newKey(tableToken).withBytes(secretHash) }

// RequireToken returns an unexpired token, which may have no uses left. Catalog time stops
// during an outage, so the expiry is also compared with wallTimeSeconds, the proposer's time since 1970.
func (r *reader) RequireToken(secretHash []byte, wallTimeSeconds int64) (*pb.TokenRecord, error) {
	token, found, err := rowstore.Get(&r.rows, encodeTokenKey(secretHash), rowstore.DecodeMessage[pb.TokenRecord])
	if err == nil && (!found || r.isTokenExpired(token) || token.GetExpiryTimeSeconds() != 0 && wallTimeSeconds > token.GetExpiryTimeSeconds()) {
		err = reject(connect.CodeUnauthenticated, "the token has expired or was never issued")
	} else if err == nil && token.GetEpoch() != r.getEpoch() && !r.predatesFormat(4) {
		err = reject(connect.CodeUnauthenticated, "the token was created before the catalog was restored or recovered; ask an admin for a new one")
	}
	return token, err
}

func (r *reader) isTokenExpired(token *pb.TokenRecord) bool {
	return r.time >= Time(token.GetExpiryNanos())
}

func validateTokenRequest(request *pb.CreateTokenRequest) error {
	switch grant := request.GetGrant(); {
	case len(request.GetSecretHash()) != sha256.Size:
		return reject(connect.CodeInvalidArgument, "secret_hash has %d bytes, expected %d", len(request.GetSecretHash()), sha256.Size)
	case request.GetValidityNanos() <= 0 || grant.GetUseCount() == 0:
		return reject(connect.CodeInvalidArgument, "a token's validity and use count must be positive")
	case grant.GetName() == "" && !identity.Role(grant.GetRole()).IsNode():
		return reject(connect.CodeInvalidArgument, "a token for role %q needs a name", grant.GetRole())
	default:
		return getGrantedIdentity(cmp.Or(grant.GetName(), "unnamed"), grant).Validate()
	}
}

func (t *transaction) createToken(request *pb.CreateTokenRequest) error {
	if err := validateTokenRequest(request); err != nil {
		return err
	}
	grant := request.GetGrant()
	if grant.GetName() != "" {
		principal, err := t.claimName(grant.GetName(), grant)
		if err != nil {
			return err
		}
		if t.isOwnToken(grant, t.caller.GetName()) {
			if err := t.admitOwnToken(principal, request); err != nil {
				return err
			}
		} else {
			principal.Site = grant.GetSite()
		}
		// A user exists from the invitation on, so that a quota or a revocation can precede the login.
		if !identity.Role(grant.GetRole()).IsNode() {
			t.writePrincipal(principal)
		}
	}
	expiry := t.time.Add(time.Duration(request.GetValidityNanos()))
	token := &pb.TokenRecord{Grant: grant, ExpiryNanos: int64(expiry), Creator: t.caller.GetName(), CreatorDevice: t.caller.GetDevice()}
	if !t.predatesFormat(4) {
		token.Epoch, token.ExpiryTimeSeconds = t.getEpoch(), request.GetExpiryTimeSeconds()
	}
	t.setMessage(encodeTokenKey(request.GetSecretHash()), token)
	return nil
}

// isOwnToken reports whether a token adds a device for the user who created it.
func (t *transaction) isOwnToken(grant *pb.Grant, creator string) bool {
	return grant.GetName() == creator && creator != "" && !t.predatesFormat(5)
}

// admitOwnToken bounds the rows that a user who is no admin can add. It lists the token in user, which the caller must write.
func (t *transaction) admitOwnToken(user *pb.Principal, request *pb.CreateTokenRequest) error {
	_, exists, err := rowstore.Get(&t.rows, encodeTokenKey(request.GetSecretHash()), rowstore.DecodeKeySuffix)
	switch validity := time.Duration(request.GetValidityNanos()); {
	case err != nil || t.caller.GetAdmin():
		return err
	case exists:
		return reject(connect.CodeAlreadyExists, "a token with this secret exists")
	case validity > maxOwnTokenValidity || request.GetGrant().GetUseCount() > 1:
		return reject(connect.CodeInvalidArgument, "the token has validity %v and use count %d; the limits for your own devices are %v and 1",
			units.Duration(validity), request.GetGrant().GetUseCount(), units.Duration(maxOwnTokenValidity))
	}
	if user.OwnTokenHashes = append(user.OwnTokenHashes, request.GetSecretHash()); len(user.OwnTokenHashes) > maxOwnTokens {
		t.deleteRow(encodeTokenKey(user.OwnTokenHashes[0]))
		user.OwnTokenHashes = user.OwnTokenHashes[1:]
	}
	return checkDeviceLimit(user)
}

func (t *transaction) enrollPrincipal(command *pb.EnrollCommand) (*pb.Principal, error) {
	token, err := t.RequireToken(command.GetSecretHash(), command.GetLoginTimeSeconds())
	if err != nil {
		return nil, err
	}
	grant := token.GetGrant()
	switch creator, _, err := t.GetPrincipal(token.GetCreator()); {
	case err != nil:
		return nil, err
	case creator.GetRevoked():
		return nil, reject(connect.CodeUnauthenticated, "the token was created by %s, who is revoked", creator.GetName())
	case findDevice(creator, token.GetCreatorDevice()).GetRevoked():
		return nil, reject(connect.CodeUnauthenticated, "the token was created on a device of %s that is revoked", creator.GetName())
	case grant.GetUseCount() == 0:
		return nil, reject(connect.CodeUnauthenticated, "the token has already been used")
	case !slices.Contains(command.GetExpectedRoles(), grant.GetRole()):
		return nil, reject(connect.CodePermissionDenied, "the token is for role %s, expected %s", grant.GetRole(), strings.Join(command.GetExpectedRoles(), " or "))
	}
	principal, err := t.claimName(cmp.Or(grant.GetName(), command.GetName()), grant)
	if err != nil {
		return nil, err
	}
	device := &pb.Device{Site: grant.GetSite()}
	if t.isOwnToken(grant, token.GetCreator()) {
		if err := checkDeviceLimit(principal); err != nil {
			return nil, err
		}
		device.EnrolledBy = cmp.Or(token.GetCreatorDevice(), identity.InitialDevice)
	} else {
		principal.Site = grant.GetSite()
	}
	if !identity.Role(grant.GetRole()).IsNode() && !t.predatesFormat(3) {
		t.addDevice(principal, device, command)
	}
	grant.UseCount--
	principal.Enrolled = true
	t.setMessage(encodeTokenKey(command.GetSecretHash()), token)
	t.writePrincipal(principal)
	return principal, nil
}

// expireTokens deletes expired tokens if the time has advanced from previous into a new purge interval.
func (t *transaction) expireTokens(previous Time) error {
	if t.time/tokenPurgeInterval == previous/tokenPurgeInterval {
		return nil
	}
	decodeKeyIfExpired := func(secretHash, value []byte) (key, error) {
		if token, err := rowstore.DecodeMessage[pb.TokenRecord](secretHash, value); err != nil || !t.isTokenExpired(token) {
			return nil, err
		}
		return encodeTokenKey(secretHash), nil
	}
	for expired, err := range rowstore.ScanRange(&t.rows, rowstore.WithPrefix(newKey(tableToken)), decodeKeyIfExpired) {
		if err != nil {
			return err
		}
		if expired != nil {
			t.deleteRow(expired)
		}
	}
	return nil
}

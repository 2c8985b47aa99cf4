package principals

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// tokenPurgeInterval is how often the records of expired tokens are deleted.
	tokenPurgeInterval = core.Time(time.Hour)
	// maxOwnTokens is the number of tokens for a user's own devices that the catalog keeps. A new one replaces the oldest.
	maxOwnTokens        = 8
	maxOwnTokenValidity = 7 * 24 * time.Hour
)

func encodeTokenKey(secretHash []byte) core.Key {
	return core.NewKey(core.TableToken).WithBytes(secretHash)
}

// RequireToken returns an unexpired token, which may have no uses left. Catalog time stops
// during an outage, so the expiry is also compared with wallTimeSeconds, the proposer's time since 1970.
func (r *Reader) RequireToken(secretHash []byte, wallTimeSeconds int64) (*pb.TokenRecord, error) {
	token, found, err := rowstore.Get(&r.Rows, encodeTokenKey(secretHash), rowstore.DecodeMessage[pb.TokenRecord])
	if err == nil && (!found || r.isTokenExpired(token) || token.GetExpiryTimeSeconds() != 0 && wallTimeSeconds > token.GetExpiryTimeSeconds()) {
		err = core.Reject(connect.CodeUnauthenticated, "the token has expired or was never issued")
	} else if err == nil && token.GetEpoch() != r.GetEpoch() && !r.PredatesFormat(4) {
		err = core.Reject(connect.CodeUnauthenticated, "the token was created before the catalog was restored or recovered; ask an admin for a new one")
	}
	return token, err
}

func (r *Reader) isTokenExpired(token *pb.TokenRecord) bool {
	return r.Time() >= core.Time(token.GetExpiryNanos())
}

func validateTokenRequest(request *pb.CreateTokenRequest) error {
	switch grant := request.GetGrant(); {
	case len(request.GetSecretHash()) != sha256.Size:
		return core.Reject(connect.CodeInvalidArgument, "secret_hash has %d bytes, expected %d", len(request.GetSecretHash()), sha256.Size)
	case request.GetValidityNanos() <= 0 || grant.GetUseCount() == 0:
		return core.Reject(connect.CodeInvalidArgument, "a token's validity and use count must be positive")
	case grant.GetName() == "" && !identity.Role(grant.GetRole()).IsNode():
		return core.Reject(connect.CodeInvalidArgument, "a token for role %q needs a name", grant.GetRole())
	default:
		return getGrantedIdentity(cmp.Or(grant.GetName(), "unnamed"), grant).Validate()
	}
}

// CreateToken executes the command that issues a token.
func (t *Transaction) CreateToken(request *pb.CreateTokenRequest) error {
	if err := validateTokenRequest(request); err != nil {
		return err
	}
	grant := request.GetGrant()
	if grant.GetName() != "" {
		principal, err := t.claimName(grant.GetName(), grant)
		if err != nil {
			return err
		}
		if t.isOwnToken(grant, t.Caller.GetName()) {
			if err := t.admitOwnToken(principal, request); err != nil {
				return err
			}
		} else {
			principal.Site = grant.GetSite()
		}
		// A user exists from the invitation on, so that a quota or a revocation can precede the login.
		if !identity.Role(grant.GetRole()).IsNode() {
			t.WritePrincipal(principal)
		}
	}
	expiry := t.Time().Add(time.Duration(request.GetValidityNanos()))
	token := &pb.TokenRecord{Grant: grant, ExpiryNanos: int64(expiry), Creator: t.Caller.GetName(), CreatorDevice: t.Caller.GetDevice()}
	if !t.PredatesFormat(4) {
		token.Epoch, token.ExpiryTimeSeconds = t.GetEpoch(), request.GetExpiryTimeSeconds()
	}
	t.SetMessage(encodeTokenKey(request.GetSecretHash()), token)
	return nil
}

// isOwnToken reports whether a token adds a device for the user who created it.
func (t *Transaction) isOwnToken(grant *pb.Grant, creator string) bool {
	return grant.GetName() == creator && creator != "" && !t.PredatesFormat(5)
}

// admitOwnToken bounds the rows that a user who is no admin can add. It lists the token in user, which the caller must write.
func (t *Transaction) admitOwnToken(user *pb.Principal, request *pb.CreateTokenRequest) error {
	exists, err := t.Rows.HasRow(encodeTokenKey(request.GetSecretHash()))
	switch validity := time.Duration(request.GetValidityNanos()); {
	case err != nil || t.Caller.GetAdmin():
		return err
	case exists:
		return core.Reject(connect.CodeAlreadyExists, "a token with this secret exists")
	case validity > maxOwnTokenValidity || request.GetGrant().GetUseCount() > 1:
		return core.Reject(connect.CodeInvalidArgument, "the token has validity %v and use count %d; the limits for your own devices are %v and 1",
			units.Duration(validity), request.GetGrant().GetUseCount(), units.Duration(maxOwnTokenValidity))
	}
	if user.OwnTokenHashes = append(user.OwnTokenHashes, request.GetSecretHash()); len(user.OwnTokenHashes) > maxOwnTokens {
		t.DeleteRow(encodeTokenKey(user.OwnTokenHashes[0]))
		user.OwnTokenHashes = user.OwnTokenHashes[1:]
	}
	return checkDeviceLimit(user)
}

// EnrollPrincipal executes the command that uses a token, and returns the user or node that it has admitted.
func (t *Transaction) EnrollPrincipal(command *pb.EnrollCommand) (*pb.Principal, error) {
	token, err := t.RequireToken(command.GetSecretHash(), command.GetLoginTimeSeconds())
	if err != nil {
		return nil, err
	}
	grant := token.GetGrant()
	switch creator, _, err := t.GetPrincipal(token.GetCreator()); {
	case err != nil:
		return nil, err
	case creator.GetRevoked():
		return nil, core.Reject(connect.CodeUnauthenticated, "the token was created by %s, who is revoked", creator.GetName())
	case findDevice(creator, token.GetCreatorDevice()).GetRevoked():
		return nil, core.Reject(connect.CodeUnauthenticated, "the token was created on a device of %s that is revoked", creator.GetName())
	case grant.GetUseCount() == 0:
		return nil, core.Reject(connect.CodeUnauthenticated, "the token has already been used")
	case !slices.Contains(command.GetExpectedRoles(), grant.GetRole()):
		return nil, core.Reject(connect.CodePermissionDenied, "the token is for role %s, expected %s", grant.GetRole(), strings.Join(command.GetExpectedRoles(), " or "))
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
	if !identity.Role(grant.GetRole()).IsNode() && !t.PredatesFormat(3) {
		t.addDevice(principal, device, command)
	}
	grant.UseCount--
	principal.Enrolled = true
	t.SetMessage(encodeTokenKey(command.GetSecretHash()), token)
	t.WritePrincipal(principal)
	return principal, nil
}

// ExpireTokens deletes expired tokens if the time has advanced from previous into a new purge interval.
func (t *Transaction) ExpireTokens(previous core.Time) error {
	if t.Time()/tokenPurgeInterval == previous/tokenPurgeInterval {
		return nil
	}
	decodeKeyIfExpired := func(secretHash, value []byte) (core.Key, error) {
		if token, err := rowstore.DecodeMessage[pb.TokenRecord](secretHash, value); err != nil || !t.isTokenExpired(token) {
			return nil, err
		}
		return encodeTokenKey(secretHash), nil
	}
	for expired, err := range rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(core.NewKey(core.TableToken)), decodeKeyIfExpired) {
		if err != nil {
			return err
		}
		if expired != nil {
			t.DeleteRow(expired)
		}
	}
	return nil
}

// CheckSiteName reports whether grant is the first at its site; a node's disregards users. It refuses
// a new name that differs from a node's site only in case or punctuation: as a second
// failure domain, a misspelling would let one host hold several replicas of an extent.
func (r *Reader) CheckSiteName(grant *pb.Grant) (isNew bool, err error) {
	site := grant.GetSite()
	nodeSites, userSites, err := r.listSites()
	if err != nil || slices.Contains(nodeSites, site) {
		return false, err
	}
	for _, known := range nodeSites {
		if foldSiteName(known) == foldSiteName(site) {
			return false, core.Reject(connect.CodeInvalidArgument,
				"site %q differs from the known site %q only in case or punctuation; use that name, or a clearly different one for another site", site, known)
		}
	}
	return identity.Role(grant.GetRole()).IsNode() || !slices.Contains(userSites, site), nil
}

// listSites returns the sites of the principals that are not revoked. The nodes' include those of tokens that can still be used.
func (r *Reader) listSites() (nodeSites, userSites []string, err error) {
	for principal, err := range r.ScanPrincipals() {
		switch {
		case err != nil:
			return nil, nil, err
		case principal.GetRevoked():
		case identity.Role(principal.GetRole()).IsNode():
			nodeSites = append(nodeSites, principal.GetSite())
		default:
			userSites = append(userSites, principal.GetSite())
		}
	}
	for token, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableToken)), rowstore.DecodeMessage[pb.TokenRecord]) {
		if err != nil {
			return nil, nil, err
		}
		if grant := token.GetGrant(); identity.Role(grant.GetRole()).IsNode() && grant.GetUseCount() > 0 && !r.isTokenExpired(token) {
			nodeSites = append(nodeSites, grant.GetSite())
		}
	}
	return nodeSites, userSites, nil
}

func foldSiteName(site string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, site)
}

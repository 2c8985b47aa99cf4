package catalog

import (
	"slices"
	"strings"
	"unicode"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// CheckSiteName reports whether grant is the first at its site; a node's disregards users. It refuses
// a new name that differs from a node's site only in case or punctuation: as a second
// failure domain, a misspelling would let one host hold several replicas of an extent.
func (r *reader) CheckSiteName(grant *pb.Grant) (isNew bool, err error) {
	site := grant.GetSite()
	nodeSites, userSites, err := r.listSites()
	if err != nil || slices.Contains(nodeSites, site) {
		return false, err
	}
	for _, known := range nodeSites {
		if foldSiteName(known) == foldSiteName(site) {
			return false, reject(connect.CodeInvalidArgument,
				"site %q differs from the known site %q only in case or punctuation; use that name, or a clearly different one for another site", site, known)
		}
	}
	return identity.Role(grant.GetRole()).IsNode() || !slices.Contains(userSites, site), nil
}

// listSites returns the sites of the principals that are not revoked. The nodes' include those of tokens that can still be used.
func (r *reader) listSites() (nodeSites, userSites []string, err error) {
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
	for token, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableToken)), rowstore.DecodeMessage[pb.TokenRecord]) {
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

package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
)

// IssueRelayTicket returns the text with which a user who has no certificate yet reaches the managers through the depots at site.
func (a *Authority) IssueRelayTicket(site exnode.Site, validity time.Duration) (string, error) {
	expirySeconds := clock.Wall().Add(validity).Unix()
	signature, err := crypto.SignMessage(a.key.(crypto.Signer), rand.Reader, encodeTicketClaim(site, expirySeconds), crypto.SHA256)
	return fmt.Sprintf("%d.%s", expirySeconds, base64.RawURLEncoding.EncodeToString(signature)), err
}

// AcceptsRelayTicket reports whether the holder's authority has issued ticket for the holder's site, and it has not expired.
func (c *Credentials) AcceptsRelayTicket(ticket string) bool {
	encodedExpiry, encodedSignature, _ := strings.Cut(ticket, ".")
	expirySeconds, parseErr := strconv.ParseInt(encodedExpiry, 10, 64)
	signature, err := base64.RawURLEncoding.DecodeString(encodedSignature)
	return parseErr == nil && err == nil && clock.Wall().Unix() <= expirySeconds &&
		c.Authority.CheckSignature(x509.ECDSAWithSHA256, encodeTicketClaim(c.Identity.Site, expirySeconds), signature) == nil
}

// encodeTicketClaim has a prefix that no certificate has, since the same key signs both.
func encodeTicketClaim(site exnode.Site, expirySeconds int64) []byte {
	return fmt.Appendf(nil, "depotfs relay ticket 1 %q %d", site, expirySeconds)
}

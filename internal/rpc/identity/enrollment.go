package identity

import (
	"crypto/sha256"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"time"
)

// CertificateValidity is the lifetime of a node's or user's certificate.
const CertificateValidity = 365 * 24 * time.Hour

// ParseHost returns the host of a node's address, which must be one that other hosts can connect to.
func ParseHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || portNumber == 0 || len(host) > maxHostLength || !hostPattern.MatchString(host) || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("invalid address %q: expected the HOST:PORT at which other sites reach the node", address)
	}
	return host, nil
}

const maxHostLength = 253

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9.:_-]+$`)

// HashSecret returns the value under which the catalog records a token.
func HashSecret(secret []byte) []byte {
	hash := sha256.Sum256(secret)
	return hash[:]
}

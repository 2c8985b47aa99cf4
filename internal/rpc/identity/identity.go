// Package identity defines who a node or user is: a role, a name and a site,
// signed by the cluster's certificate authority.
package identity

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Role is what the subject of a certificate may do.
type Role string

// The roles.
const (
	RoleManager Role = "manager"
	RoleDepot   Role = "depot"
	RoleUser    Role = "user"
	RoleAdmin   Role = "admin"
)

// AllRoles lists every role.
var AllRoles = []Role{RoleManager, RoleDepot, RoleUser, RoleAdmin}

// IsNode reports whether the role is that of a server process.
func (r Role) IsNode() bool { return r == RoleManager || r == RoleDepot }

// ServerName returns the DNS name that every node certificate of the role
// carries. Clients verify it, so a depot cannot pose as a manager.
func (r Role) ServerName() string { return string(r) + reservedDomain }

const reservedDomain = ".depotfs.invalid"

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
	Site exnode.Site
	// Device tells a user's logins apart. It is empty for a node, and for InitialDevice.
	Device string
	// LoginGeneration tells apart the logins of one Device before and after a restore or recovery. It is the epoch at the login.
	LoginGeneration uint64
}

// InitialDevice stands for a user's certificates that name no device: those of the first admin, and of earlier releases.
const InitialDevice = "initial"

// GetDeviceName returns the name under which a user's device is listed and revoked.
func (i Identity) GetDeviceName() string { return cmp.Or(i.Device, InitialDevice) }

// QualifyDevice returns the name of the device in [Revocations]. No user or node can have such a name.
func (i Identity) QualifyDevice() string { return i.Name + "/" + i.GetDeviceName() }

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

const maxNameLength = 64

// ValidateName checks the name of a node, user or site.
func ValidateName(name string) error {
	if len(name) > maxNameLength || !namePattern.MatchString(name) {
		return fmt.Errorf("invalid name %q: expected 1 to %d letters, digits or . _ @ -, starting with a letter or digit", name, maxNameLength)
	}
	return nil
}

// Validate checks the role, the name and the site.
func (i Identity) Validate() error {
	if !slices.Contains(AllRoles, i.Role) {
		return fmt.Errorf("invalid role %q: expected one of %v", i.Role, AllRoles)
	}
	if err := ValidateName(string(i.Site)); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	return ValidateName(i.Name)
}

func (i Identity) String() string { return fmt.Sprintf("%s %s at %s", i.Role, i.Name, i.Site) }

const loginGenerationFormat = "epoch %d"

func (i Identity) encodeSubject() pkix.Name {
	subject := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{string(i.Role)}, Locality: []string{string(i.Site)}, SerialNumber: i.Device}
	if i.LoginGeneration > 0 {
		subject.Organization = []string{fmt.Sprintf(loginGenerationFormat, i.LoginGeneration)}
	}
	return subject
}

// FromCertificate returns the identity in a certificate. It does not verify the signature.
func FromCertificate(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 || len(subject.Locality) != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q has no role or no site", subject)
	}
	decoded := Identity{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName, Site: exnode.Site(subject.Locality[0]), Device: subject.SerialNumber}
	if len(subject.Organization) > 0 {
		if _, err := fmt.Sscanf(subject.Organization[0], loginGenerationFormat, &decoded.LoginGeneration); err != nil {
			return Identity{}, fmt.Errorf("certificate subject %q has an invalid login generation: %w", subject, err)
		}
	}
	return decoded, nil
}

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

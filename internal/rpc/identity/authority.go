package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
)

const (
	authorityValidity = 30 * 365 * 24 * time.Hour
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = 365 * 24 * time.Hour
)

// Authority is the cluster's certificate authority.
type Authority struct {
	Certificate *x509.Certificate
	key         crypto.PrivateKey
}

// GenerateKey returns a new private key.
func GenerateKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := newTemplate(pkix.Name{CommonName: "depotfs cluster " + rand.Text()[:8]}, authorityValidity)
	template.KeyUsage = x509.KeyUsageCertSign
	template.IsCA, template.MaxPathLenZero = true, true
	authority := &Authority{Certificate: template, key: key}
	authority.Certificate, err = authority.signCertificate(template, key.Public())
	return authority, err
}

// ParseAuthority decodes the output of [Authority.EncodePEM].
func ParseAuthority(data []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{Certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// EncodePEM returns the authority's certificate and private key.
func (a *Authority) EncodePEM() ([]byte, error) { return EncodeBundle(a.key, a.Certificate) }

// Issue signs a certificate for publicKey. For a node, hosts are the names and
// addresses under which tools such as curl may reach it.
func (a *Authority) Issue(subject Identity, publicKey crypto.PublicKey, hosts []string, validity time.Duration) (*x509.Certificate, error) {
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	template := newTemplate(subject.encodeSubject(), validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if subject.Role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{subject.Role.ServerName()}
	}
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case strings.Contains(strings.ToLower(host), reservedDomain):
			return nil, fmt.Errorf("host name %q is reserved", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.signCertificate(template, publicKey)
}

// IssueCredentials generates a key, signs a certificate for it, and returns both as a PEM bundle.
func (a *Authority) IssueCredentials(subject Identity, hosts []string, validity time.Duration) ([]byte, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificate, err := a.Issue(subject, key.Public(), hosts, validity)
	if err != nil {
		return nil, err
	}
	return EncodeBundle(key, certificate, a.Certificate)
}

func (a *Authority) signCertificate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.Certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	return x509.ParseCertificate(encoded)
}

func newTemplate(subject pkix.Name, validity time.Duration) *x509.Certificate {
	now := clock.Wall()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-backdating), NotAfter: now.Add(validity), BasicConstraintsValid: true}
}

// EncodeCertificate returns a certificate as PEM.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// EncodeBundle returns a certificate chain, leaf first, and the leaf's private key as PEM.
func EncodeBundle(key crypto.PrivateKey, chain ...*x509.Certificate) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	var bundle []byte
	for _, certificate := range chain {
		bundle = append(bundle, EncodeCertificate(certificate)...)
	}
	return append(bundle, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}

// IssueRelayTicket returns the text with which a user who has no certificate yet reaches the managers through the depots at site.
func (a *Authority) IssueRelayTicket(site exnode.Site, validity time.Duration) (string, error) {
	expirySeconds := clock.Wall().Add(validity).Unix()
	signature, err := crypto.SignMessage(a.key.(crypto.Signer), rand.Reader, encodeTicketClaim(site, expirySeconds), crypto.SHA256)
	return fmt.Sprintf("%d.%s", expirySeconds, base64.RawURLEncoding.EncodeToString(signature)), err
}

// AcceptsRelayTicket reports whether the authority of c has issued ticket for the site of c, and it has not expired.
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

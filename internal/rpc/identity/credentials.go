package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/smallfile"
)

// reloadMargin is how long before its expiry a certificate is replaced by a renewed one from its file.
const reloadMargin = 7 * 24 * time.Hour

// Credentials are a private key, its certificate and the authority that the
// subject trusts. They are safe for concurrent use.
type Credentials struct {
	Identity  Identity // zero for anonymous credentials
	Authority *x509.Certificate
	current   atomic.Pointer[tls.Certificate]
	path      string // empty unless they were read from a file
}

// LoadCredentials reads a PEM bundle from a file.
func LoadCredentials(path string) (*Credentials, error) {
	bundle, err := smallfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	credentials, err := ParseCredentials(bundle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials.path = path
	return credentials, nil
}

// ParseCredentials decodes a PEM bundle: a certificate, its authority's certificate and a private key.
func ParseCredentials(bundle []byte) (*Credentials, error) {
	pair, err := tls.X509KeyPair(bundle, bundle)
	if err != nil {
		return nil, fmt.Errorf("parse credentials: %w", err)
	}
	if len(pair.Certificate) != 2 {
		return nil, fmt.Errorf("credentials have %d certificates, expected the subject's and the authority's", len(pair.Certificate))
	}
	credentials := &Credentials{}
	if credentials.Authority, err = x509.ParseCertificate(pair.Certificate[1]); err != nil {
		return nil, fmt.Errorf("parse authority certificate: %w", err)
	}
	if credentials.Identity, err = FromCertificate(pair.Leaf); err != nil {
		return nil, err
	}
	pair.Certificate = pair.Certificate[:1] // peers already have the authority
	credentials.current.Store(&pair)
	return credentials, nil
}

// NewAnonymousCredentials returns credentials that verify a cluster's nodes and present no certificate.
func NewAnonymousCredentials(authority *x509.Certificate) *Credentials {
	credentials := &Credentials{Authority: authority}
	credentials.current.Store(&tls.Certificate{})
	return credentials
}

// Certificate returns the certificate and key that new connections present. Shortly before their
// expiry it reads the file again, so that a long-running program adopts a renewal by another.
func (c *Credentials) Certificate() *tls.Certificate {
	if c.path != "" && c.current.Load().Leaf.NotAfter.Sub(clock.Wall()) < reloadMargin {
		if stored, err := LoadCredentials(c.path); err == nil && stored.Identity == c.Identity && stored.Authority.Equal(c.Authority) {
			c.ReplaceCertificate(stored)
		}
	}
	return c.current.Load()
}

// CheckExpiry fails if the certificate has expired. A TLS handshake would fail without naming that cause.
func (c *Credentials) CheckExpiry() error {
	if now, notAfter := clock.Wall(), c.Certificate().Leaf.NotAfter; now.After(notAfter) {
		return fmt.Errorf("the certificate of %s expired at %s, and the system time is %s; correct the clock, or ask an admin for a new token",
			c.Identity, notAfter.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return nil
}

// ReplaceCertificate makes new connections present a renewed certificate of the same identity.
func (c *Credentials) ReplaceCertificate(renewed *Credentials) {
	c.current.Store(renewed.current.Load())
}

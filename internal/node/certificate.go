package node

import (
	"context"
	"errors"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	certificateCheckInterval = time.Hour
	certificateRetryInterval = 5 * time.Minute
	// A manager checks often, because a certificate that it signed while its clock was wrong is invalid once that is corrected.
	managerCertificateCheckInterval = 5 * time.Second
)

// isRenewalDue also holds if the certificate lacks the host of address, which clients such as Prometheus verify.
func isRenewalDue(credentials *identity.Credentials, address string) bool {
	host, err := identity.ParseHost(address)
	return access.IsRenewalDue(credentials) || err == nil && credentials.Certificate().Leaf.VerifyHostname(host) != nil
}

// reissueCertificate signs a manager's own certificate again if that is due. It needs no network, so the certificate may have expired.
func (d Directory) reissueCertificate(credentials *identity.Credentials, address string) error {
	renewed, err := d.renewManagerCertificate(credentials, address)
	if renewed == nil {
		return err
	}
	return d.writeSecret(credentialsFile, renewed)
}

// renewManagerCertificate replaces the certificate of credentials if that is due, and then returns the bundle to store.
func (d Directory) renewManagerCertificate(credentials *identity.Credentials, address string) (bundle []byte, _ error) {
	if !access.IsRenewalDue(credentials) && clock.Wall().After(credentials.Certificate().Leaf.NotBefore) {
		return nil, nil
	}
	renewed, err := d.issueManagerCredentials(credentials.Identity, address)
	if err != nil {
		return nil, err
	}
	credentials.ReplaceCertificate(renewed.Credentials)
	return renewed.Bundle, nil
}

func (d Directory) issueManagerCredentials(self identity.Identity, address string) (issued access.Membership, _ error) {
	authority, err := d.LoadAuthority()
	host, hostErr := identity.ParseHost(address)
	if err := errors.Join(err, hostErr); err != nil {
		return issued, err
	}
	if issued.Bundle, err = authority.IssueCredentials(self, []string{host}, identity.CertificateValidity); err == nil {
		issued.Credentials, err = identity.ParseCredentials(issued.Bundle)
	}
	return issued, err
}

// keepCertificateValid renews the node's certificate whenever that is due, until ctx ends.
func (n *runningNode) keepCertificateValid(ctx context.Context) {
	for {
		interval := certificateCheckInterval
		if n.updateCertificate(ctx) != nil {
			interval = certificateRetryInterval
		} else if n.config.Role == identity.RoleManager {
			interval = managerCertificateCheckInterval
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// updateCertificate renews the node's certificate if that is due, and logs the result.
func (n *runningNode) updateCertificate(ctx context.Context) (err error) {
	credentials := n.dialer.Credentials
	expiry := credentials.Certificate().Leaf.NotAfter
	var renewed []byte
	if n.config.Role == identity.RoleManager {
		renewed, err = n.directory.renewManagerCertificate(credentials, n.config.Address)
	} else if isRenewalDue(credentials, n.config.Address) {
		renewed, err = n.renewCertificate(ctx)
	}
	if renewed != nil {
		n.unsavedCredentials = renewed
		n.logger.Info("certificate renewed", "expiry", credentials.Certificate().Leaf.NotAfter)
	}
	if err == nil && n.unsavedCredentials != nil { // a node with a full disk uses the new certificate meanwhile
		if err = n.directory.writeSecret(credentialsFile, n.unsavedCredentials); err == nil {
			n.unsavedCredentials = nil
		}
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("certificate renewal failed", "expiry", expiry, "error", err)
	}
	return err
}

// renewCertificate replaces a depot's certificate, and returns the bundle to store.
func (n *runningNode) renewCertificate(ctx context.Context) (bundle []byte, _ error) {
	connection, err := n.directory.connectToManagers(n.config, client.DefaultTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	membership, err := connection.RenewCertificate(ctx, n.config.Address)
	if err != nil {
		return nil, err
	}
	n.dialer.Credentials.ReplaceCertificate(membership.Credentials)
	return membership.Bundle, nil
}

// connectToManagers is for a depot.
func (d Directory) connectToManagers(config Config, timeout time.Duration) (*access.Connection, error) {
	known, err := d.loadPeers()
	if err != nil {
		return nil, err
	}
	clientConfig := client.Config{CredentialsFile: d.CredentialsPath(), SourceAddress: config.SourceAddress, Timeout: timeout}
	for _, address := range known.Managers {
		clientConfig.Managers = append(clientConfig.Managers, client.Manager{Address: address})
	}
	return access.Connect(clientConfig)
}

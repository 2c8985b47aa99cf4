package node

import (
	"context"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const certificateCheckInterval = time.Hour

// keepCertificateValid renews the node's certificate whenever that is due, until ctx ends.
func (n *runningNode) keepCertificateValid(ctx context.Context) {
	for {
		if access.IsRenewalDue(n.dialer.Credentials) {
			if err := n.renewCertificate(ctx); err != nil && ctx.Err() == nil {
				n.logger.Warn("certificate renewal failed", "expiry", n.dialer.Credentials.Certificate().Leaf.NotAfter, "error", err)
			}
		}
		if wait.Sleep(ctx, certificateCheckInterval) != nil {
			return
		}
	}
}

func (n *runningNode) renewCertificate(ctx context.Context) error {
	connection, err := n.directory.connectToManagers(n.config, client.DefaultTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	membership, err := connection.RenewCertificate(ctx, n.config.Address)
	if err != nil {
		return err
	}
	if err := n.directory.writeSecret(credentialsFile, membership.Bundle); err != nil {
		return err
	}
	n.dialer.Credentials.ReplaceCertificate(membership.Credentials)
	n.logger.Info("certificate renewed", "expiry", membership.Credentials.Certificate().Leaf.NotAfter)
	return nil
}

func (d Directory) connectToManagers(config Config, timeout time.Duration) (_ *access.Connection, err error) {
	known := peers{Managers: []string{config.Address}} // a manager asks itself
	if config.Role == identity.RoleDepot {
		if known, err = d.loadPeers(); err != nil {
			return nil, err
		}
	}
	clientConfig := client.Config{CredentialsFile: d.CredentialsPath(), SourceAddress: config.SourceAddress, Timeout: timeout}
	for _, address := range known.Managers {
		clientConfig.Managers = append(clientConfig.Managers, client.Manager{Address: address})
	}
	return access.Connect(clientConfig)
}

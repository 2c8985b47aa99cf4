package client

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Account describes the user that a client acts as.
type Account struct {
	Name string `json:"name"`
	// Role is "user" or "admin".
	Role string `json:"role"`
	// Site is where the client runs.
	Site exnode.Site `json:"site"`
	// Device is the login that the client uses, which can be revoked by itself.
	Device string   `json:"device"`
	Groups []string `json:"groups"`
	// UsedBytes and QuotaBytes are sizes before replication. A quota of zero is unlimited.
	UsedBytes  int64 `json:"used_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
}

// GetAccount returns the caller's name, groups, usage and quota.
func (c *Client) GetAccount(ctx context.Context) (Account, error) {
	response, err := c.access.GetCaller(ctx, &pb.GetCallerRequest{})
	if err != nil {
		return Account{}, classifyError(err)
	}
	user := response.GetPrincipal()
	return Account{
		Name: user.GetName(), Role: user.GetRole(), Site: c.config.Site, Device: c.dialer.Credentials.Identity.GetDeviceName(), Groups: append([]string{}, user.GetGroups()...),
		UsedBytes: response.GetUsedBytes(), QuotaBytes: user.GetQuotaBytes(),
	}, nil
}

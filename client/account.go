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
	// These are the traffic of today and the seven days before. Managers count as read what they hand out read keys for.
	WeekSavedBytes int64 `json:"week_saved_bytes"`
	WeekReadBytes  int64 `json:"week_read_bytes"`
}

// GetAccount returns the caller's name, groups, usage, quota and traffic.
func (c *Client) GetAccount(ctx context.Context) (Account, error) {
	response, err := c.access.GetCaller(ctx, &pb.GetCallerRequest{})
	if err != nil {
		return Account{}, classifyError(err)
	}
	user := response.GetPrincipal()
	return Account{
		Name: user.GetName(), Role: user.GetRole(), Site: c.config.Site, Device: c.dialer.Credentials.Identity.GetDeviceName(), Groups: append([]string{}, user.GetGroups()...),
		UsedBytes: response.GetUsedBytes(), QuotaBytes: user.GetQuotaBytes(),
		WeekSavedBytes: response.GetWeekSavedBytes(), WeekReadBytes: response.GetWeekReadBytes(),
	}, nil
}

package workload

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// user is an ordinary member of the cluster.
type user struct {
	name            string
	credentialsPath string
	siteConfigs     []client.Config
}

// enrollUser creates a user whose name starts with prefix. A quotaBytes of zero is unlimited.
func (w *Workload) enrollUser(ctx context.Context, prefix string, quotaBytes int64) (user, error) {
	u := user{name: prefix + "-" + path.Base(w.options.Root), siteConfigs: w.options.SiteConfigs}
	u.credentialsPath = filepath.Join(w.options.ScratchDirectory, u.name+".pem")
	admin, err := access.Connect(w.options.ObserverConfig)
	if err != nil {
		return user{}, err
	}
	defer admin.Close()
	grant := &pb.Grant{Role: string(identity.RoleUser), Name: u.name, Site: string(admin.Dialer.Credentials.Identity.Site), UseCount: 1}
	token, err := admin.CreateToken(ctx, grant, time.Hour)
	if err != nil {
		return user{}, fmt.Errorf("create a token for %s: %w", u.name, err)
	}
	membership, err := access.Enroll(ctx, access.Enrollment{Token: token, ExpectedRoles: []identity.Role{identity.RoleUser}, Timeout: w.options.ObserverConfig.Timeout})
	if err != nil {
		return user{}, fmt.Errorf("enroll %s: %w", u.name, err)
	}
	if _, err := admin.Service.SetQuota(ctx, &pb.SetQuotaRequest{RequestId: managerclient.NewRequestID(), Name: u.name, QuotaBytes: quotaBytes}); err != nil {
		return user{}, fmt.Errorf("set the quota of %s: %w", u.name, err)
	}
	return u, os.WriteFile(u.credentialsPath, membership.Bundle, 0o600)
}

func (w *Workload) createGroup(ctx context.Context, group string, memberNames ...string) error {
	admin, err := access.Connect(w.options.ObserverConfig)
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.Service.ChangeUserGroup(ctx, &pb.ChangeUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: group, Users: memberNames})
	return err
}

// connect returns a client of the user at the site with the given index, modulo the count of sites.
func (u user) connect(siteIndex int) (*client.Client, error) {
	return u.connectAs(siteIndex, u.siteConfigs[siteIndex%len(u.siteConfigs)].Site)
}

// connectAs is connect for a client that names site as its own.
func (u user) connectAs(siteIndex int, site exnode.Site) (*client.Client, error) {
	config := u.siteConfigs[siteIndex%len(u.siteConfigs)]
	config.CredentialsFile, config.Site = u.credentialsPath, site
	return client.New(config)
}

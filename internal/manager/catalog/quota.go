package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func validateQuota(quotaBytes int64) error {
	if quotaBytes < 0 {
		return reject(connect.CodeInvalidArgument, "quota_bytes %d is negative", quotaBytes)
	}
	return nil
}

func (t *transaction) setQuota(request *pb.SetQuotaRequest) error {
	principal, err := t.RequirePrincipal(request.GetName(), string(identity.RoleUser), string(identity.RoleAdmin))
	if err := cmp.Or(validateQuota(request.GetQuotaBytes()), err); err != nil {
		return err
	}
	principal.QuotaBytes = request.GetQuotaBytes()
	t.writePrincipal(principal)
	return nil
}

// checkQuota rejects a change that would raise a user's usage, as of the previous command, past the quota.
func (r *reader) checkQuota(user string, change account) error {
	if change.dataBytes <= 0 && change.catalogBytes <= 0 {
		return nil
	}
	principal, _, err := r.GetPrincipal(user)
	quota := principal.GetQuotaBytes()
	if err != nil || quota == 0 {
		return err
	}
	stored, err := r.getAccount(user)
	before, after := stored.getUsage(), stored.add(change).getUsage()
	if err == nil && after > before && after > quota {
		return reject(connect.CodeResourceExhausted, "quota exceeded: %s uses %v of %v, and needs %v more for %s",
			user, units.Size(before), units.Size(quota), units.Size(after-before), describeCharge(change))
	}
	return err
}

func describeCharge(change account) string {
	if change.catalogBytes > change.dataBytes {
		return "names, attributes and extent records"
	}
	return "files and added replicas"
}

package catalog

import (
	"math"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (t *transaction) setQuota(request *pb.SetQuotaRequest) error {
	if request.GetQuotaBytes() < 0 {
		return reject(connect.CodeInvalidArgument, "quota_bytes %d is negative", request.GetQuotaBytes())
	}
	principal, err := t.RequirePrincipal(request.GetName(), string(identity.RoleUser), string(identity.RoleAdmin))
	if err != nil {
		return err
	}
	principal.QuotaBytes = request.GetQuotaBytes()
	t.writePrincipal(principal)
	return nil
}

// checkQuota rejects addedBytes if they would take the owner's usage, as of the previous command, past the quota.
func (t *transaction) checkQuota(owner string, addedBytes int64) error {
	principal, _, err := t.GetPrincipal(owner)
	quota := principal.GetQuotaBytes()
	if err != nil || quota == 0 || addedBytes <= 0 {
		return err
	}
	usage, err := t.GetOwnerUsage(owner)
	if err == nil && addedBytes > quota-usage {
		return reject(connect.CodeResourceExhausted, "quota exceeded: %s uses %v of %v, and uploads need %v more",
			owner, units.Size(usage), units.Size(quota), units.Size(addedBytes))
	}
	return err
}

// checkReservationQuota rejects an upload that, with its owner's other active
// uploads, would exceed the quota. It spares sending bytes that cannot be saved.
func (t *transaction) checkReservationQuota(upload Upload) error {
	if owner, _, err := t.GetPrincipal(upload.Owner); err != nil || owner.GetQuotaBytes() == 0 {
		return err
	}
	reservedBytes := upload.RemainingBytes
	for other, err := range t.ScanUploads() {
		if err != nil {
			return err
		}
		if other.Owner == upload.Owner && other.ID != upload.ID && !other.Interrupted {
			reservedBytes += min(other.RemainingBytes, math.MaxInt64-reservedBytes)
		}
	}
	return t.checkQuota(upload.Owner, reservedBytes)
}

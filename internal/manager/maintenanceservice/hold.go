package maintenanceservice

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

// checkDrainVerifiable refuses to report a listedCount of zero while the depots may hold needed copies that are unlisted.
func checkDrainVerifiable(view *catalog.View, listedCount int64) error {
	isHeld, err := view.IsHeld()
	if isHeld && listedCount == 0 && err == nil {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New(`keep the disk for now: the catalog was restored or recovered, and may not list `+
			`all copies that files need; repeat this command after an admin has run "depotfs catalog release"`))
	}
	return err
}

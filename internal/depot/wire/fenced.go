package wire

import "github.com/suvela/depotfs/internal/rpc/pb/pbconnect"

// FencedProcedures delete allocations or refuse new ones, which a manager with a replaced catalog must not do. Any manager may still renew.
var FencedProcedures = []string{
	pbconnect.DepotServiceFreeProcedure, pbconnect.InventoryServiceFreeAllocationsProcedure, pbconnect.InventoryServiceFenceTagsProcedure,
}

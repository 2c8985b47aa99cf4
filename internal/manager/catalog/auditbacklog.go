package catalog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// GetAuditBacklogs returns the earliest period that has not been audited, for each depot whose audit is behind.
func (r *reader) GetAuditBacklogs() (map[DepotNumber]uint64, error) {
	decodeBacklog := func(suffix, value []byte) (*pb.SetAuditBacklogsCommand_Backlog, error) {
		return &pb.SetAuditBacklogsCommand_Backlog{DepotNumber: uint32(decodeDepotNumber(suffix)), FirstPeriod: uint64(decodeInt64(value))}, nil
	}
	firstPeriods := map[DepotNumber]uint64{}
	for backlog, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableAuditBacklog)), decodeBacklog) {
		if err != nil {
			return nil, err
		}
		firstPeriods[DepotNumber(backlog.GetDepotNumber())] = backlog.GetFirstPeriod()
	}
	return firstPeriods, nil
}

func (t *transaction) setAuditBacklogs(command *pb.SetAuditBacklogsCommand) {
	for _, backlog := range command.GetBacklogs() {
		if row := newKey(tableAuditBacklog).withDepot(DepotNumber(backlog.GetDepotNumber())); backlog.GetFirstPeriod() == 0 {
			t.deleteRow(row)
		} else {
			t.setRow(row, appendInt64(nil, int64(backlog.GetFirstPeriod())))
		}
	}
}

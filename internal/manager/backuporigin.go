package manager

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/groupclient"
)

// backupSummary is what a backup says about the cluster that wrote it.
type backupSummary struct {
	groupclient.BackupHeader
	depots       []catalog.Depot
	revokedNames []string
	snapshot     io.Reader
}

// readBackupSummary refuses another cluster's backup. That catalog would replace
// every manager's, and the leases of all of this cluster's files would end.
func readBackupSummary(backup io.ReadSeeker, ownCluster groupclient.ClusterID) (summary backupSummary, err error) {
	if _, err = backup.Seek(0, io.SeekStart); err != nil {
		return summary, err
	}
	source := bufio.NewReaderSize(backup, groupclient.MaxBackupHeaderBytes)
	if summary.BackupHeader, err = groupclient.ReadBackupHeader(source); err != nil {
		return summary, err
	}
	if summary.Cluster != "" && summary.Cluster != ownCluster {
		return summary, fmt.Errorf("the backup is of another cluster (%.32q, expected %q); nothing was changed", summary.Cluster, ownCluster)
	}
	if summary.depots, summary.revokedNames, err = catalog.ListSnapshotDepots(source); err != nil {
		return summary, err
	}
	if _, err = backup.Seek(0, io.SeekStart); err != nil {
		return summary, err
	}
	source.Reset(backup)
	summary.snapshot = source
	_, err = groupclient.ReadBackupHeader(source)
	return summary, err
}

// checkSharesDepot lets a backup of version 1, which does not name its cluster, replace
// an existing catalog only if it shares a depot, whose ID is random, with ownDepots.
func (s backupSummary) checkSharesDepot(ownDepots *catalog.DepotTable) error {
	if s.Cluster == "" && !slices.ContainsFunc(s.depots, func(depot catalog.Depot) bool { _, isKnown := ownDepots.GetByID(depot.ID); return isKnown }) {
		return errors.New("the backup may be of another cluster: it has version 1, which names no cluster, and this manager knows none of its depots; " +
			"nothing was changed. If it is this cluster's, restore it on a manager that still has its catalog")
	}
	return nil
}

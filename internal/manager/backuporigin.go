package manager

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/groupclient"
)

// openOwnBackup returns the snapshot in backup, unless it may be another cluster's. That catalog
// would replace every manager's, and the leases of all of this cluster's files would end.
//
// A backup of version 1 does not name its cluster. It may replace an existing catalog only if it
// shares a depot, whose ID is random, with the one in store.
func openOwnBackup(backup io.ReadSeeker, ownCluster groupclient.ClusterID, store *catalog.Store, replacesCatalog bool) (io.Reader, error) {
	source := bufio.NewReader(backup)
	switch cluster, err := groupclient.ReadBackupHeader(source); {
	case err != nil:
		return nil, err
	case cluster != "" && cluster != ownCluster:
		return nil, fmt.Errorf("the backup is of another cluster (%.32q, expected %q); nothing was changed", cluster, ownCluster)
	case cluster != "" || !replacesCatalog:
		return source, nil
	}
	depotIDs, err := catalog.ListSnapshotDepots(source)
	if err != nil {
		return nil, err
	}
	view := store.OpenView()
	defer view.Close()
	if !slices.ContainsFunc(depotIDs, func(id exnode.DepotID) bool { _, isKnown := view.Depots().GetByID(id); return isKnown }) {
		return nil, errors.New("the backup may be of another cluster: it has version 1, which names no cluster, and this manager knows none of its depots; " +
			"nothing was changed. If it is this cluster's, restore it on a manager that still has its catalog")
	}
	_, err = backup.Seek(0, io.SeekStart)
	return backup, err
}

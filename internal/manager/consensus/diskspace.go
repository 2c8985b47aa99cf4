package consensus

import (
	"fmt"
	"strings"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// CheckDiskSpace returns an error if the state machine should not grow.
func (n *Node) CheckDiskSpace() error {
	return checkDiskSpace(n.Status().Members, n.config.GetPolicy().SiteCount)
}

// checkDiskSpace refuses growth that would fill any member's disk. A disk that another
// program has filled is a failure of its site, and matters only if the group needs that member.
func checkDiskSpace(members []MemberStatus, siteCount int) error {
	var lowNames []string
	var sufficientCount int
	var isCatalogTooLarge bool
	for _, member := range members {
		switch {
		case !member.Live:
		case member.diskState == pb.DiskState_DISK_STATE_UNSPECIFIED:
			sufficientCount++
		default:
			lowNames = append(lowNames, member.Name)
			isCatalogTooLarge = isCatalogTooLarge || member.diskState == pb.DiskState_DISK_STATE_FILLED_BY_CATALOG
		}
	}
	if len(lowNames) > 0 && (isCatalogTooLarge || sufficientCount < max(countVoters(members)/2+1, siteCount)) {
		return fmt.Errorf("too little disk space is left at %s", strings.Join(lowNames, ", "))
	}
	return nil
}

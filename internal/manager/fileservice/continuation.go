package fileservice

import (
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// addUnfinishedAncestor reports a directory that has a mark of its own, if an earlier request of the listing has ended inside it.
func (l *listing) addUnfinishedAncestor(page *page, response *pb.ListResponse, directory catalog.Entry) error {
	if l.request.GetContinuesRevision() == 0 || !strings.HasPrefix(string(l.request.GetStartAfter()), directory.SortKey()) ||
		page.isFull() && len(response.GetUnfinishedAncestors()) > 0 {
		return nil
	}
	tree, err := page.describeTree(directory, page.access.MayRead(directory))
	if err != nil || !slices.ContainsFunc(tree.GetUnfinished(), (*pb.UnfinishedMark).GetIsDirect) {
		return err
	}
	file, err := page.addEntry(directory, false)
	response.UnfinishedAncestors = append(response.UnfinishedAncestors, file)
	return err
}

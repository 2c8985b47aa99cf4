package fileservice

import (
	"context"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListTrash returns one page of the caller's items.
func (s *Service) ListTrash(ctx context.Context, request *pb.ListTrashRequest) (*pb.ListTrashResponse, error) {
	path, cursor := string(request.GetPath()), string(request.GetCursor())

	page, err := s.openPage(ctx, path)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	page.isBrief = true
	response := &pb.ListTrashResponse{LastOmittedRemovals: map[string]uint64{}}
	var restores catalog.RestoreRecords
	if request.GetIncludePurged() {
		if restores, err = page.view.ListRestores(path); err != nil {
			return nil, err
		}
	}
	if cursor == "" {
		for item, err := range page.view.ScanNestedTrash(page.access, path) {
			if err == nil {
				err = page.addTrashItem(response, item, nil)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	scannedCount := 0
	for item, err := range page.view.ScanTrash(path, cursor) {
		if err == nil {
			err = page.addOrOmitTrashItem(response, item, restores, !request.GetIncludePurged())
		}
		if err != nil {
			return nil, err
		}
		scannedCount++
		if page.isFull() || scannedCount == maxScannedEntries {
			response.NextCursor = []byte(item.GetCursor())
			return response, nil
		}
	}
	if request.GetIncludePurged() { // on the last page, so that it covers a purge during the listing
		response.OpenRestores = page.view.ListOpenRestores(page.access, restores)
		err = page.view.AddPurgedRemovals(page.access, response.GetLastOmittedRemovals(), path)
	}
	return response, err
}

// addOrOmitTrashItem adds the caller's parts of an omitted item if listsParts, as far as the page has room.
func (p *page) addOrOmitTrashItem(response *pb.ListTrashResponse, item catalog.TrashItem, restores catalog.RestoreRecords, listsParts bool) error {
	mayRestore, err := p.view.MayRestore(p.access, item)
	if mayRestore {
		return p.addTrashItem(response, item, restores)
	}
	if omitted := response.GetLastOmittedRemovals(); !item.Overwritten && p.view.MayKnowOfRemoval(p.access, item) {
		omitted[item.RemovedBy] = max(omitted[item.RemovedBy], uint64(item.Entry.Revision))
	}
	if err != nil || !listsParts {
		return err
	}
	for part, err := range p.view.ScanOwnParts(p.access, item) {
		if err == nil {
			err = p.addTrashItem(response, part, nil)
		}
		if err != nil || p.isFull() {
			return err
		}
	}
	return nil
}

func (p *page) addTrashItem(response *pb.ListTrashResponse, item catalog.TrashItem, restores catalog.RestoreRecords) error {
	expiry := item.GetExpiryTime(p.view.Settings())
	file, err := p.addEntry(item.Entry, false)
	response.Items = append(response.Items, &pb.TrashItem{
		Id: uint64(item.ID), File: file, RemovedBy: item.RemovedBy, Overwritten: item.Overwritten,
		SavedRevision: uint64(item.SavedRevision), RemovedRevision: uint64(item.Entry.Revision), BegunRemoval: restores.FindInterval(item),
		AgeNanos: int64(p.view.Time().Sub(item.RemovedAt)), RemainingNanos: int64(max(0, expiry.Sub(p.view.Time()))),
	})
	return err
}

// RestoreTrash moves an entry out of the trash, if its data passes the admission rule.
func (s *Service) RestoreTrash(ctx context.Context, request *pb.RestoreTrashRequest) (*pb.RestoreTrashResponse, error) {
	view := s.Catalog.OpenLocalView()
	err := s.Resolver.CheckDirectoryKnown(view)
	space := s.Resolver.EstimateSpace(view)
	view.Close()
	if err != nil {
		return nil, err
	}
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Space: space, Operation: &pb.Command_RestoreTrash{RestoreTrash: request}})
	return result.GetRestoreTrash(), err
}

// EmptyTrash purges one batch of the caller's items.
func (s *Service) EmptyTrash(ctx context.Context, request *pb.EmptyTrashRequest) (*pb.EmptyTrashResponse, error) {
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_EmptyTrash{EmptyTrash: request}})
	return result.GetEmptyTrash(), err
}

// FinishRestore checks one batch of the parts of a restore.
func (s *Service) FinishRestore(ctx context.Context, request *pb.FinishRestoreRequest) (*pb.FinishRestoreResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_FinishRestore{FinishRestore: request}}
	result, err := s.Catalog.Propose(ctx, command)
	return result.GetFinishRestore(), err
}

// ReleasePaths ends one batch of the caller's reservations.
func (s *Service) ReleasePaths(ctx context.Context, request *pb.ReleasePathsRequest) (*pb.ReleasePathsResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ReleasePaths{ReleasePaths: request}}
	result, err := s.Catalog.Propose(ctx, command)
	return result.GetReleasePaths(), err
}

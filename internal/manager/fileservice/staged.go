package fileservice

import (
	"context"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListStagedTrees returns one page of the staged trees that a listing could show to the caller.
func (s *Service) ListStagedTrees(ctx context.Context, request *pb.ListStagedTreesRequest) (*pb.ListStagedTreesResponse, error) {
	root := string(request.GetPath())

	page, err := s.openPage(ctx, root)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	directories, nextCursor, err := page.view.ListStagingPaths(request.GetCursor(), 4*maxPageFiles)
	response, names := &pb.ListStagedTreesResponse{NextCursor: nextCursor}, newNameFilter(page.access, root)
	for _, directory := range directories {
		if tree := findStagedTree(directory, root); tree != "" && names.showsStagedPath(tree, tree) {
			response.Paths = append(response.Paths, []byte(tree))
		}
	}
	return response, err
}

// findStagedTree returns the path at or below a staging directory that holds what will be published at or below root, or "".
func findStagedTree(stagingDirectory, root string) string {
	parent := path.Dir(stagingDirectory)
	if exnode.IsWithin(parent, root) {
		return stagingDirectory
	} else if relativeRoot, isAbove := strings.CutPrefix(root, exnode.DirectoryPrefix(parent)); isAbove {
		return stagingDirectory + "/" + relativeRoot
	}
	return ""
}

// showsStagedPath reports whether entryPath, in a result of findStagedTree, exists and may be named.
func (f nameFilter) showsStagedPath(tree, entryPath string) bool {
	if !exnode.IsWithin(tree, f.root) {
		f.root = tree
	}
	_, isHidden := f.findVisiblePrefix(entryPath)
	_, exists, _ := f.access.GetEntry(entryPath) // a failed lookup hides it
	return exists && !isHidden
}

// locateStagedChange returns the result of findStagedTree for a staged change that brings data for root, and otherwise "".
func locateStagedChange(change catalog.Change, root string) (tree string, isStaged bool) {
	staged, isStaged := exnode.ParseStagedPath(change.Path)
	if isStaged && (change.HasNewData || change.Kind == catalog.ExtentRegistered || change.Kind == catalog.TreeArrived) {
		tree = findStagedTree(staged.Directory, root)
	}
	if tree == "" || !exnode.IsWithin(change.Path, tree) {
		return "", isStaged
	}
	return tree, true
}

// addStagedChange also adds the directories above the staging directory, so that a follower creates them with their modes.
func (f *changeFeed) addStagedChange(change catalog.Change, tree string) error {
	if exnode.IsWithin(tree, f.root) {
		if err := f.addSavedPath(path.Dir(tree)); err != nil {
			return err
		}
	}
	switch {
	case f.isFull() || change.Kind == catalog.TreeArrived:
		if f.savedPaths[tree] || !f.names.showsStagedPath(tree, tree) || len(f.response.StagedTrees) == maxPageFiles {
			return nil
		}
		f.savedPaths[tree], f.response.StagedTrees = true, append(f.response.StagedTrees, []byte(tree))
		return nil
	case change.Kind == catalog.ExtentRegistered:
		return f.addPendingExtent(change)
	case f.savedPaths[change.Path] || !f.names.showsStagedPath(tree, change.Path):
		return nil
	default:
		return f.addPresentEntry(change.Path)
	}
}

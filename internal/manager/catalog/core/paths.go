package core

import (
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
)

// RootPath is the only canonical path that ends with a slash.
const RootPath = "/"

// JoinPath reverses SplitPath.
func JoinPath(directory, name string) string {
	if directory == RootPath {
		return RootPath + name
	}
	return directory + "/" + name
}

// SplitPath returns the parent and the name of a canonical path other than the root.
func SplitPath(path string) (directory, name string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 1)], path[index+1:]
}

// ValidatePath returns CodeInvalidArgument unless path is canonical.
func ValidatePath(path string) error {
	if err := exnode.ValidatePath(path); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// ParseStagedPath is [exnode.ParseStagedPath] from the format on that reserves those names.
func (r *Reader) ParseStagedPath(path string) (exnode.StagedPath, bool) {
	if r.PredatesFormat(5) {
		return exnode.StagedPath{}, false
	}
	return exnode.ParseStagedPath(path)
}

// IsStagedPath reports whether ParseStagedPath accepts path.
func (r *Reader) IsStagedPath(path string) bool {
	_, isStaged := r.ParseStagedPath(path)
	return isStaged
}

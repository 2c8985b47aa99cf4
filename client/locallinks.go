package client

import "github.com/suvela/depotfs/internal/transfer/download/destination"

// CheckLocalLinks applies the rule of [GetOptions.FollowLocalLinks] for a caller that writes the copy of remotePath itself.
// It fails if localPath is, or leads through, a symlink that has the name of a component of remotePath.
func CheckLocalLinks(remotePath, localPath string) error {
	return destination.CheckLocalLinks(localPath, remotePath)
}

package client

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/suvela/depotfs/exnode"
)

// GetCopyMode returns the mode with which a copy of source at remotePath is readable by no more users than
// source is. That is source's own, without the bits of the group and others if the copy leaves a private directory.
// If the copy may get another group, its group and others keep only the bits that every user has for source.
func (c *Client) GetCopyMode(ctx context.Context, source Entry, remotePath string) (fs.FileMode, error) {
	source.Mode = getExplicitMode(source.Mode)
	for parent := path.Dir(source.Path); len(parent) > 1 && !exnode.IsWithin(path.Clean(remotePath), parent); parent = path.Dir(parent) {
		directory, err := c.Stat(ctx, parent)
		if err != nil || directory.Mode&0o001 == 0 || directory.Group != "" && directory.Mode&0o010 == 0 {
			return source.Mode &^ 0o077, err
		}
	}
	if source.Mode>>3&0o007 == source.Mode&0o007 {
		return source.Mode, nil
	}
	// The copy gets the group of the file that it replaces, or else its directory's. That of a missing directory is unknown.
	groupSource, err := c.Stat(ctx, remotePath)
	if errors.Is(err, ErrNotFound) {
		groupSource, err = c.Stat(ctx, path.Dir(remotePath))
	}
	if !errors.Is(err, ErrNotFound) && (err != nil || groupSource.Group == source.Group) {
		return source.Mode, err
	}
	return getModeInOtherGroup(source.File), nil
}

// getExplicitMode keeps the copy of an implicit parent, which cannot have the sticky bit, from being writable by everyone.
func getExplicitMode(mode fs.FileMode) fs.FileMode {
	if mode&fs.ModeSticky != 0 {
		return mode.Perm() &^ 0o022
	}
	return mode
}

// getModeInOtherGroup leaves the group and others only the bits that every user has for source.
func getModeInOtherGroup(source exnode.File) fs.FileMode {
	groupBits, otherBits := source.Mode>>3&0o007, source.Mode&0o007
	if source.Group != "" {
		otherBits &= groupBits
	}
	return source.Mode&^0o077 | (groupBits&otherBits)<<3 | otherBits
}

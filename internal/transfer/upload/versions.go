package upload

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// A saved directory holds one version of the local one. This file tells an earlier version from another
// host's part of the same one, and displaces it in one command, with its declarations.

// directoryComparison is how the files below a remote directory relate to those below a local one. Names are relative to the directories.
type directoryComparison struct {
	relativePath           string // of the remote directory
	savedNames, localNames []string
	// A stale file is a saved one that the local directory lacks. It is foreign unless this watch has seen it there.
	staleCount     int
	staleModTime   time.Time // of the newest
	foreignVersion exnode.Version
	// sharesFile means that a local file is the inode that was saved, and hasEarlierFile that a saved one precedes this Put.
	sharesFile, hasEarlierFile, hasOnlyCopy bool
	// hasUnselectedFile means that the patterns leave out a saved file.
	hasUnselectedFile bool
	// sources has the SourceChecksum of each saved file.
	sources map[uint32]bool
}

func (c directoryComparison) hasCommonName() bool { return len(c.savedNames) > c.staleCount }

// hasRemains reports whether saving the local files over existing may leave files or declarations of an earlier
// version. isNewDirectory means that the local directory was seen to take its path, so that it has declared nothing there.
func (c directoryComparison) hasRemains(existing exnode.File, isNewDirectory bool) bool {
	return c.staleCount > 0 || c.hasOnlyCopy || len(existing.Tree.Unfinished) > 0 && (c.hasEarlierFile || isNewDirectory && !c.sharesFile)
}

func (p *pipeline) compareDirectory(relativePath, localPath string) (directoryComparison, error) {
	c, localFiles := directoryComparison{relativePath: relativePath, sources: map[uint32]bool{}}, map[string]*localsource.Entry{}
	for entry, err := range p.tree.EntriesAt(localPath) {
		if err != nil && !localsource.IsAbsent(err) {
			return c, err
		} else if err == nil && !entry.IsDir() {
			localFiles[strings.TrimPrefix(entry.RelativePath, localPath+"/")] = entry
		}
	}
	c.localNames = slices.Collect(maps.Keys(localFiles))
	for remote, err := range p.reader.List(p.ctx, p.getRemotePath(relativePath), listing.Options{Recursive: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			break
		} else if err != nil {
			return c, err
		}
		if remote.Type == exnode.TypeDirectory {
			continue
		}
		name := strings.TrimPrefix(p.getRelativePath(remote.Path), relativePath+"/")
		c.savedNames = append(c.savedNames, name)
		c.sources[remote.SourceChecksum] = true
		c.hasEarlierFile = c.hasEarlierFile || remote.Version < p.startVersion
		c.hasOnlyCopy = c.hasOnlyCopy || fingerprint.IsMarkedForRemoval(remote.SourceFingerprint)
		if local := localFiles[name]; local != nil {
			saved, hasIdentity := fingerprint.GetIdentity(remote.SourceFingerprint)
			c.sharesFile = c.sharesFile || hasIdentity && local.IsSameInode(saved)
			continue
		}
		if c.staleCount++; remote.ModTime.After(c.staleModTime) {
			c.staleModTime = remote.ModTime
		}
		c.hasUnselectedFile = c.hasUnselectedFile || !p.tree.SelectsFile(localPath+"/"+name)
		if p.watch == nil || !p.watch.formerFiles[localPath+"/"+name] {
			c.foreignVersion = max(c.foreignVersion, remote.Version)
		}
	}
	return c, nil
}

// hasPartOfOtherHost reports whether the foreign files may belong to the same version as the local ones: one was saved after
// sinceVersion, or another upload is saving there. If no name is common, it is enough that they are other ranks, or from a host that is still in the run.
func (p *pipeline) hasPartOfOtherHost(c directoryComparison, sinceVersion exnode.Version) (bool, error) {
	switch {
	case c.foreignVersion == 0 && c.staleCount > 0 || c.relativePath == "":
		return false, nil
	case c.foreignVersion > sinceVersion || outputs.AreOtherRanks(c.savedNames, c.localNames):
		return true, nil
	case c.foreignVersion != 0 && !c.hasCommonName():
		listed, err := p.listSettledUploads(p.root)
		if err != nil || slices.ContainsFunc(listed.GetUploads(), func(upload *pb.UploadInfo) bool {
			return p.isOtherHost(upload) && c.sources[upload.GetSourceChecksum()]
		}) {
			return true, err
		}
	}
	return p.hasOtherWriter(c)
}

// hasOtherWriter reports whether another running upload has yet to finish the remote directory, or a stopped one has declared other ranks there.
func (p *pipeline) hasOtherWriter(c directoryComparison) (bool, error) {
	listed, err := p.listSettledUploads(p.getRemotePath(c.relativePath))
	var missingNames []string
	for _, missingPath := range listed.GetMissingPaths() {
		missingNames = append(missingNames, strings.TrimPrefix(p.getRelativePath(string(missingPath)), c.relativePath+"/"))
	}
	slices.Sort(missingNames)
	if !c.hasCommonName() && outputs.AreOtherRanks(slices.Compact(missingNames), c.localNames) {
		return true, err
	}
	return slices.ContainsFunc(listed.GetUploads(), func(upload *pb.UploadInfo) bool {
		return p.isOtherUpload(upload) && upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE
	}), err
}

// replaceWithEmptyDirectory displaces a remote directory as a rename does, by an open one that it creates at temporaryPath with the attributes of entry.
func (p *pipeline) replaceWithEmptyDirectory(relativePath, temporaryPath string, entry *localsource.Entry, displacement pb.Displacement) error {
	attributes, _ := readAttributes(entry) // only a symbolic link can fail
	empty := &session.Declaration{Path: p.getRemotePath(temporaryPath), Commit: p.options.newCommit(attributes, 0), Expectation: pb.Expectation_EXPECTATION_OPEN}
	empty.Commit.IfVersion = new(uint64(0))
	p.session.StartDeclarations([]*session.Declaration{empty})
	if _, err := empty.Wait(); err != nil {
		return err
	}
	err := p.renameOverDirectory(temporaryPath, relativePath, displacement)
	if err != nil {
		p.vanishedDirectories = append(p.vanishedDirectories, temporaryPath)
	}
	return err
}

func (p *pipeline) renameOverDirectory(oldPath, newPath string, displacement pb.Displacement) error {
	err := p.session.Rename(p.ctx, p.getRemotePath(oldPath), p.getRemotePath(newPath), displacement)
	if err == nil && displacement == pb.Displacement_DISPLACEMENT_BACKUP {
		p.sendNotice(fmt.Sprintf("%s has been written anew; its earlier files are kept in %[1]s.~VERSION~", p.getRemotePath(newPath)))
	}
	return err
}

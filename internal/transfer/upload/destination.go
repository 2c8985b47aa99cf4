package upload

import (
	"context"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// comparison is what the destination has of one source entry. The zero value stands for an unused path.
type comparison struct {
	// saved, if set, has the entry's content already, and at most needs new attributes.
	saved *savedEntry
	// prefix, if set, has the first bytes of the file.
	prefix *savedPrefix
	// replacedPolicy, if set, is that of the regular file at the path. sameContent, if set, is its content, which has the
	// source's bytes, but whose replicas are too few or in the wrong places.
	replacedPolicy *exnode.Policy
	sameContent    exnode.ContentID
	// isMarked means that the entry is a directory with an unfinished mark of its own.
	isMarked bool
	// hasOnlyCopy means that a source of the regular file at the path has been removed.
	hasOnlyCopy bool
}

// savedEntry is a remote entry with the same content as its source.
type savedEntry struct {
	session.Saved
	needsCommit bool // to update its attributes or retention, or to check the version condition
	isPermanent bool
	// hasOtherMode means that a commit would change its mode.
	hasOtherMode bool
	isUnchecked  bool // its replicas were not re-read
	isOnlyCopy   bool // a source of it has been removed
	isRemainder  bool // that source is this very file, so its removal was interrupted
}

// savedPrefix is a saved file with which its source begins. The new version takes over its first length bytes.
type savedPrefix struct {
	remote listing.Entry
	length int64
}

// getLength returns zero for no prefix.
func (p *savedPrefix) getLength() int64 {
	if p == nil {
		return 0
	}
	return p.length
}

func (c comparison) isUnchanged() bool { return c.saved != nil && !c.saved.needsCommit }

// hasContent reports whether readers find the source's bytes at the destination, even if they must be sent again for more replicas.
func (c comparison) hasContent() bool { return c.saved != nil || c.sameContent != 0 }

// isPermanent reports whether the destination has this content without a retention, which no upload then adds.
func (c comparison) isPermanent() bool {
	return c.saved != nil && c.saved.isPermanent || c.sameContent != 0 && c.replacedPolicy.Retention == 0
}

// newMismatch returns the comparison of a source with a remote entry that has none of its content.
func newMismatch(remote *exnode.File) (c comparison) {
	if remote.Type == exnode.TypeFile {
		c.replacedPolicy = new(remote.Policy)
		c.hasOnlyCopy = fingerprint.IsMarkedForRemoval(remote.SourceFingerprint)
	}
	return c
}

// newMatch returns the comparison of a source with a remote entry that has its type and content.
func (o Options) newMatch(source exnode.Attributes, remote *exnode.File) comparison {
	mode := source.Mode // the catalog decides whether the entry gets it
	if !remote.HasSourceMode {
		mode = filemode.LimitReplacement(source.Mode, remote.Mode, remote.Type == exnode.TypeDirectory)
	}
	hasSameAttributes := mode == remote.Mode && source.ModTime.Equal(remote.ModTime) && source.LinkTarget == remote.LinkTarget &&
		(source.SourceFingerprint == nil || fingerprint.IsSame(source.SourceFingerprint, remote.SourceFingerprint))
	c, isPermanent := newMismatch(remote), remote.Policy.Retention == 0
	c.isMarked = remote.Type == exnode.TypeDirectory && len(remote.Tree.GetDirectMarks()) > 0
	c.saved = &savedEntry{
		Saved:       session.Saved{Version: remote.Version, Content: remote.Content, HasStricterMode: source.Mode&^mode != 0},
		needsCommit: !hasSameAttributes || !isPermanent || remote.Type == exnode.TypeFile && o.IfVersion != nil,
		isPermanent: isPermanent, hasOtherMode: mode != remote.Mode,
		isOnlyCopy:  fingerprint.IsMarkedForRemoval(remote.SourceFingerprint),
		isRemainder: c.hasOnlyCopy && hasSameAttributes,
	}
	return c
}

// statItems returns the remote entry of each item. That of an unused path has no Type.
func statItems[Item any](o *operation, items []Item, getRemotePath func(Item) string) ([]listing.Entry, error) {
	return o.reader.StatPaths(o.ctx, mapItems(items, getRemotePath), false)
}

// replicaCheck says what a comparison requires of the replicas of a remote file.
type replicaCheck int

const (
	skipReplicas replicaCheck = iota
	// rereadReplicas is for files that are about to be skipped, or to lose their sources. Only a read finds silent damage.
	rereadReplicas
)

// confirmWithDepots takes back the comparison with each of remotes that lacks the requested policy, or is not confirmed by its depots.
func (o *operation) confirmWithDepots(
	ctx context.Context, remotes []listing.Entry, check replicaCheck, getComparison func(index int) *comparison,
) error {
	isUnsaved := map[exnode.ContentID]bool{}
	var contents, uncheckedContents []exnode.ContentID
	for index := range remotes {
		switch c, remote := getComparison(index), &remotes[index]; {
		case remote.Type != exnode.TypeFile || c.saved == nil && c.prefix == nil:
		case !o.options.isSatisfiedBy(remote.Policy):
			isUnsaved[remote.Content] = true
		case c.saved != nil && o.options.skipsChecks(&remote.File):
			uncheckedContents, c.saved.isUnchecked = append(uncheckedContents, remote.Content), true
		default:
			contents = append(contents, remote.Content)
		}
	}
	if check == rereadReplicas {
		damaged, err := o.cluster.FindDamaged(ctx, contents)
		if err != nil {
			return err
		}
		maps.Copy(isUnsaved, damaged)
		unsaved, err := o.cluster.FindUnsaved(ctx, uncheckedContents) // the depots answer from their indexes
		if err != nil {
			return err
		}
		maps.Copy(isUnsaved, unsaved)
	}
	for index := range remotes {
		if isUnsaved[remotes[index].Content] {
			c := getComparison(index)
			if c.saved != nil {
				c.sameContent = c.saved.Content
			}
			c.saved, c.prefix = nil, nil
		}
	}
	return nil
}

// skipsChecks reports whether SkipExisting applies to remote. A staged file is always checked, since its publication replaces another version.
func (o Options) skipsChecks(remote *exnode.File) bool {
	return o.SkipExisting && !exnode.IsStagedPath(remote.Path)
}

// isSatisfiedBy reports whether a saved file has every part of the policy that the options state.
func (o Options) isSatisfiedBy(actual exnode.Policy) bool {
	isMissing := func(site exnode.Site) bool { return !slices.Contains(actual.WithoutRules().PinnedSites, site) }
	return (o.Replicas == 0 || actual.MinReplicas == o.Replicas) && !slices.ContainsFunc(o.Sites, isMissing)
}

// scaleReservation returns the bytes to reserve, at the upload's replica count, for byteCount bytes of a file.
func (o *operation) scaleReservation(c comparison, byteCount int64) int64 {
	if c.replacedPolicy == nil {
		return byteCount
	}
	return byteCount * int64(o.session.GetInheritedPolicy(*c.replacedPolicy).TargetReplicas) / int64(o.session.Policy.TargetReplicas)
}

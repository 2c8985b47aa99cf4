package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
)

// AnyUpload is the modePendingFrom of a directory that is not private in the source of the upload that created it.
const AnyUpload core.UploadID = math.MaxUint64

// Protection is what decides who may search a directory.
type Protection struct {
	Owner, Group    string
	Mode            uint32
	ModePendingFrom core.UploadID
}

// GetProtection returns the fields that decide who may search the entry.
func (e Entry) GetProtection() Protection {
	return Protection{e.Owner, e.Group, e.Attributes.GetMode(), e.ModePendingFrom}
}

// NewDirectory returns an entry without ancestors that has the protection.
func (p Protection) NewDirectory() Entry {
	return Entry{Owner: p.Owner, Group: p.Group, Attributes: NewDirectoryAttributes(p.Mode)}
}

// GetClosedBits returns the bits that an entry with the given group must lack to exclude all whom p excludes.
func (p Protection) GetClosedBits(group string) (closedBits uint32) {
	if p.Mode&0o001 == 0 {
		closedBits |= 0o007
	}
	if p.Mode&0o010 == 0 && (p.Group != "" || closedBits != 0) {
		closedBits |= 0o070
	}
	if closedBits != 0 && group != p.Group {
		return 0o077
	}
	return closedBits
}

// IsPrivate reports whether any class of users may not search the directory.
func (p Protection) IsPrivate() bool { return p.GetClosedBits(p.Group) != 0 }

// HidesAnything is also true of a directory that others may search but not list.
func (p Protection) HidesAnything() bool { return p.IsPrivate() || p.Mode&0o004 == 0 }

// WithoutUnlistedSearch returns a directory without the search permission of each class that may not list it.
func (e Entry) WithoutUnlistedSearch() Entry {
	mode := e.Attributes.GetMode()
	return e.WithMode(mode &^ (^mode >> 2 & 0o011))
}

// ListProtections returns the distinct protections of the private ones among a directory and its ancestors.
func ListProtections(directory *Entry) (protections []Protection) {
	for ; directory != nil; directory = directory.Above {
		if next := directory.GetProtection(); next.IsPrivate() && !slices.Contains(protections, next) {
			protections = append(protections, next)
		}
	}
	return protections
}

// HidesMoreThanParent reports whether a directory hides anything, and in another way than its parent.
func (e Entry) HidesMoreThanParent() bool {
	return e.GetProtection().HidesAnything() && e.GetProtection() != e.Above.GetProtection()
}

// NeedsReservation reports whether a directory keeps users out, or has a group, in another way than its parent.
func (e Entry) NeedsReservation() bool {
	return e.HidesMoreThanParent() && e.ModePendingFrom != AnyUpload || e.HasOwnGroup()
}

// ListFormerProtections returns the protections of the private directories that have left the path of an upload's root.
func ListFormerProtections(upload pending.Upload) (protections []Protection) {
	for _, ancestor := range upload.Ancestors {
		protections = append(protections, Protection{Owner: ancestor.GetOwner(), Group: ancestor.GetGroup(), Mode: ancestor.GetMode()})
	}
	return protections
}

// MaySearchFormerAncestors reports whether the caller could search the directories that have left the path of an upload's root.
func (a *Access) MaySearchFormerAncestors(upload pending.Upload) bool {
	return !slices.ContainsFunc(ListFormerProtections(upload), func(former Protection) bool { return !a.Permits(RightSearch, former.NewDirectory()) })
}

// A directory's record has a hash of its own protection, and the sum, modulo 2^64, of those of the directories below it.
// The sum shows in constant space whether all of those have one given protection, so a uniform tree needs no search.
// A directory that BackfillGuards has not reached yet adds zero, and so differs from every protection.

// HashProtection ignores what no reservation depends on: all but the group of a directory that hides nothing.
func HashProtection(p Protection) uint64 {
	text := fmt.Appendf(nil, "%q", p.Group)
	if p.HidesAnything() {
		text = fmt.Appendf(text, " %q %o %t", p.Owner, p.Mode, p.ModePendingFrom == AnyUpload)
	}
	digest := sha256.Sum256(text)
	return binary.BigEndian.Uint64(digest[:])
}

// MayHaveProtectedSubdirectory is false only if no descendant of the directory, whose entry is given, needs a reservation.
func MayHaveProtectedSubdirectory(directory *accounting.Directory, entry Entry) bool {
	directoryCount := uint64(directory.Summary.SumTotals().Directories)
	for _, inherited := range []Protection{entry.GetProtection(), {Group: entry.Group, Mode: 0o755}, {Mode: 0o755}} {
		if directory.ProtectionSum == directoryCount*HashProtection(inherited) {
			return false
		}
	}
	return true
}

package catalog

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A group is charged the size of its members' files that have the group, outside the trash. Anyone may save a file that
// inherits a group, so a summary keeps those sizes by owner. The root's summary is then the account of every group.

const (
	// groupBackfillBatchSize is the number of entries of an earlier format that one tick counts.
	groupBackfillBatchSize = 8192
	// allEntriesCounted is a groupCountCursor that follows every key.
	allEntriesCounted = "\xff"
)

type groupShare struct{ group, owner string }

// groupBytes has no zero values.
type groupBytes map[groupShare]int64

func (g *groupBytes) add(share groupShare, byteCount int64) {
	if *g == nil {
		*g = groupBytes{}
	}
	if (*g)[share] += byteCount; (*g)[share] == 0 {
		delete(*g, share)
	}
}

func (g *groupBytes) addAll(other groupBytes, sign int64) {
	for share, byteCount := range other {
		g.add(share, sign*byteCount)
	}
}

func (g groupBytes) listShares() []groupShare {
	return slices.SortedFunc(maps.Keys(g), func(a, b groupShare) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.owner, b.owner))
	})
}

// isCountedForGroup reports whether the summaries above an entry have its size in their groups.
func (s *state) isCountedForGroup(entry Entry) bool {
	return entry.Group != "" && entry.IsFile() && string(encodeEntryKey(entry.parent, entry.name)) < s.groupCountCursor
}

// countEntry adds an entry's row to the summaries above it if sign is 1, or subtracts it if sign is -1.
func (t *transaction) countEntry(entry Entry, sign int64) {
	change := &t.getTreeChange(entry.parent).summary
	if change.addEntry(entry, sign); t.isCountedForGroup(entry) {
		change.groups.add(groupShare{entry.Group, entry.Owner}, sign*entry.Size)
	}
}

// IsCountingGroups reports whether the groups' usage still lacks files of an earlier format.
func (s *state) IsCountingGroups() bool { return s.groupCountCursor != allEntriesCounted }

// backfillGroups counts the next batch of entries in key order. Those behind the cursor are counted as they change.
func (t *transaction) backfillGroups() error {
	if t.predatesFormat(5) || !t.IsCountingGroups() {
		return nil
	}
	keys, entryCount := rowstore.WithPrefix(newKey(tableEntry)).StartAt([]byte(t.groupCountCursor)), 0
	for entry, err := range rowstore.ScanRange(&t.rows, keys, func(suffix, value []byte) (Entry, error) {
		entry, err := decodeEntry(suffix, value)
		entry.parent = DirectoryID(decodeInt64(suffix))
		return entry, err
	}) {
		if entryCount++; err != nil || entryCount > groupBackfillBatchSize {
			t.groupCountCursor = string(encodeEntryKey(entry.parent, entry.getSortName()))
			return err
		}
		if entry.Group != "" && entry.IsFile() {
			t.getTreeChange(entry.parent).summary.groups.add(groupShare{entry.Group, entry.Owner}, entry.Size)
		}
	}
	t.groupCountCursor = allEntriesCounted
	return nil
}

// sumGroupUsage returns the bytes that count against a group's quota, now and without change, which has been applied.
// A former member's files count up to their size at the removal, so that neither frees the quota nor lets that user fill it.
func (r *reader) sumGroupUsage(group *pb.GroupRecord, change groupBytes) (usedBytes, previousBytes int64, _ error) {
	root, err := r.getDirectory(rootDirectory)
	if err != nil {
		return 0, 0, err
	}
	shares := groupBytes{}
	maps.Copy(shares, change)
	maps.Copy(shares, root.summary.groups)
	maps.DeleteFunc(shares, func(share groupShare, _ int64) bool { return share.group != group.GetName() })
	for _, share := range shares.listShares() {
		owner, _, err := r.GetPrincipal(share.owner)
		if err != nil {
			return 0, 0, err
		}
		current, previous := root.summary.groups[share], root.summary.groups[share]-change[share]
		if limit := group.GetFormerMemberBytes()[share.owner]; !slices.Contains(owner.GetGroups(), share.group) {
			current, previous = min(current, limit), min(previous, limit)
		}
		usedBytes, previousBytes = usedBytes+current, previousBytes+previous
	}
	return usedBytes, previousBytes, nil
}

// checkGroupQuotas rejects a user's command that has raised a group's usage past its quota. As
// with users' quotas, an admin may do so with the files of others.
func (t *transaction) checkGroupQuotas() error {
	var checked string
	for _, share := range t.charges.groups.listShares() {
		if share.group == checked || t.charges.groups[share] < 0 || t.isAdmin() && share.owner != t.caller.GetName() {
			continue
		}
		checked = share.group
		if err := t.checkGroupQuota(share.group, t.charges.groups, 0); err != nil {
			return err
		}
	}
	return nil
}

// checkGroupQuota checks change, which has been applied, together with addedBytes, which have not.
func (r *reader) checkGroupQuota(name string, change groupBytes, addedBytes int64) error {
	group, err := r.getGroup(name)
	if err != nil || group.GetQuotaBytes() == 0 {
		return err
	}
	usedBytes, previousBytes, err := r.sumGroupUsage(group, change)
	return cmp.Or(err, checkGroupGrowth(group, previousBytes, usedBytes+addedBytes))
}

func checkGroupGrowth(group *pb.GroupRecord, before, after int64) error {
	if quota := group.GetQuotaBytes(); quota == 0 || after <= before || after <= quota {
		return nil
	}
	return reject(connect.CodeResourceExhausted, "quota exceeded: the group %s uses %v of %v, and needs %v more",
		group.GetName(), units.Size(before), units.Size(group.GetQuotaBytes()), units.Size(after-before))
}

// checkDestinationGroup avoids sending byteCount bytes that the group which files at root inherit has no room for.
func (t *transaction) checkDestinationGroup(root string, byteCount int64) error {
	if t.predatesFormat(5) || byteCount == 0 {
		return nil
	}
	destination, err := t.access.findDeepestEntry(root, false)
	if err != nil || destination.Group == "" || !t.access.isMember(destination.Group) {
		return ignoreRefusal(err)
	}
	return t.checkGroupQuota(destination.Group, nil, byteCount)
}

package catalog_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// modelEntry is an entry of a modelTree. Its content is zero for a directory.
type modelEntry struct {
	owner, group string
	mode         uint32
	content      exnode.ContentID
}

// modelTree is a namespace keyed by full path, whose operations take one entry at a time.
type modelTree map[string]modelEntry

type modelTrashItem struct {
	root, removedBy    string
	entries, ancestors modelTree
	isOverwritten      bool
	directoryIDs       map[string]catalog.DirectoryID // at the time of the removal
}

// namespaceModel predicts whether each command succeeds, and its effect. Where a private directory
// or a directory's earlier existence decides the mode of a parent or of a moved entry, it adopts the catalog's, which exposureModel checks.
type namespaceModel struct {
	tree  modelTree
	trash []modelTrashItem
	user  string

	observe func(entryPath string) modelEntry // returns the catalog's entry after the command
	hasLeft map[string]bool                   // the paths from which a tree was moved or removed
	// departures has the trees that were moved or removed, as they were then, the latest last.
	departures []modelDeparture

	directoryIDs map[string]catalog.DirectoryID              // before the command
	lastStates   map[catalog.DirectoryID]modelEntry          // of each directory, when it last had a path
	lastParents  map[catalog.DirectoryID]catalog.DirectoryID // the same, or the directory into which it was merged
}

// isModelMember describes the only group, "team".
func isModelMember(user string) bool { return user != "carol" }

func (m *namespaceModel) hasBits(entryPath string, bits uint32) bool {
	entry := m.tree[entryPath]
	if entry.group != "" && isModelMember(m.user) {
		entry.mode >>= 3
	}
	return entry.owner == m.user || entry.mode&bits == bits
}

func (m *namespaceModel) exists(entryPath string) bool {
	_, found := m.tree[entryPath]
	return found
}

func (m *namespaceModel) isDirectory(entryPath string) bool {
	return m.exists(entryPath) && m.tree[entryPath].content == 0
}

// mayReach requires every existing ancestor to be a searchable directory.
func (m *namespaceModel) mayReach(entryPath string) bool {
	parent := path.Dir(entryPath)
	return entryPath == "/" || m.mayReach(parent) && (!m.exists(parent) || m.isDirectory(parent) && m.hasBits(parent, 1))
}

func (m *namespaceModel) mayCreate(entryPath string) bool {
	ancestor := entryPath
	for !m.exists(ancestor) {
		ancestor = path.Dir(ancestor)
	}
	return ancestor != entryPath && m.mayReach(entryPath) && m.hasBits(ancestor, 3)
}

func (m *namespaceModel) mayUnlink(entryPath string) bool {
	parent := path.Dir(entryPath)
	return m.exists(entryPath) && m.mayReach(entryPath) && m.hasBits(parent, 3) && (m.tree[parent].mode&0o1000 == 0 || m.tree[entryPath].owner == m.user)
}

// isShared reports whether only an admin may move a directory or change its access.
func (m *namespaceModel) isShared(directory string) bool {
	for entryPath, entry := range m.tree {
		if m.tree[directory].mode == 0o1777 && exnode.IsWithin(entryPath, directory) && entry.owner != m.tree[directory].owner {
			return true
		}
	}
	return false
}

func (m *namespaceModel) createParents(entryPath string) {
	if parent := path.Dir(entryPath); !m.exists(parent) {
		m.createParents(parent)
		m.tree[parent] = modelEntry{owner: m.user, group: m.tree[path.Dir(parent)].group, mode: 0o1777}
		for ancestor := parent; ancestor != "/"; ancestor = path.Dir(ancestor) {
			if observed := m.observe(parent); m.hasLeft[ancestor] && observed.owner != "" {
				m.tree[parent] = observed
			}
		}
	}
}

// withTree returns a model of another tree, as user sees it.
func withTree(user string, parts ...modelTree) *namespaceModel {
	model := &namespaceModel{user: user, tree: modelTree{}}
	for _, part := range parts {
		maps.Copy(model.tree, part)
	}
	return model
}

func (t modelTree) extractSubtree(root string) modelTree {
	subtree := modelTree{}
	for entryPath, entry := range t {
		if exnode.IsWithin(entryPath, root) {
			subtree[entryPath] = entry
			delete(t, entryPath)
		}
	}
	return subtree
}

// insertSubtree moves a subtree that was at root in former. It fails if that lets its owner in to others' entries.
func (m *namespaceModel) insertSubtree(subtree, former modelTree, root, destination string) bool {
	m.createParents(destination)
	top := subtree[root]
	isOwnerAdmitted := !withTree(top.owner, former).mayReach(root) && withTree(top.owner, m.tree).mayReach(destination)
	for entryPath, entry := range subtree {
		if isOwnerAdmitted && entry.owner != top.owner {
			return false
		}
		m.tree[destination+entryPath[len(root):]] = entry
	}
	for ancestor := path.Dir(root); ancestor != "/"; ancestor = path.Dir(ancestor) {
		if former[ancestor].mode&0o055 != 0o055 {
			top.mode &= m.observe(destination).mode | 0o1700
		}
	}
	m.tree[destination] = top
	return true
}

func (m *namespaceModel) moveToTrash(root string, isOverwritten bool) {
	entries := m.tree.extractSubtree(root)
	m.trash = append(m.trash, modelTrashItem{root, m.user, entries, maps.Clone(m.tree), isOverwritten, m.directoryIDs})
}

func (m *namespaceModel) putFile(filePath string, mode uint32, content exnode.ContentID) bool {
	previous, exists := m.tree[filePath]
	switch {
	case exists && (m.isDirectory(filePath) || !m.mayReach(filePath) || !m.hasBits(filePath, 2)), !exists && !m.mayCreate(filePath):
		return false
	case exists:
		m.moveToTrash(filePath, true)
		mode = filemode.LimitReplacement(mode, previous.mode, false)
	default:
		m.createParents(filePath)
		previous.group = m.tree[path.Dir(filePath)].group
	}
	mode &^= m.getTakenPathBits(filePath, previous.group)
	m.tree[filePath] = modelEntry{m.user, previous.group, mode, content}
	return true
}

func (m *namespaceModel) mayRemoveDescendants(root string) bool {
	for entryPath := range m.tree {
		if entryPath != root && exnode.IsWithin(entryPath, root) && (!m.mayUnlink(entryPath) || !m.hasBits(path.Dir(entryPath), 5)) {
			return false
		}
	}
	return true
}

func (m *namespaceModel) removeTree(root string, shouldPurge bool) bool {
	if !m.mayUnlink(root) || !m.mayRemoveDescendants(root) {
		return false
	}
	if m.recordDeparture(root, m.tree); shouldPurge {
		m.tree.extractSubtree(root)
	} else {
		m.moveToTrash(root, false)
	}
	m.hasLeft[root] = true
	return true
}

func (m *namespaceModel) moveTree(source, destination string) bool {
	if exnode.IsWithin(destination, source) || m.isDirectory(source) && exnode.IsWithin(source, destination) || m.isShared(source) {
		return false
	}
	before := maps.Clone(m.tree)
	isMoved := m.moveEntry(source, destination, !m.isDirectory(source))
	if isMoved {
		m.recordDeparture(source, before)
	} else {
		m.tree = before
	}
	m.hasLeft[source] = m.hasLeft[source] || isMoved
	return isMoved
}

func (m *namespaceModel) moveEntry(source, destination string, replacesFile bool) bool {
	switch {
	case !m.mayUnlink(source) || !m.mayReach(destination):
		return false
	case m.isDirectory(source) && m.isDirectory(destination):
		for _, child := range slices.Sorted(maps.Keys(m.tree)) {
			if path.Dir(child) == source && (m.isShared(child) || !m.moveEntry(child, destination+child[len(source):], false)) {
				return false
			}
		}
		defer delete(m.tree, source)
		m.lastParents[m.directoryIDs[source]] = m.directoryIDs[destination] // the next check of the tree undoes this if the move fails
		return m.hasBits(source, 5)
	case m.exists(destination) && replacesFile && !m.isDirectory(destination) && m.mayUnlink(destination):
		m.moveToTrash(destination, true)
	case !m.mayCreate(destination):
		return false
	}
	return m.insertSubtree(m.tree.extractSubtree(source), m.tree, source, destination)
}

func (m *namespaceModel) restore(root, destination string) bool {
	for index, item := range slices.Backward(m.trash) {
		former := withTree(m.user, item.ancestors, item.entries)
		if entry, found := item.entries[root]; !found || entry.owner != m.user && item.removedBy != m.user || !m.mayStillReach(item, former, root) {
			continue
		}
		if parent := path.Dir(root); item.isOverwritten && item.entries[root].owner != m.user && !former.mayUnlink(root) &&
			(path.Dir(destination) != parent || m.tree[parent] != item.ancestors[parent]) {
			return false
		}
		before := maps.Clone(m.tree)
		if !m.mayCreate(destination) || destination != root && former.isShared(root) || !m.insertSubtree(former.tree.extractSubtree(root), former.tree, root, destination) {
			m.tree = before
			return false
		}
		for parent := path.Dir(root); parent != "/"; parent = path.Dir(parent) {
			current := before[parent]
			if m.lastStates[item.directoryIDs[parent]].mode&0o011 != 0o011 || current.owner == former.tree[parent].owner && current.mode&0o011 != 0o011 {
				top := m.tree[destination]
				top.mode &= m.observe(destination).mode | 0o1700
				m.tree[destination] = top
			}
		}
		item.entries.extractSubtree(root)
		if root == item.root {
			m.trash = slices.Delete(m.trash, index, index+1)
		}
		return true
	}
	return false
}

// mayStillReach checks a removed entry's former ancestors, and the directories of the same owners that have their paths now.
// If it holds other users' entries, the last states of those ancestors count too.
func (m *namespaceModel) mayStillReach(item modelTrashItem, former *namespaceModel, entryPath string) bool {
	hasOtherOwner := slices.ContainsFunc(slices.Collect(maps.Values(maps.Clone(item.entries).extractSubtree(entryPath))), func(entry modelEntry) bool { return entry.owner != m.user })
	for parent := path.Dir(entryPath); parent != "/"; parent = path.Dir(parent) {
		if hasOtherOwner && !withTree(m.user, modelTree{parent: m.lastStates[item.directoryIDs[parent]]}).hasBits(parent, 1) {
			return false
		}
		if hasOtherOwner && !m.mayReachDirectoryID(item.directoryIDs[parent]) {
			return false
		}
		if m.isDirectory(parent) && m.tree[parent].owner == former.tree[parent].owner && m.mayReach(parent) && !m.hasBits(parent, 1) {
			return false
		}
	}
	return former.mayReach(entryPath)
}

// mayReachDirectoryID looks for a directory in the tree and in the trash. For one that has been purged or merged, its last parent decides.
func (m *namespaceModel) mayReachDirectoryID(id catalog.DirectoryID) bool {
	for _, container := range append(slices.Clip(m.trash), modelTrashItem{entries: m.tree, directoryIDs: m.directoryIDs}) {
		for directory := range container.entries {
			if container.directoryIDs[directory] == id {
				return withTree(m.user, container.ancestors, container.entries).mayReach(directory)
			}
		}
	}
	parent := m.lastParents[id]
	return parent == 0 || withTree(m.user, modelTree{"/parent": m.lastStates[parent]}).hasBits("/parent", 1) && m.mayReachDirectoryID(parent)
}

func (m *namespaceModel) emptyTrash(root string) {
	for _, item := range m.trash {
		former := withTree(m.user, item.ancestors, item.entries)
		if root != item.root && item.entries[root].owner == m.user && m.mayStillReach(item, former, root) && former.mayRemoveDescendants(root) {
			item.entries.extractSubtree(root)
		}
	}
	m.trash = slices.DeleteFunc(m.trash, func(item modelTrashItem) bool {
		former := withTree(m.user, item.ancestors, item.entries)
		return exnode.IsWithin(item.root, root) && item.entries[item.root].owner == m.user && m.mayStillReach(item, former, item.root) && former.mayRemoveDescendants(item.root)
	})
}

func (m *namespaceModel) changeAccess(entryPath string, mode uint32, group string) bool {
	entry := m.tree[entryPath]
	if !m.mayReach(entryPath) || entry.owner != m.user || group != "" && !isModelMember(m.user) {
		return false
	}
	if m.isShared(entryPath) {
		return entry.mode == mode && entry.group == group
	}
	entry.mode, entry.group = mode, group
	m.tree[entryPath] = entry
	return true
}

// applyToBoth runs one random command on the catalog and on the model, and returns its kind if it succeeded.
func (m *namespaceModel) applyToBoth(s session, random *rand.Rand) string {
	paths := slices.Sorted(maps.Keys(m.tree))
	directories := slices.DeleteFunc(slices.Clone(paths), func(entryPath string) bool { return !m.isDirectory(entryPath) })
	choosePath := func(newPercent int) string {
		if len(paths) > 1 && random.IntN(100) >= newPercent {
			return paths[1+random.IntN(len(paths)-1)]
		}
		return path.Join(directories[random.IntN(len(directories))], []string{"a", "a.b", "ab", "\xff"}[random.IntN(4)], []string{"", "a", "b"}[random.IntN(3)])
	}
	first, second := choosePath(5), choosePath(70)
	mode := []uint32{0o700, 0o755, 0o770, 0o777, 0o1777, 0o644, 0o711}[random.IntN(7)]
	var isExpected bool
	var err error
	kind := []string{"put", "put", "put", "move", "move", "remove", "purge", "restore", "restore", "empty", "access", "access"}[random.IntN(12)]
	switch kind {
	case "put":
		first = second
		update := catalogtest.NewFile(first, 1)
		update.Commit.Attributes.Mode = mode
		result := s.saveFile(update)
		isExpected = m.putFile(first, mode, exnode.ContentID(result.GetContentId()))
		if result.GetVersion() == 0 {
			err = fmt.Errorf("%v", result)
		}
	case "move":
		err, isExpected = s.moveTree(first, second), m.moveTree(first, second)
	case "remove":
		isExpected, err = m.removeTree(first, false), s.removeTree(first)
	case "purge":
		isExpected, err = m.removeTree(first, true), s.purgeTree(first)
		collectAllGarbage(s.t, s.Fixture)
	case "restore":
		if len(m.trash) > 0 {
			removed := slices.Sorted(maps.Keys(m.trash[random.IntN(len(m.trash))].entries))
			first = removed[random.IntN(len(removed))]
		}
		second = []string{"", second}[random.IntN(2)]
		err, isExpected = s.restore(first, second), m.restore(first, cmp.Or(second, first))
	case "empty":
		m.emptyTrash(first)
		isExpected, err = true, s.emptyTrash(first)
	default:
		group := []string{"", "team"}[random.IntN(2)]
		isExpected, err = m.changeAccess(first, mode, group), s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(first), ModeChanges: newModeAssignment(mode), Group: &group})
	}
	require.Equal(s.t, isExpected, err == nil, "%s: %s %q %q: %v", m.user, kind, first, second, err)
	s.asAdmin().mustReleasePaths("/") // the model covers what still protects a path after its release
	if !isExpected {
		return "refused"
	}
	return kind
}

// readModelEntry returns the zero value for a path that does not exist.
func (s session) readModelEntry(entryPath string) modelEntry {
	entry, _, err := s.GetView().GetEntry(entryPath)
	require.NoError(s.t, err)
	return modelEntry{entry.Owner, entry.Group, entry.Attributes.GetMode(), entry.Content}
}

// countListableEntries assumes that the user may list directory itself.
func (m *namespaceModel) countListableEntries(directory string) (count int64) {
	for child := range m.tree {
		if path.Dir(child) == directory {
			if count++; m.isDirectory(child) && m.hasBits(child, 5) {
				count += m.countListableEntries(child)
			}
		}
	}
	return count
}

func (m *namespaceModel) compareWith(s session) {
	view, actual := s.GetView(), modelTree{"/": m.tree["/"]}
	checkInvariants(s.t, view)
	entries := listEntries(s.t, view)
	require.True(s.t, slices.IsSortedFunc(entries, func(a, b catalog.Entry) int { return strings.Compare(a.SortKey(), b.SortKey()) }))
	m.directoryIDs = map[string]catalog.DirectoryID{}
	for _, entry := range entries {
		actual[entry.Path] = modelEntry{entry.Owner, entry.Group, entry.Attributes.GetMode(), entry.Content}
		if entry.IsDirectory() {
			m.directoryIDs[entry.Path], m.lastStates[entry.Directory] = entry.Directory, m.tree[entry.Path]
			m.lastParents[entry.Directory] = m.directoryIDs[path.Dir(entry.Path)]
		}
		if entry.IsDirectory() && m.hasBits(entry.Path, 5) {
			require.Equal(s.t, m.countListableEntries(entry.Path), s.sumListableTotals(m.user, entry.Path).CountEntries(), "%s counts %q", m.user, entry.Path)
		}
		if entry.IsFile() {
			_, err := view.NewAccess(&pb.Caller{Name: m.user}).RequireFile(entry.Content)
			require.Equal(s.t, m.mayReach(entry.Path) && m.hasBits(entry.Path, 4), err == nil, "%s reads %q: %v", m.user, entry.Path, err)
		}
	}
	require.Equal(s.t, m.tree, actual)
	require.Len(s.t, collectAll(s.t, view.ScanTrash("/", "")), len(m.trash))
}

// versionHistory checks that the version at a path rises whenever what is there changes.
type versionHistory map[string]struct {
	state   string
	version catalog.Revision
}

func (h versionHistory) check(s session, tree modelTree) {
	view := s.GetView()
	for _, entry := range listEntries(s.t, view) {
		current := h[entry.Path]
		previous := current
		current.state = fmt.Sprint(maps.Clone(tree).extractSubtree(entry.Path))
		if entry.IsDirectory() {
			described, err := view.GetTree(entry)
			require.NoError(s.t, err)
			current.version = described.Version
		} else {
			file, err := view.NewAccess(nil).RequireFile(entry.Content)
			require.NoError(s.t, err)
			current.version = file.Version
		}
		require.True(s.t, current.version > previous.version || current == previous, "%q went from %+v to %+v", entry.Path, previous, current)
		h[entry.Path] = current
	}
}

func TestTreesTrashAndPermissionsMatchModelOnEveryManager(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			fixture, random := catalogtest.New(t), rand.New(rand.NewPCG(seed, 1))
			log := &recordingLog{Log: fixture.Log}
			fixture.Catalog = catalog.New(fixture.Store, log)
			fixture.AddSites(3)
			base, users := session{Fixture: fixture, t: t}, []string{"alice", "alice", "bob", "carol"}
			base.addGroup("team", "alice", "bob")
			sessions := map[string]session{"alice": base.switchUser("alice"), "bob": base.switchUser("bob"), "carol": base.switchUser("carol")}
			model, history, outcomes := &namespaceModel{tree: modelTree{"/": {mode: 0o1777}}}, versionHistory{}, map[string]int{}
			model.hasLeft, model.observe, model.lastStates = map[string]bool{}, base.readModelEntry, map[catalog.DirectoryID]modelEntry{}
			model.lastParents = map[catalog.DirectoryID]catalog.DirectoryID{}
			for range 300 {
				model.user = users[random.IntN(len(users))]
				s := sessions[model.user]
				outcomes[model.applyToBoth(s, random)]++
				model.compareWith(s)
				history.check(s, model.tree)
			}
			require.Len(t, outcomes, 8, "every kind of command succeeds at times: %v", outcomes)
			require.True(t, bytes.Equal(encodeSnapshot(t, fixture.Store), replayWithCrashes(t, random, nil, log.entries)), "replay diverged")
		})
	}
}

package catalog_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

var modelUsers = []string{"alice", "bob", "carol"}

// entryChain is the entries on a path, from the root down.
type entryChain []modelEntry

// exposureModel predicts no command's effect. It remembers what protected each content when that was last
// saved or live, and checks three properties after every command:
//
//   - Only chmod and a change of group membership let a user read a content who could not before.
//   - Emptying the trash destroys only contents that the user owns or could have removed.
//   - A list of uploads names nothing in a directory that the user may not list.
type exposureModel struct {
	session
	random   *rand.Rand
	sessions map[string]session
	isMember map[string]bool // of the only group

	tree         modelTree
	formerPaths  []string
	chains       map[exnode.ContentID]entryChain
	pending      []pendingUpload
	successCount map[string]int // by kind of operation
}

type pendingUpload struct {
	session
	path    string
	content exnode.ContentID
}

func (m *exposureModel) hasBits(user string, entry modelEntry, bits uint32) bool {
	if entry.group != "" && m.isMember[user] {
		entry.mode >>= 3
	}
	return entry.owner == user || entry.mode&bits == bits
}

func (m *exposureModel) hasBitsAbove(user string, chain entryChain, bits uint32) bool {
	return !slices.ContainsFunc(chain[:len(chain)-1], func(directory modelEntry) bool { return !m.hasBits(user, directory, bits) })
}

// getChain returns the existing ancestors of a path, followed by last.
func (m *exposureModel) getChain(entryPath string, last modelEntry) entryChain {
	if entryPath == "/" {
		return entryChain{last}
	}
	parent := m.tree[path.Dir(entryPath)]
	if parent.mode == 0 || parent.content != 0 {
		return m.getChain(path.Dir(entryPath), last)
	}
	return append(m.getChain(path.Dir(entryPath), parent), last)
}

func (m *exposureModel) choosePath() string {
	return chooseElement(m.random, slices.Sorted(maps.Keys(m.tree)))
}

func (m *exposureModel) chooseNewPath() string {
	parent := m.choosePath()
	if m.tree[parent].content != 0 || m.random.IntN(4) == 0 {
		parent = "/"
	}
	return path.Join(parent, chooseElement(m.random, []string{"a", "b", "c", "a/b", "c/a"}))
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (s session) openUploadOf(kind pb.UploadKind, root string) (session, error) {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte(root), Kind: kind, RemainingBytes: catalogtest.ExtentLength}, math.MaxInt32)
	s.token = response.GetToken()
	return s, err
}

// putFile saves a file of mode 0644. One that it replaces limits who may read it.
func (m *exposureModel) putFile(s session, update *pb.FileUpdate) (exnode.ContentID, bool) {
	result := s.saveFile(update)
	content := exnode.ContentID(result.GetContentId())
	if replaced := m.tree[string(update.GetPath())]; replaced.content != 0 && result.GetVersion() != 0 {
		m.chains[content] = m.chains[replaced.content]
	}
	return content, result.GetVersion() != 0
}

// putTree saves a local directory that holds one file.
func (m *exposureModel) putTree(user, root string, mode uint32) bool {
	s, err := m.sessions[user].openUploadOf(pb.UploadKind_UPLOAD_KIND_TREE, root)
	if err != nil {
		return false
	}
	defer s.closeUpload(false)
	s.saveFile(&pb.FileUpdate{Path: []byte(root), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}}})
	update := catalogtest.NewFile(path.Join(root, "file"), 1)
	if mode == 0o700 {
		update.ClosedBits = 0o077
	}
	content, isSaved := m.putFile(s, update)
	if isSaved && mode == 0o700 {
		m.chains[content] = entryChain{{owner: user, mode: mode}, {owner: user, mode: 0o644}}
	}
	return isSaved
}

func (m *exposureModel) startUpload(user, filePath string) bool {
	s, err := m.sessions[user].openUploadOf(pb.UploadKind_UPLOAD_KIND_FILE, filePath)
	if err != nil {
		return false
	}
	update := newRegistration(filePath, catalogtest.NewExtent(0, 1, 2, 3))
	update.PendingMode = new(uint32(0o644))
	content := exnode.ContentID(s.saveFile(update).GetContentId())
	m.pending, m.chains[content] = append(m.pending, pendingUpload{s, filePath, content}), m.getChain(filePath, modelEntry{owner: user, mode: 0o644})
	return true
}

// runOperation reports whether the operation succeeded.
func (m *exposureModel) runOperation(kind, user, entryPath string) bool {
	s := m.sessions[user]
	switch kind {
	case "put":
		_, isSaved := m.putFile(s, catalogtest.NewFile(chooseElement(m.random, []string{entryPath, m.chooseNewPath(), m.chooseNewPath()}), 1))
		return isSaved
	case "put of a tree":
		return m.putTree(user, chooseElement(m.random, []string{entryPath, m.chooseNewPath()}), chooseElement(m.random, []uint32{0o700, 0o755, 0o777}))
	case "start of a put":
		return m.startUpload(user, m.chooseNewPath())
	case "end of a put":
		if len(m.pending) < 4 {
			return false
		}
		upload := m.pending[0]
		m.pending = m.pending[1:]
		defer upload.closeUpload(false)
		return upload.saveFile(newCommitUpdate(upload.path, 1)).GetVersion() != 0
	case "chmod":
		modeChanges := newModeAssignment(chooseElement(m.random, []uint32{0o700, 0o711, 0o770, 0o770, 0o755, 0o777, 0o705}))
		return s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(entryPath), ModeChanges: modeChanges, Group: new(chooseElement(m.random, []string{"", "team", "team"}))}) == nil
	case "change of membership":
		request := &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"bob"}, Remove: m.isMember["bob"]}
		m.isMember["bob"] = !m.isMember["bob"]
		m.MustPropose(m.t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}})
		return true
	case "move":
		return s.moveTree(entryPath, chooseElement(m.random, []string{m.choosePath(), m.chooseNewPath()})) == nil
	case "removal":
		return chooseElement(m.random, []session{s, s.asAdmin()}).removeTree(entryPath) == nil
	case "restore":
		formerPath, destination := chooseElement(m.random, m.formerPaths[max(0, len(m.formerPaths)-8):]), chooseElement(m.random, []string{"", m.chooseNewPath()})
		return slices.ContainsFunc(append([]string{user}, modelUsers...), func(user string) bool { return m.sessions[user].restore(formerPath, destination) == nil })
	default:
		defer collectAllGarbage(m.t, m.Fixture)
		return s.emptyTrash("/") == nil
	}
}

func (s session) asAdmin() session {
	s.ctx = transport.WithPeer(context.Background(), identity.Identity{Role: identity.RoleAdmin, Name: "admin", Site: "site-01"})
	return s
}

// adoptTree reads the namespace after an operation.
func (m *exposureModel) adoptTree(view *catalog.View, kind string) {
	previous := m.tree
	m.tree = modelTree{"/": {mode: 0o1777}}
	for _, entry := range listEntries(m.t, view) {
		m.tree[entry.Path] = modelEntry{entry.Owner, entry.Group, entry.Attributes.GetMode(), entry.Content}
	}
	for _, upload := range m.pending {
		if chain := m.chains[upload.content]; kind == "chmod" && chain != nil {
			m.chains[upload.content] = m.getChain(upload.path, chain[len(chain)-1])
		}
	}
	for _, entryPath := range slices.Sorted(maps.Keys(previous)) {
		if _, exists := m.tree[entryPath]; !exists && kind == "removal" {
			m.formerPaths = append(m.formerPaths, entryPath)
		}
	}
}

// listViolations checks the properties after an operation, and then updates what protects each content.
func (m *exposureModel) listViolations(view *catalog.View, kind, actor string) (violations []string) {
	m.adoptTree(view, kind)
	for _, user := range modelUsers {
		access := view.NewAccess(&pb.Caller{Name: user})
		for content, chain := range m.chains {
			parent, file := chain[len(chain)-2], chain[len(chain)-1]
			_, exists, err := view.GetContent(content)
			require.NoError(m.t, err)
			switch _, readErr := access.RequireFile(content); {
			case file.owner == user:
			case readErr == nil && kind != "chmod" && (!m.hasBitsAbove(user, chain, 1) || !m.hasBits(user, file, 4)):
				violations = append(violations, fmt.Sprintf("%s may now read a file that was protected by %o", user, chain))
			case !exists && kind == "emptying" && user == actor && (!m.hasBitsAbove(user, chain, 1) || !m.hasBits(user, parent, 3) || parent.mode&0o1000 != 0):
				violations = append(violations, fmt.Sprintf("%s has destroyed a file that was protected by %o", user, chain))
			}
		}
		uploads, err := view.ListUploads(access, "/")
		require.NoError(m.t, err)
		for _, upload := range uploads {
			if upload.GetOwner() != user && !m.hasBitsAbove(user, m.getChain(string(upload.GetRoot()), modelEntry{}), 5) {
				violations = append(violations, fmt.Sprintf("%s sees the name %q", user, upload.GetRoot()))
			}
		}
	}
	maps.DeleteFunc(m.chains, func(content exnode.ContentID, _ entryChain) bool {
		_, exists, _ := view.GetContent(content)
		return !exists
	})
	for entryPath, entry := range m.tree {
		if entry.content != 0 {
			m.chains[entry.content] = m.getChain(entryPath, entry)
		}
	}
	return violations
}

func (e modelEntry) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "%s:%s:%o:%d", e.owner, e.group, e.mode, e.content)
}

func TestOnlyChmodOpensDataToMoreUsers(t *testing.T) {
	kinds := []string{
		"put", "put", "put of a tree", "put of a tree", "put of a tree", "start of a put", "start of a put", "end of a put", "end of a put",
		"chmod", "chmod", "chmod", "change of membership", "move", "move", "removal", "restore", "restore", "restore", "emptying",
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &exposureModel{
				session: startSession(t), random: rand.New(rand.NewPCG(seed, 2)), sessions: map[string]session{}, isMember: map[string]bool{"alice": true, "bob": true},
				tree: modelTree{"/": {mode: 0o1777}}, formerPaths: []string{"/a"}, chains: map[exnode.ContentID]entryChain{}, successCount: map[string]int{},
			}
			m.addGroup("team", "alice", "bob")
			for _, user := range modelUsers {
				m.sessions[user] = m.switchUser(user)
			}
			for step := range 250 {
				kind, user, entryPath := chooseElement(m.random, kinds), chooseElement(m.random, modelUsers), m.choosePath()
				if owner := m.tree[entryPath].owner; owner != "" && m.random.IntN(2) == 0 {
					user = owner
				}
				if m.runOperation(kind, user, entryPath) {
					m.successCount[kind]++
				}
				view := m.OpenLocalView()
				violations := m.listViolations(view, kind, user)
				view.Close()
				require.Empty(t, violations, "after step %d, a %s by %s", step, kind, user)
			}
			require.Len(t, m.successCount, 10, "every kind of operation succeeds at times")
		})
	}
}

func (s session) mustSetMode(entryPath string, mode uint32, group string) {
	require.NoError(s.t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(entryPath), ModeChanges: newModeAssignment(mode), Group: &group}))
}

func (s session) mayRead(user string, result *pb.FileResult) bool {
	_, err := s.GetView().NewAccess(&pb.Caller{Name: user}).RequireFile(exnode.ContentID(result.GetContentId()))
	return err == nil
}

func TestFileStaysPrivateWhenItsDirectoryLeavesDuringItsUpload(t *testing.T) {
	departures := map[string]func(session) error{
		"move":    func(s session) error { return s.moveTree("/project", "/archive") },
		"removal": func(s session) error { return s.removeTree("/project/private") },
		"purge": func(s session) error {
			defer collectAllGarbage(s.t, s.Fixture)
			return s.purgeTree("/project")
		},
		"replacement by another user": func(s session) error {
			defer s.switchUser("bob").mustSaveFile(catalogtest.NewFile("/project/private/other", 1))
			defer s.mustReleasePaths("/")
			return s.removeTree("/project")
		},
	}
	for name, depart := range departures {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			s.mustSaveFile(catalogtest.NewFile("/project/private/first", 1))
			s.mustSetMode("/project/private", 0o700, "")
			upload, err := s.openUploadOf(pb.UploadKind_UPLOAD_KIND_FILE, "/project/private/file")
			require.NoError(t, err)
			update := newRegistration("/project/private/file", catalogtest.NewExtent(0, 1, 2, 3))
			update.PendingMode = new(uint32(0o644))
			pending := upload.saveFile(update)
			require.NoError(t, depart(s))
			require.False(t, s.mayRead("bob", pending))
			uploads, err := s.GetView().ListUploads(s.GetView().NewAccess(&pb.Caller{Name: "carol"}), "/")
			require.NoError(t, err)
			require.NotContains(t, fmt.Sprint(uploads), "private/file")
			require.False(t, s.mayRead("bob", upload.mustSaveFile(newCommitUpdate("/project/private/file", 1))))
			later, err := s.openUploadOf(pb.UploadKind_UPLOAD_KIND_FILE, "/project/private/later")
			require.NoError(t, err)
			saved := later.mustSaveFile(catalogtest.NewFile("/project/private/later", 1))
			require.False(t, s.mayRead("bob", saved))
			require.True(t, s.mayRead("alice", saved))
		})
	}
}

func TestRecreatedDirectoryIsNoMoreOpenThanItWas(t *testing.T) {
	s := startSession(t)
	s.addGroup("team", "alice", "bob")
	for _, root := range []string{"/early", "/late"} {
		s.mustSaveFile(catalogtest.NewFile(root+"/shared/first", 1))
		s.mustSetMode(root+"/shared", 0o770, "team")
		require.NoError(t, s.moveTree(root, root+".old"))
	}
	s.switchUser("bob").mustSaveFile(catalogtest.NewFile("/early/shared/second", 1))
	require.Equal(t, modelEntry{owner: "bob", group: "team", mode: 0o770}, s.readModelEntry("/early/shared"))

	require.NoError(t, s.purgeTree("/late.old"))
	collectAllGarbage(t, s.Fixture)
	s.AdvanceTime(100 * catalog.DefaultSettings.RepairWindow)
	s.switchUser("bob").mustSaveFile(catalogtest.NewFile("/late/shared/second", 1))
	require.Equal(t, modelEntry{owner: "bob", group: "team", mode: 0o770}, s.readModelEntry("/late/shared"))
}

func TestOldestTombstonesExpireFirst(t *testing.T) {
	catalog.SetMaxTombstones(t, 4)
	s := startSession(t)
	for _, name := range "abcadefff" {
		directory := "/" + string(name)
		s.mustSaveFile(catalogtest.NewFile(directory+"/first", 1))
		s.mustSetMode(directory, 0o700, "")
		require.NoError(t, s.purgeTree(directory))
	}
	s.mustReleasePaths("/")
	for directory, expectedMode := range map[string]uint32{"/a": 0o700, "/b": 0o1777, "/c": 0o1777, "/d": 0o700, "/e": 0o700, "/f": 0o700} {
		s.mustSaveFile(catalogtest.NewFile(directory+"/second", 1))
		require.Equal(t, expectedMode, s.readModelEntry(directory).mode, directory)
	}
}

func TestRestoreRecreatesParentsAsTheyWere(t *testing.T) {
	s := startSession(t)
	s.addGroup("flash", "alice", "bob")
	saved := s.mustSaveFile(catalogtest.NewFile("/project/private/file", 1))
	s.mustSetMode("/project", 0o770, "flash")
	s.mustSetMode("/project/private", 0o700, "flash")
	require.NoError(t, s.removeTree("/project/private"))
	require.NoError(t, s.asAdmin().restore("/project/private/file", ""))
	require.False(t, s.mayRead("bob", saved))
	require.Equal(t, modelEntry{owner: "alice", group: "flash", mode: 0o700}, s.readModelEntry("/project/private"))
	require.EqualValues(t, 0o644, s.readModelEntry("/project/private/file").mode)
}

func TestFormerMemberHasNoRightsInTheTrashOfAProject(t *testing.T) {
	for _, removedPath := range []string{"/project", "/project/bob"} {
		s := startSession(t)
		s.addGroup("team", "alice", "bob")
		bob := s.switchUser("bob")
		s.mustSaveFile(catalogtest.NewFile("/project/first", 1))
		s.mustSetMode("/project", 0o770, "team")
		bob.mustSaveFile(catalogtest.NewFile("/project/bob/own", 1))
		bob.mustSetMode("/project/bob", 0o775, "team")
		s.mustSaveFile(catalogtest.NewFile("/project/bob/secret", 1))
		s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"bob"}, Remove: true}}})
		require.NoError(t, s.removeTree(removedPath))
		requireErrorCode(t, connect.CodeNotFound, bob.restore("/project/bob", "/taken"))
		require.NoError(t, bob.emptyTrash("/"))
		require.NoError(t, s.restore(removedPath, ""))
		requireErrorCode(t, connect.CodePermissionDenied, s.moveTree("/project/bob", "/returned"))
	}
}

func TestEmptyingTheTrashKeepsWhatTheUserMayNotRemove(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.mustSaveFile(catalogtest.NewFile("/shared/alice", 1))
	bob.mustSaveFile(catalogtest.NewFile("/shared/bob/file", 1))
	require.NoError(t, s.asAdmin().removeTree("/shared"))
	require.NoError(t, s.emptyTrash("/"))
	require.Equal(t, []string{"/shared"}, s.listTrash())
	requireErrorCode(t, connect.CodePermissionDenied, s.restore("/shared", "/taken"))
	require.NoError(t, bob.restore("/shared/bob", ""))
	require.NoError(t, s.emptyTrash("/"))
	require.Empty(t, s.listTrash())
}

func TestReportsNameNothingInADirectoryThatCannotBeListed(t *testing.T) {
	s := startSession(t)
	saved := s.mustSaveFile(catalogtest.NewFile("/unlisted/secret/file", 1))
	s.mustSetMode("/unlisted", 0o711, "")
	s.closeUpload(false)
	_, err := s.openUploadOf(pb.UploadKind_UPLOAD_KIND_FILE, "/unlisted/secret/next")
	require.NoError(t, err)
	for listedPath, expectedCount := range map[string]int{"/": 0, "/unlisted": 0, "/unlisted/secret": 1} {
		uploads, err := s.GetView().ListUploads(s.GetView().NewAccess(&pb.Caller{Name: "bob"}), listedPath)
		require.NoError(t, err)
		require.Len(t, uploads, expectedCount, listedPath)
	}
	describeFor := func(user string) string {
		content, err := s.GetView().RequireContent(exnode.ContentID(saved.GetContentId()))
		require.NoError(t, err)
		description, err := s.GetView().DescribeContent(s.GetView().NewAccess(&pb.Caller{Name: user}), content)
		require.NoError(t, err)
		return description
	}
	require.Equal(t, "/unlisted/secret/file", describeFor("alice"))
	require.NotContains(t, describeFor("bob"), "secret")
	require.NoError(t, s.removeTree("/unlisted"))
	require.Equal(t, "(/unlisted/secret/file, in the trash)", describeFor("alice"))
	require.NotContains(t, describeFor("bob"), "secret")
}

func TestMissingPathsNameNothingInADirectoryThatCannotBeListed(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/unlisted/secret/file", 1))
	s.mustSetMode("/unlisted", 0o711, "")
	opened, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte("/unlisted"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true}, math.MaxInt32)
	require.NoError(t, err)
	s.SaveFiles(s.ctx, opened.GetToken(), &pb.FileUpdate{Path: []byte("/unlisted/secret"), Declaration: &pb.Declaration{Names: [][]byte{[]byte("next")}}})
	for listedPath, expectedCount := range map[string]int{"/": 0, "/unlisted/secret": 1} {
		paths, err := s.GetView().NewAccess(&pb.Caller{Name: "bob"}).ListMissingPaths(listedPath)
		require.NoError(t, err)
		require.Len(t, paths, expectedCount, listedPath)
	}
}

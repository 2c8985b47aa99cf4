package namecache

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

var seedCount = flag.Uint64("seeds", 24, "number of seeded sequences")

var (
	users = []string{"alice", "bob", "carol"}
	modes = []uint32{0o777, 0o777, 0o1777, 0o755, 0o750, 0o711, 0o733, 0o710, 0o744, 0o700}
)

// model is a real catalog with one cache. The specification is an uncached read by the cache's user: once
// a command on a path is acknowledged, the cache gives an answer for it that was true at or after that command.
type model struct {
	*catalogtest.Fixture
	t      *testing.T
	random *rand.Rand
	direct *fileservicetest.Client
	cache  *Cache

	mutex sync.Mutex
	// answers has, for each path that is being checked, its true description after each command since the first on that path.
	answers map[string][]description
}

// description is the results of Stat and List for one path.
type description struct{ stat, list string }

func describeEntry(entry listing.Entry, err error) string {
	if err != nil {
		return connect.CodeOf(err).String()
	}
	return fmt.Sprintln(entry.Path, entry.Type, entry.Mode, entry.Owner, entry.Group, entry.Content, entry.Unreadable)
}

func describeListing(entries iter.Seq2[listing.Entry, error]) (text string) {
	for entry, err := range entries {
		text += describeEntry(entry, err)
	}
	return text
}

func (m *model) readCached(path string) description {
	return description{describeEntry(m.cache.Stat(m.t.Context(), path)), describeListing(m.cache.List(m.t.Context(), path))}
}

func (m *model) readUncached(path string) description {
	reader := listing.Reader{Files: m.direct, SkipLeaseWait: true}
	return description{describeEntry(reader.Stat(m.t.Context(), path, false)), describeListing(reader.List(m.t.Context(), path, listing.Options{}))}
}

// choosePath returns a descendant of base, or base itself.
func (m *model) choosePath(base string) string {
	for range m.random.IntN(3) {
		base += []string{"/a", "/b"}[m.random.IntN(2)]
	}
	return base
}

func newAdminContext(ctx context.Context) context.Context {
	return transport.WithPeer(ctx, identity.Identity{Role: identity.RoleAdmin, Name: "admin"})
}

func newDirectoryCommand(path string, mode uint32) *pb.Command {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}
	return &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: &pb.MakeDirectoryRequest{Path: []byte(path), Attributes: attributes}}}
}

// chooseCommand returns a command on path, which the catalog may reject, and its caller.
func (m *model) chooseCommand(path string, tokens map[string]*pb.UploadToken) (context.Context, *pb.Command) {
	user, mode := users[m.random.IntN(2)], modes[m.random.IntN(len(modes))]
	ctx, admin := catalogtest.WithUser(m.t.Context(), user), newAdminContext(m.t.Context())
	switch m.random.IntN(9) {
	case 0:
		return admin, &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path), Recursive: true}}}
	case 1:
		return ctx, &pb.Command{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte(m.choosePath("/run/a")), Destination: []byte(path)}}}
	case 2, 3:
		request := &pb.ChangeAccessRequest{Path: []byte(path), Group: new("team"), ModeChanges: []*pb.ModeChange{{ClearBits: 0o7777, SetBits: mode}}}
		return admin, &pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: request}}
	case 4:
		return admin, newGroupCommand(users[1+m.random.IntN(2)], m.random.IntN(2) == 0)
	case 5:
		return ctx, newDirectoryCommand(path, mode)
	case 6:
		return ctx, &pb.Command{Space: m.NewSpace(1 << 30), Operation: &pb.Command_RestoreTrash{RestoreTrash: &pb.RestoreTrashRequest{Path: []byte(path)}}}
	default:
		return ctx, m.NewSaveCommand(ctx, tokens[user], catalogtest.NewFile(path, 0))
	}
}

func newGroupCommand(user string, isRemoval bool) *pb.Command {
	return &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{user}, Remove: isRemoval}}}
}

// openCache opens a cache at 80 ms, whose long polls may all be lost.
func (m *model) openCache() {
	user, losesPolls := users[1+m.random.IntN(2)], m.random.IntN(4) == 0
	remote := fileservicetest.NewClient(m.Catalog, user)
	remote.OnMessage = func(message proto.Message) error {
		time.Sleep(40 * time.Millisecond)
		if request, _ := message.(*pb.RevalidateRequest); losesPolls && request.GetWaitNanos() > 0 {
			return errors.New("injected failure")
		}
		return nil
	}
	cache, err := Open(m.t.Context(), Config{Files: remote, Root: []string{"/", "/run"}[m.random.IntN(2)], MaxEntries: []int{8, 1000}[m.random.IntN(2)]})
	require.NoError(m.t, err)
	m.direct, m.cache, m.answers = fileservicetest.NewClient(m.Catalog, user), cache, map[string][]description{}
}

// runRound fills a new cache around one path, and then starts overlapping commands there.
func (m *model) runRound(tokens map[string]*pb.UploadToken) {
	m.openCache()
	defer m.cache.Close()
	base := m.choosePath("/run")
	for range 1 + m.random.IntN(2) {
		_, _ = m.cache.Stat(m.t.Context(), m.choosePath(base))
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for range 4 {
		path := m.choosePath(base)
		ctx, command := m.chooseCommand(path, tokens)
		m.mutex.Lock()
		firstIndex, recorded := len(m.answers[path]), make(chan struct{})
		m.mutex.Unlock()
		writers.Go(func() {
			result, err := m.Propose(ctx, command)
			<-recorded
			if err == nil && !slices.ContainsFunc(result.GetSaveFiles().GetResults(), func(r *pb.FileResult) bool { return r.GetVersion() == 0 }) {
				m.checkPath(path, firstIndex, command)
			}
		})
		synctest.Wait()
		m.recordAnswers(path)
		close(recorded)
		time.Sleep(time.Duration(m.random.Int64N(int64(40 * time.Millisecond))))
	}
}

func (m *model) recordAnswers(addedPath string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.answers[addedPath] = slices.Clip(m.answers[addedPath])
	for path, answers := range m.answers {
		m.answers[path] = append(answers, m.readUncached(path))
	}
}

func (m *model) checkPath(path string, firstIndex int, command *pb.Command) {
	actual := m.readCached(path)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var stats, lists []string
	for _, answer := range m.answers[path][firstIndex:] {
		stats, lists = append(stats, answer.stat), append(lists, answer.list)
	}
	assert.Contains(m.t, stats, actual.stat, "Stat of %s after %v", path, command)
	assert.Contains(m.t, lists, actual.list, "List of %s after %v", path, command)
}

func TestCacheHidesNoAcknowledgedCommand(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, tokens := &model{Fixture: catalogtest.New(t), t: t, random: rand.New(rand.NewPCG(seed, 0))}, map[string]*pb.UploadToken{}
				m.AddSites(3)
				for _, user := range users {
					m.MustPropose(newAdminContext(t.Context()), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: user, Role: "user", Site: "site-01"}}})
					tokens[user] = m.MustOpenUpload(catalogtest.WithUser(t.Context(), user), nil)
				}
				m.MustPropose(newAdminContext(t.Context()), newGroupCommand("alice", false))
				for range 60 {
					m.runRound(tokens)
				}
			})
		})
	}
}

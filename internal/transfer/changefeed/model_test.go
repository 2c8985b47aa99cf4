package changefeed

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

var seedCount = flag.Uint64("seeds", 96, "number of seeded sequences")

// model changes the tree between any two messages of a feed, whose listings have pages of two entries.
type model struct {
	*fixture
	random                                    *rand.Rand
	hasMoves, hasRemovals, hasModes, losesLog bool
	// formerPaths has every path that each content has had.
	formerPaths map[exnode.ContentID][]string
	replaced    map[exnode.ContentID]bool
	// relisted has the directories that were closed while a scan was inside them. Their listing starts again.
	relisted []string
	cursors  map[string]string // by listed tree; after the last page that the feed has received, or is about to
}

func (m *model) choosePath() string {
	directory := "/run"
	for range m.random.IntN(3) {
		directory += []string{"/a", "/a", "/a.b", "/\xff%", "/excluded"}[m.random.IntN(5)]
	}
	return directory
}

func (m *model) chooseFilePath() string { return fmt.Sprint(m.choosePath(), "/", m.random.IntN(3)) }

func (m *model) listFiles() map[string]exnode.ContentID {
	files, reader := map[string]exnode.ContentID{}, listing.Reader{Files: fileservicetest.NewClient(m.Catalog, "alice"), SkipLeaseWait: true}
	for entry, err := range reader.List(m.t.Context(), "/", listing.Options{Recursive: true}) {
		require.NoError(m.t, err)
		if entry.Type == exnode.TypeFile {
			files[entry.Path] = entry.Content
		}
	}
	return files
}

// changeTree ignores the commands that do not fit the tree.
func (m *model) changeTree() {
	choosePath := []func() string{m.choosePath, m.chooseFilePath}[m.random.IntN(2)]
	before := m.listFiles()
	switch target, kind := choosePath(), m.random.IntN(10); {
	case kind < 2 && m.hasMoves:
		destination := choosePath()
		m.t.Logf("move %q %q: %v", target, destination, m.moveTree(target, destination))
	case kind == 2 && m.hasRemovals:
		m.t.Logf("remove %q: %v", target, m.removeTree(target))
	case kind >= 8 && m.hasModes:
		mode := []uint32{0o755, 0o755, 0o711, 0o700}[m.random.IntN(4)]
		m.t.Logf("chmod %o %q: %v", mode, target, m.setMode(target, mode, false))
		if mode != 0o755 && slices.ContainsFunc(slices.Collect(maps.Values(m.cursors)), func(cursor string) bool { return exnode.IsWithin(cursor, target) }) {
			m.relisted = append(m.relisted, target)
		}
	default:
		target = m.chooseFilePath()
		m.t.Logf("save %q: %v", target, m.saveFiles(target))
	}
	for filePath, content := range m.listFiles() {
		m.formerPaths[content] = append(m.formerPaths[content], filePath)
		m.replaced[before[filePath]] = before[filePath] != content
	}
}

// discardChangeLog restores the catalog from its own snapshot, as a manager does that has fallen behind.
func (m *model) discardChangeLog() {
	var snapshot bytes.Buffer
	source, err := m.Store.Snapshot()
	require.NoError(m.t, err)
	_, err = source.WriteTo(&snapshot)
	require.NoError(m.t, err)
	require.NoError(m.t, source.Close())
	require.NoError(m.t, m.Store.Restore(&snapshot))
}

func (m *model) runSequence() {
	m.saveFiles("/run/0")
	m.pollOnce()
	m.files.OnMessage = func(message proto.Message) error {
		if request, isListing := message.(*pb.ListRequest); isListing {
			request.Limit = 2
			time.Sleep(time.Duration(crc32.ChecksumIEEE(request.GetPath()) >> 8)) // orders concurrent requests
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err := m.injectFailure()
		if page, isPage := message.(*pb.ListResponse); isPage && err == nil {
			m.cursors[string(page.GetRoot().GetPath())] = string(page.GetNextStartAfter())
		}
		for m.random.IntN(4) == 0 {
			m.changeTree()
		}
		return err
	}
	m.beforeDelivery = func(delivery Delivery) error {
		m.t.Logf("deliver %q", delivery.Path)
		return m.injectFailure()
	}
	for range 25 {
		for range m.random.IntN(4) {
			m.changeTree()
		}
		if m.losesLog && m.random.IntN(6) == 0 {
			m.discardChangeLog()
		}
		if _, err := m.feed.Poll(m.t.Context(), m, time.Second); err != nil {
			require.ErrorIs(m.t, err, errInjected)
		}
		if m.random.IntN(4) == 0 {
			m.restartFeed()
		}
		m.t.Logf("position %+v", m.feed.GetPosition())
	}
	m.files.OnMessage, m.beforeDelivery = func(proto.Message) error { return nil }, func(Delivery) error { return nil }
	m.saveFiles("/run/last")
	require.NoError(m.t, m.setMode("/run", 0o755, true))
	m.pollFor(time.Minute)
}

func (m *model) injectFailure() error {
	if m.random.IntN(12) == 0 {
		return errInjected
	}
	return nil
}

func (m *model) checkResult() {
	require.True(m.t, m.feed.IsCurrent())
	require.Empty(m.t, m.feed.GetPosition().Backlog)
	for filePath, content := range m.listFiles() {
		if m.IsRequired(filePath, false) {
			require.Equal(m.t, content, m.copies[filePath], "%q", filePath)
		}
	}
	if !m.hasRemovals && !m.hasMoves {
		require.Empty(m.t, m.losses)
	}
	for content, paths := range m.formerPaths {
		if !m.hasMoves && !slices.ContainsFunc(m.relisted, func(tree string) bool { return exnode.IsWithin(paths[0], tree) }) {
			require.LessOrEqual(m.t, m.delivered[content], 1, "deliveries of content %d at %q", content, paths[0])
		}
		if m.delivered[content] == 0 && !m.replaced[content] && m.IsRequired(paths[len(paths)-1], false) {
			isReported := slices.ContainsFunc(m.losses, func(lost string) bool {
				return slices.ContainsFunc(paths, func(former string) bool { return exnode.IsWithin(former, lost) })
			})
			require.True(m.t, isReported, "the loss of content %d at %q", content, slices.Compact(paths))
		}
	}
}

func TestEveryFileIsDeliveredOnceOrReportedAsLost(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &model{
					fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
					hasMoves: seed&1 != 0, hasRemovals: seed&2 != 0, hasModes: seed&4 != 0, losesLog: seed&8 != 0,
					formerPaths: map[exnode.ContentID][]string{}, replaced: map[exnode.ContentID]bool{}, cursors: map[string]string{},
				}
				m.runSequence()
				m.checkResult()
			})
		})
	}
}

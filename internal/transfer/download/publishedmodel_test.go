package download

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// outputModel stages, publishes, removes and renames outputs between any two polls. Each file's content is the number of its version.
type outputModel struct {
	*scriptFixture
	random *rand.Rand
	// staged and published have the version of each output, by name. versions has the sorted file names of each version.
	staged, published map[string]int
	versions          [][]string
}

func (m *outputModel) changeOutputs() {
	writer, name := catalogtest.WithUser(m.t.Context(), "alice"), fmt.Sprint("plt", m.random.IntN(3))
	version, isStaged := m.staged[name]
	_, isPublished := m.published[name]
	switch kind, otherName := m.random.IntN(8), fmt.Sprint("plt", m.random.IntN(3)); {
	case kind == 0 && isPublished:
		_, err := m.files.Remove(writer, &pb.RemoveRequest{Path: []byte("/run/" + name), Recursive: true})
		require.NoError(m.t, err)
		delete(m.published, name)
	case kind <= 2 && isPublished:
		if _, exists := m.published[otherName]; !exists {
			_, err := m.files.Move(writer, &pb.MoveRequest{Source: []byte("/run/" + name), Destination: []byte("/run/" + otherName)})
			require.NoError(m.t, err)
			m.published[otherName] = m.published[name]
			delete(m.published, name)
		}
	case kind <= 5 && isStaged:
		m.sealOutput("/run/" + name)
		m.published[name] = version
		delete(m.staged, name)
	default:
		if !isStaged {
			version, m.staged[name], m.versions = len(m.versions), len(m.versions), append(m.versions, nil)
		}
		fileName := []string{"a", "b", "sub/c"}[m.random.IntN(3)]
		m.runOutputCommand([]string{"stage", fmt.Sprintf("/run/%s/%s=%d", name, fileName, version)})
		m.versions[version] = slices.Compact(slices.Sorted(slices.Values(append(m.versions[version], fileName))))
	}
	m.t.Log("staged", m.staged, "published", m.published)
}

// checkCopies requires each copy to be one whole version, and the present one if the output is published.
func (m *outputModel) checkCopies() {
	for index := range 3 {
		name, contents := fmt.Sprint("plt", index), map[string]string{}
		localFS := os.DirFS(path.Join(m.localRoot, name))
		_ = fs.WalkDir(localFS, ".", func(fileName string, _ fs.DirEntry, _ error) error {
			if content, err := fs.ReadFile(localFS, fileName); err == nil {
				contents[fileName] = string(content)
			}
			return nil
		})
		version, isPublished := m.published[name]
		if fileNames := slices.Sorted(maps.Keys(contents)); isPublished || len(fileNames) > 0 {
			if !isPublished {
				_, _ = fmt.Sscan(contents[fileNames[0]], &version)
			}
			require.Equal(m.t, m.versions[version], fileNames, name)
			require.Equal(m.t, slices.Repeat([]string{fmt.Sprint(version)}, len(fileNames)), slices.Collect(maps.Values(contents)), name)
		}
	}
}

func (m *outputModel) runSequence(isFollower bool) {
	m.engine.syncer = destination.DeferredSyncer{}
	m.openRun()
	var position changefeed.Position
	for range 5 {
		remainingPollCount := 8
		m.files.OnMessage = func(message proto.Message) error {
			if _, isPoll := message.(*pb.PollChangesRequest); isPoll && remainingPollCount > 0 {
				for remainingPollCount--; m.random.IntN(3) > 0; {
					m.changeOutputs()
				}
			}
			return nil
		}
		script := strings.Repeat("wait;", 5) + "wait"
		if isFollower {
			stop := m.startReader("/run", true)
			m.runScript(script)
			stop()
		} else if next := m.subscribeDuring(script, position); m.random.IntN(3) > 0 { // otherwise it is killed before it stores that
			position = next
		}
		m.checkCopies()
	}
}

func TestEachCopyIsOneWholeVersionAfterRandomPublications(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &outputModel{scriptFixture: newScriptFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
				m.staged, m.published = map[string]int{}, map[string]int{}
				m.runSequence(seed%2 == 0)
			})
		})
	}
}

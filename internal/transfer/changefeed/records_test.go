package changefeed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

func listUnitRecords(tree *recordTree) map[string]Record {
	records := map[string]Record{}
	tree.root.visitTree("/", func(nodePath string, node *recordNode) {
		if node.Digest != 0 {
			records[nodePath] = node.Record
		}
	})
	return records
}

func TestRecordLogRebuildsTheRecordsAndStaysShort(t *testing.T) {
	random, tree, expected := rand.New(rand.NewPCG(1, 1)), &recordTree{}, map[string]Record{}
	chooseDirectory := func() string { return "/run/" + []string{"a", "b c", "\xff%\n"}[random.IntN(3)] }
	deleteTree := func(tree string) {
		maps.DeleteFunc(expected, func(unit string, _ Record) bool { return exnode.IsWithin(unit, tree) })
	}
	for index := range 3 * minCompactedLineCount {
		switch source, destination := chooseDirectory(), chooseDirectory(); {
		case index%50 == 0:
			tree.deleteTree(source)
			deleteTree(source)
		case index%10 == 0 && source != destination:
			tree.moveTree(source, destination)
			deleteTree(destination)
			for unit, record := range maps.Clone(expected) {
				if exnode.IsWithin(unit, source) {
					expected[listing.ReplaceRoot(unit, source, destination)] = record
				}
			}
			deleteTree(source)
		default:
			unit := fmt.Sprint(source, "/", random.IntN(20))
			expected[unit] = Record{exnode.Version(index), Digest(index)}
			tree.setRecord(unit, expected[unit])
		}
	}
	loaded, isValid := loadRecords(tree.log)
	require.True(t, isValid)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, listUnitRecords(tree))
	require.Equal(t, expected, listUnitRecords(loaded))
	require.LessOrEqual(t, loaded.lineCount, minCompactedLineCount)
}

func TestOldestOfMillionsOfRecordsFollowsARename(t *testing.T) {
	const recordCount = 3 << 19
	tree := &recordTree{discardsLog: true}
	for index := range recordCount {
		tree.setRecord(fmt.Sprint("/run/", index), Record{exnode.Version(index + 1), 1})
	}
	tree.moveTree("/run", "/renamed")
	require.Equal(t, Record{1, 1}, tree.getRecord("/renamed/0"))
	require.Equal(t, recordCount, len(tree.findNode("/renamed", false).children))
}

func FuzzRecordLog(f *testing.F) {
	for _, text := range []string{"+ /a 1 2\n> /a /b\n- /b\n", "> / /a\n- /\n", "+ /a 1", "\x00\x00"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if tree, isValid := loadRecords(RecordLog{Size: int64(len(data)), Tail: data}); !isValid {
			require.Empty(t, listUnitRecords(tree))
		}
	})
}

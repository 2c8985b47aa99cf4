package platform

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTimeNamespaceWithAnOffsetCountsAsAnotherBoot(t *testing.T) {
	proc := fstest.MapFS{"sys/kernel/random/boot_id": {Data: []byte("boot\n")}}
	require.NotZero(t, computeBootID(proc))

	proc["self/timens_offsets"] = &fstest.MapFile{Data: []byte("monotonic 0 0\nboottime 0 0\n")}
	hostID := computeBootID(proc)

	proc["self/timens_offsets"].Data = []byte("monotonic 0 0\nboottime 360000 0\n")
	require.NotEqual(t, hostID, computeBootID(proc))
}

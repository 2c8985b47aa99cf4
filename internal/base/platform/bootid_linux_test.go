package platform

import (
	"testing"
	"testing/fstest"
	"time"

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

func TestWallClockOffsetIsConstantAcrossTicks(t *testing.T) {
	countsByOffset := map[time.Duration]int{}
	for range 20 {
		countsByOffset[ReadWallClockOffset()]++
		time.Sleep(5 * time.Millisecond)
	}
	require.NotContains(t, countsByOffset, time.Duration(0))
	require.LessOrEqual(t, len(countsByOffset), 2, "the machine's clock may be stepped once")
}

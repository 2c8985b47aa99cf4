package renewal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

func TestResolveState(t *testing.T) {
	now := time.Now()
	online, offline := directory.Entry{Online: true}, directory.Entry{OfflineSince: now}
	valid, passed := lease.Status{Deadline: now.Add(time.Second)}, lease.Status{Deadline: now}
	for name, test := range map[string]struct {
		stored   exnode.ReplicaState
		entry    directory.Entry
		status   lease.Status
		expected exnode.ReplicaState
	}{
		"healthy":                         {exnode.StateVerified, online, valid, exnode.StateVerified},
		"offline depot":                   {exnode.StateVerified, offline, valid, exnode.StateUnreachable},
		"passed bound on offline depot":   {exnode.StateVerified, offline, passed, exnode.StateUnreachable},
		"passed bound":                    {exnode.StateVerified, online, passed, exnode.StateUnknown},
		"found absent":                    {exnode.StateVerified, offline, lease.Status{Absent: true}, exnode.StateAbsent},
		"corrupt on offline depot":        {exnode.StateCorrupt, offline, valid, exnode.StateCorrupt},
		"renewed but never verified":      {exnode.StateUnknown, online, valid, exnode.StateUnknown},
		"confirmed by another manager":    {exnode.StateVerified, online, lease.Status{}, exnode.StateVerified},
		"no heartbeat yet, lease known":   {exnode.StateVerified, directory.Entry{}, valid, exnode.StateVerified},
		"no heartbeat yet, lease unknown": {exnode.StateVerified, directory.Entry{}, lease.Status{}, exnode.StateUnknown},
	} {
		require.Equal(t, test.expected, resolveState(test.stored, test.entry, test.status, now), name)
	}
}

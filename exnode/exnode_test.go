package exnode_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

// The expected values come from another SHA-256 implementation. Stored data depends on them.
func TestKeyChainMatchesKnownValues(t *testing.T) {
	var key exnode.ManageKey
	require.Equal(t, "374708fff7719dd5979ec875d56cd228", exnode.FormatHex(key.WriteKey()))
	require.Equal(t, "f75dbe115a677184d86eda0e51fee357", exnode.FormatHex(key.ReadKey()))
	require.Equal(t, "caae5b775614d4b4d6b81b9bd4aa27f6", key.AllocationID().String())
}

func TestKeysDoNotAppearInLogs(t *testing.T) {
	key := exnode.NewManageKey()
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("keys", "manage", key, "write", key.WriteKey(), "read", key.ReadKey())
	fmt.Fprint(&output, key, key.WriteKey(), exnode.Replica{ReadKey: key.ReadKey()})
	require.Equal(t, 6, bytes.Count(output.Bytes(), []byte("[redacted]")))
}

func TestDerivedKeyDependsOnEveryInput(t *testing.T) {
	seed := exnode.NewKeySeed()
	key := seed.DeriveManageKey(1, "/a", 0)
	require.Equal(t, key, seed.DeriveManageKey(1, "/a", 0))
	require.NotContains(t, []exnode.ManageKey{
		seed.DeriveManageKey(2, "/a", 0), seed.DeriveManageKey(1, "/b", 0),
		seed.DeriveManageKey(1, "/a", 64), exnode.NewKeySeed().DeriveManageKey(1, "/a", 0),
	}, key)
}

func TestDigestIsIncrementalAndDetectsAnyBitFlip(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for range 50 {
		data := make([]byte, 1+random.IntN(4*exnode.BlockSize))
		_, _ = source.Read(data)
		split := random.IntN(len(data)) / exnode.BlockSize * exnode.BlockSize
		hashes := exnode.BlockHashes(nil).AppendBlocks(data[:split]).AppendBlocks(data[split:])
		require.Len(t, hashes, exnode.CountBlocks(int64(len(data)))*exnode.HashSize)
		require.Equal(t, exnode.ComputeDigest(data), hashes.Digest())

		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		require.NotEqual(t, hashes.Digest(), exnode.ComputeDigest(data))
	}
}

func TestHealthCountsVerifiedReplicasOncePerSite(t *testing.T) {
	newReplica := func(site exnode.Site, state exnode.ReplicaState, lease time.Duration) exnode.Replica {
		return exnode.Replica{Depot: exnode.Depot{Site: site}, State: state, LeaseRemaining: lease}
	}
	health := exnode.AssessHealth([]exnode.Replica{
		newReplica("a", exnode.StateVerified, time.Hour),
		newReplica("a", exnode.StateVerified, time.Hour),
		newReplica("b", exnode.StateVerified, time.Minute),
		newReplica("c", exnode.StateVerified, time.Minute-1),
		newReplica("d", exnode.StateUnreachable, time.Hour),
		newReplica("e", exnode.StateUnknown, time.Hour),
		newReplica("f", exnode.StateCorrupt, time.Hour),
		newReplica("g", exnode.StateAbsent, time.Hour),
	}, time.Minute)
	require.Equal(t, exnode.Health{Sites: []exnode.Site{"a", "b"}, Uncertain: 3}, health)
	require.True(t, health.Satisfies(2))
	require.False(t, health.Satisfies(3))
}

func FuzzCleanPath(f *testing.F) {
	for _, seed := range []string{"/", "/a/../../b/", "a", "//a/./b", "/a\x00", "/\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		cleaned, err := exnode.CleanPath(input)
		if err != nil {
			require.Error(t, exnode.ValidatePath(input))
			return
		}
		require.NoError(t, exnode.ValidatePath(cleaned))
		require.True(t, filepath.IsLocal("."+cleaned))
		require.True(t, exnode.IsWithin(cleaned, "/"))
	})
}

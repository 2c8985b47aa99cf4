// Package consensustest runs a real consensus node in tests of other packages.
package consensustest

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/consensus"
)

// StartNode runs a group of one voter, at site "site-01", on the empty
// stateMachine until the test ends. It returns once the node leads.
func StartNode(t testing.TB, stateMachine consensus.StateMachine) *consensus.Node {
	t.Helper()
	directory := t.TempDir()
	config := consensus.Config{
		Self:           consensus.Member{Name: "manager-1", Site: "site-01", Address: "127.0.0.1:0"},
		Directory:      filepath.Join(directory, "raft"),
		MembershipPath: filepath.Join(directory, "members.json"),
		StateMachine:   stateMachine,
		Client:         &http.Client{},
		Logger:         slog.New(slog.DiscardHandler),
	}
	require.NoError(t, consensus.Bootstrap(config))
	node, err := consensus.Open(config)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-stopped)
	})
	for node.ReadBarrier(ctx) != nil {
		require.Empty(t, stopped, "the node stopped before it became the leader")
	}
	return node
}

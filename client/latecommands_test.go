package client

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/rpc/validity"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// delayedManager is a file service on real consensus, behind a link that can delay requests for longer than their callers wait.
type delayedManager struct {
	*catalogtest.Fixture
	client  *Client
	handler http.Handler
	// shortTimeoutFiles carries the calls of delayedProcedure, and normalFiles all others.
	shortTimeoutFiles, normalFiles *managerclient.Client

	mutex            sync.Mutex
	delayedProcedure string
	delayedRequests  []*http.Request
}

func startDelayedManager(t *testing.T) *delayedManager {
	m, directory := &delayedManager{Fixture: catalogtest.New(t)}, t.TempDir()
	config := consensus.Config{
		Self: consensus.Member{Name: "manager", Site: "site-01", Address: "127.0.0.1:1"}, StateMachine: m.Store,
		Directory: directory, MembershipPath: filepath.Join(directory, "membership"), LogFileSystem: vfs.NewMem(),
		GetPolicy:    func() consensus.Policy { return consensus.Policy{SiteCount: 1, RepairWindow: time.Hour} },
		GetDiskState: func() pb.DiskState { return pb.DiskState_DISK_STATE_UNSPECIFIED }, Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, consensus.Bootstrap(config))
	node, err := consensus.Open(config)
	require.NoError(t, err)
	m.Catalog = catalog.New(m.Store, node)
	_, files := pbconnect.NewFileServiceHandler(fileservicetest.NewClient(m.Catalog, "alice").Service)
	m.handler = validity.GuardRequests(files)

	authority := identitytest.NewAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	credentials := identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")
	server := transport.Server{Credentials: credentials, Revocations: &identity.Revocations{}, Handler: m}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { assert.NoError(t, node.Run(t.Context())) })
	tasks.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })

	dialer := transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleUser, "alice", "site-01")}
	managers := []managerclient.Manager{{Address: listener.Addr().String()}}
	m.shortTimeoutFiles = managerclient.New(dialer, managers, "", 300*time.Millisecond)
	m.normalFiles = managerclient.New(dialer, managers, "", time.Minute)
	t.Cleanup(m.shortTimeoutFiles.Close)
	t.Cleanup(m.normalFiles.Close)
	service := pbconnect.NewFileServiceClient(m, "https://"+identity.RoleManager.ServerName())
	m.client = &Client{files: service, entries: &listing.StatBatcher{Files: service}}
	m.AddSites(3)
	return m
}

func (m *delayedManager) isDelayed(request *http.Request) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return request.URL.Path == m.delayedProcedure
}

// Do implements [connect.HTTPClient].
func (m *delayedManager) Do(request *http.Request) (*http.Response, error) {
	if m.isDelayed(request) {
		return m.shortTimeoutFiles.Do(request)
	}
	return m.normalFiles.Do(request)
}

func (m *delayedManager) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !m.isDelayed(request) {
		m.handler.ServeHTTP(writer, request)
	} else if body, err := io.ReadAll(request.Body); err == nil {
		delayed := request.Clone(context.WithoutCancel(request.Context()))
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		m.mutex.Lock()
		m.delayedRequests = append(m.delayedRequests, delayed)
		m.mutex.Unlock()
		<-request.Context().Done()
	}
}

// abandonChange calls change until the manager has received a request of procedure, and returns a function that delivers it.
func (m *delayedManager) abandonChange(t *testing.T, procedure string, change func() error) (deliverLate func()) {
	var requests []*http.Request
	setProcedure := func(procedure string) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.delayedProcedure, requests = procedure, slices.Clone(m.delayedRequests)
	}
	for setProcedure(procedure); len(requests) == 0; setProcedure(procedure) {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(change()))
	}
	setProcedure("")
	return func() {
		for _, request := range requests {
			ctx, cancel := context.WithTimeout(request.Context(), 300*time.Millisecond) // its connection closes after the delivery
			m.handler.ServeHTTP(httptest.NewRecorder(), request.WithContext(ctx))
			cancel()
		}
	}
}

func TestCommandThatHasFailedAsUnavailableNeverTakesEffectLater(t *testing.T) {
	changeMode := func(mode string) func(*Client) error {
		return func(c *Client) error {
			_, err := c.ChangeAccess(t.Context(), "/run/file", AccessChange{Mode: mode})
			return err
		}
	}
	removeTree := func(c *Client) error {
		_, err := c.Remove(t.Context(), "/run", RemoveOptions{Recursive: true})
		return err
	}
	for procedure, scenario := range map[string]struct {
		abandoned func(*Client) error
		// The later command saves laterPath, or else is later.
		laterPath string
		later     func(*Client) error
	}{
		pbconnect.FileServiceRemoveProcedure: {abandoned: removeTree, laterPath: "/run/later"},
		pbconnect.FileServiceMoveProcedure: {laterPath: "/final/file", abandoned: func(c *Client) error {
			_, err := c.Move(t.Context(), "/run/file", "/final/file")
			return err
		}},
		pbconnect.FileServiceChangeAccessProcedure: {abandoned: changeMode("644"), later: changeMode("600")},
		pbconnect.FileServiceEmptyTrashProcedure: {later: removeTree, abandoned: func(c *Client) error {
			_, err := c.files.EmptyTrash(t.Context(), &pb.EmptyTrashRequest{RequestId: managerclient.NewRequestID(), Path: []byte("/")})
			return err
		}},
	} {
		t.Run(filepath.Base(procedure), func(t *testing.T) {
			t.Parallel()
			m, ctx := startDelayedManager(t), catalogtest.WithUser(t.Context(), "alice")
			saveFile := func(path string) {
				require.Positive(t, m.SaveFiles(ctx, m.MustOpenUpload(ctx, nil), catalogtest.NewFile(path, 1))[0].GetVersion())
			}
			saveFile("/run/file")
			deliverLate := m.abandonChange(t, procedure, func() error { return scenario.abandoned(m.client) })
			if scenario.later != nil {
				require.NoError(t, scenario.later(m.client))
			} else {
				saveFile(scenario.laterPath)
			}
			expectedRevision := m.GetView().Revision()

			deliverLate()

			require.Equal(t, expectedRevision, m.GetView().Revision(), "a command has entered the log")
		})
	}
}

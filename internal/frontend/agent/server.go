// Package agent serves the file operations of package client to the Python package, as HTTP on a Unix socket.
// All processes of one user, configuration and job share one agent, and so its connections and its read cache.
//
// A request is POST /v2/OPERATION, with its arguments in the query. No request depends on an earlier
// one, so a new agent can continue where a killed one stopped. A failure is status 500 and an [errorReply].
package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// ProtocolVersion must equal the Python package's. It changes whenever either side would misread the other.
	ProtocolVersion = 2
	// TemporaryDirectory replaces $TMPDIR, which belongs to one batch job, and can be longer than a socket's path may be.
	TemporaryDirectory = "/tmp"

	// idleTimeout keeps the agent, and its cache, between the programs of a shell loop.
	idleTimeout     = 5 * time.Second
	shutdownTimeout = 10 * time.Second
)

var operationPrefix = fmt.Sprintf("/v%d/", ProtocolVersion)

// Server is an agent.
type Server struct {
	Client *client.Client
	// ClusterID distinguishes the file handles of this cluster from those of others, whose content IDs may be equal.
	ClusterID uint64

	names nameCaches
}

// call is one request.
type call struct {
	*Server
	ctx      context.Context
	query    url.Values
	path     string
	body     io.Reader
	trailer  http.Header // filled at the end of body
	response http.ResponseWriter
}

var operations = map[string]func(*call) error{
	"stat": (*call).statPath, "list": (*call).listDirectory, "open": (*call).openFile, "read": (*call).readRange,
	"write": (*call).writeFile, "copy": (*call).copyFile, "move": (*call).moveEntry,
	"remove": (*call).removeEntry, "restore": (*call).restoreEntry, "mkdir": (*call).makeDirectory, "check-links": (*call).checkLocalLinks,
	"put-trees":  newTransferOperation((*runningJob).putSources, (*call).statLocalSource),
	"get-trees":  newTransferOperation((*runningJob).getSource, (*call).statRemoteSource),
	"copy-trees": newTransferOperation((*runningJob).copySource, (*call).statRemoteSource),
}

// Serve answers requests until ctx ends, or no connection has been open for idleTimeout.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.names = nameCaches{client: s.Client, trees: map[string]*lookupTree{}}
	defer s.names.dropTree("/")
	server := &http.Server{Handler: http.HandlerFunc(s.serveRequest), ConnState: newIdleHook(cancel)}
	return transport.ServeUntilDone(ctx, server, shutdownTimeout, func() error { return server.Serve(listener) })
}

// newIdleHook returns a hook that calls onIdle once no connection has been open for idleTimeout.
func newIdleHook(onIdle func()) func(net.Conn, http.ConnState) {
	var mutex sync.Mutex // guards connectionCount and timer
	connectionCount, timer := 0, time.AfterFunc(idleTimeout, onIdle)
	return func(_ net.Conn, state http.ConnState) {
		mutex.Lock()
		defer mutex.Unlock()
		if state == http.StateNew {
			connectionCount++
			timer.Stop()
		}
		if state == http.StateClosed {
			if connectionCount--; connectionCount == 0 {
				timer.Reset(idleTimeout)
			}
		}
	}
}

func (s *Server) serveRequest(response http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	c := &call{
		Server: s, ctx: request.Context(), query: query, path: query.Get("path"),
		body: request.Body, trailer: request.Trailer, response: response,
	}
	if operation, found := operations[strings.TrimPrefix(request.URL.Path, operationPrefix)]; !found {
		err := fmt.Errorf("unknown operation %q: install the Python package of the depotfs program's release", request.URL.Path)
		c.sendError(errnoError{syscall.ENOSYS, err})
	} else if err := operation(c); err != nil {
		c.sendError(err)
	}
}

func (c *call) sendJSON(reply any) error { return json.NewEncoder(c.response).Encode(reply) }

// Package agent serves the file operations of package client to the Python package, as HTTP on a Unix socket.
// All processes of one user, configuration and job share one agent, and so its connections and its read cache.
//
// A request is POST /v1/OPERATION, with its arguments in the query. No request depends on an earlier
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
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/frontend/zarrchunk"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// idleTimeout keeps the agent, and its cache, between the programs of a shell loop.
	idleTimeout     = 5 * time.Second
	shutdownTimeout = 10 * time.Second
)

// Server is an agent.
type Server struct {
	Client *client.Client
	// ClusterID distinguishes the file handles of this cluster from those of others, whose content IDs may be equal.
	ClusterID uint64

	names        nameCaches
	chunkResults zarrchunk.ResultCache
}

// call is one request.
type call struct {
	*Server
	ctx      context.Context
	query    url.Values
	path     string
	body     io.Reader
	response http.ResponseWriter
}

var operations = map[string]func(*call) error{
	"/v1/stat": (*call).statPath, "/v1/list": (*call).listDirectory, "/v1/open": (*call).openFile, "/v1/read": (*call).readRange,
	"/v1/write": (*call).writeFile, "/v1/copy": (*call).copyFile, "/v1/move": (*call).moveEntry,
	"/v1/remove": (*call).removeEntry, "/v1/restore": (*call).restoreEntry, "/v1/mkdir": (*call).makeDirectory,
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
	c := &call{Server: s, ctx: request.Context(), query: query, path: query.Get("path"), body: request.Body, response: response}
	if operation, found := operations[request.URL.Path]; !found {
		c.sendError(errnoError{syscall.ENOSYS, fmt.Errorf("unknown operation %q: the depotfs program is older than the Python package", request.URL.Path)})
	} else if err := operation(c); err != nil {
		c.sendError(err)
	}
}

func (c *call) sendJSON(reply any) error { return json.NewEncoder(c.response).Encode(reply) }

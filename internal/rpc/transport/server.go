package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	// DefaultMaxConnections is the connection limit of a Server that sets none.
	DefaultMaxConnections = 16384
	maxHeaderBytes        = 16 << 10
	shutdownTimeout       = time.Second
)

// Server serves HTTP/1.1 and HTTP/2 to the members of a cluster. A client
// certificate is optional, so each handler states its needs with [RequireRole].
// Foreign and revoked certificates are refused before any handler runs.
type Server struct {
	Credentials *identity.Credentials
	Revocations *identity.Revocations
	Handler     http.Handler
	// MaxConnections limits open connections; further ones wait in the accept queue.
	MaxConnections int
}

// Serve accepts connections until ctx ends, then gives requests in progress shutdownTimeout to finish.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	config := newTLSConfig()
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.ClientCAs = newCertificatePool(s.Credentials)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return s.Credentials.Certificate(), nil
	}
	server := &http.Server{
		Handler:           authenticateRequests(s.Handler, s.Revocations),
		TLSConfig:         config,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       serverIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	trackConnections(server)
	listener = netutil.LimitListener(listener, cmp.Or(s.MaxConnections, DefaultMaxConnections))

	return ServeUntilDone(ctx, server, shutdownTimeout, func() error { return server.ServeTLS(bulkListener{listener}, "", "") })
}

// ServeUntilDone calls serve, which must run server. When ctx ends, it gives requests
// in progress gracePeriod to finish, and then closes their connections.
func ServeUntilDone(ctx context.Context, server *http.Server, gracePeriod time.Duration, serve func() error) error {
	defer server.Close()
	served := make(chan error, 1)
	go func() { served <- serve() }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), gracePeriod)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); err != nil && server.ErrorLog != nil {
		server.ErrorLog.Printf("aborting the requests in progress: %v", err)
	}
	return nil
}

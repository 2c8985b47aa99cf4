package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	maxHeaderBytes = 16 << 10
	// A client's requests beyond maxManagerStreamCount wait at the client. A burst of
	// thousands of handlers lowers the throughput of a starved manager.
	maxManagerStreamCount = 256
	shutdownTimeout       = time.Second
)

// Server serves HTTP/1.1 and HTTP/2 to the members of a cluster. A client
// certificate is optional, so each handler states its needs with [RequireRole].
// Foreign and revoked certificates are refused before any handler runs.
type Server struct {
	Credentials *identity.Credentials
	Revocations *identity.Revocations
	Handler     http.Handler
	Limits      Limits
}

// Serve accepts connections until ctx ends, then gives requests in progress shutdownTimeout to finish.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	config := newTLSConfig()
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.ClientCAs = newCertificatePool(s.Credentials)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return s.Credentials.Certificate(), nil
	}
	streamCount := maxConnectionCount
	if s.Credentials.Identity.Role == identity.RoleManager {
		streamCount = maxManagerStreamCount
	}
	guard := newOverloadGuard(s.Credentials.Identity.Role, s.Limits)
	server := &http.Server{
		Handler:           authenticateRequests(guard.guardRequests(s.Handler), s.Revocations),
		ConnContext:       withConn,
		TLSConfig:         config,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       serverIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: streamCount},
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	listener = inboundListener{listener, guard.connections}
	return ServeUntilDone(ctx, server, shutdownTimeout, func() error { return server.ServeTLS(listener, "", "") })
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

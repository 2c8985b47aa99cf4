// Package dashboard serves read-only web pages about a cluster to the user who runs it.
//
// Pages are rendered here from view models that hold no keys, so the browser
// receives only escaped text and SVG.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	readHeaderTimeout     = time.Minute
	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"
)

// Cluster is the read-only part of [client.Client] that the dashboard uses.
type Cluster interface {
	GetStatus(context.Context) (client.ClusterStatus, error)
	ListDamagedFiles(ctx context.Context, after client.DamagedFile, limit int) (client.DamagedFilePage, error)
	ListDamagedTree(ctx context.Context, remotePath string) (files []client.DamagedFile, isPartial bool, err error)
	GetRateHistory(ctx context.Context, period time.Duration) (client.RateHistory, error)
	SumDamage(ctx context.Context, remotePaths []string) (sums []client.DamagedFile, isPartial bool, err error)
	GetManagerGroup(context.Context) (client.ManagerGroup, error)
	ListDepots(context.Context) ([]client.DepotStatus, error)
	ListUploads(ctx context.Context, remotePath string) ([]client.Upload, error)
	ListTasks(ctx context.Context, options client.ListTasksOptions) ([]client.Task, error)
	Stat(ctx context.Context, remotePath string) (client.Entry, error)
	List(ctx context.Context, remotePath string, options client.ListOptions) iter.Seq2[client.Entry, error]
	ExtentsFrom(ctx context.Context, entry client.Entry, offset int64) iter.Seq2[exnode.Extent, error]
}

// Server is a dashboard that is bound to a loopback port.
type Server struct {
	listener net.Listener
	secret   string
}

// Listen binds address, which must be a loopback HOST:PORT. Port 0 selects a free port.
func Listen(address string) (*Server, error) {
	if host, _, err := net.SplitHostPort(address); err != nil || !isLoopback(host) {
		return nil, fmt.Errorf("listen address %q is not a loopback HOST:PORT; to view the dashboard from another host, forward its port with ssh -L", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Server{listener: listener, secret: rand.Text()}, nil
}

// URL returns the address of the overview page. It contains the secret that grants access.
func (s *Server) URL() string { return fmt.Sprintf("http://%s/%s/", s.listener.Addr(), s.secret) }

// Serve answers requests until ctx ends, and closes the listener.
func (s *Server) Serve(ctx context.Context, cluster Cluster) error {
	server := &http.Server{Handler: restrictAccess(newPageHandler(cluster), s.secret), ReadHeaderTimeout: readHeaderTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// restrictAccess serves handler under /secret/, to requests that name a loopback host.
//
// The secret excludes other local users and other web origins. It is not a
// cookie, because browsers send a host's cookies to all of its ports. The Host
// check excludes DNS rebinding, and ignores the port to allow ssh -L.
func restrictAccess(handler http.Handler, secret string) http.Handler {
	handler = http.StripPrefix("/"+secret, handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")

		candidate, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		switch {
		case !isLoopback((&url.URL{Host: request.Host}).Hostname()):
			http.Error(writer, "The Host header does not name a loopback address.", http.StatusForbidden)
		case subtle.ConstantTimeCompare([]byte(candidate), []byte(secret)) != 1:
			http.Error(writer, `Open the URL that "depotfs dashboard" printed.`, http.StatusForbidden)
		case !hasSlash:
			http.Redirect(writer, request, "/"+secret+"/", http.StatusFound)
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

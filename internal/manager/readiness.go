package manager

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

// checkCatalogUsable returns an error while a request would wait for a time that grows with the catalog, or get a replaced one.
// It does no I/O.
func (m *manager) checkCatalogUsable() error {
	switch {
	case m.store.IsVerifying():
		return errors.New("this manager is verifying its copy of the catalog")
	case m.node.Status().IsCatchingUp:
		return errors.New("this manager is catching up with the others")
	default:
		return m.checkNotSuperseded()
	}
}

// refuseWhileUnusable sends a client on to the next manager at once.
func (m *manager) refuseWhileUnusable(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := m.checkCatalogUsable(); err != nil {
			transport.WriteError(writer, request, connect.NewError(connect.CodeUnavailable, err))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// serveReadiness answers 200 if this manager can serve a linearizable read.
func (m *manager) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	err := m.checkCatalogUsable()
	if err == nil {
		err = cmp.Or(m.node.ReadBarrier(request.Context()), m.checkCatalogUsable(), m.store.CheckDigestConfirmed())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

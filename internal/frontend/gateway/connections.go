package gateway

import (
	"net"
	"net/http"
	"sync"

	"github.com/suvela/depotfs/internal/base/budget"
)

// getConnectionLimit returns how many S3 connections are served at once. Further ones wait in the kernel's queue, so
// that they cannot take the descriptors that the connections to depots need. A gateway opens no local files.
func getConnectionLimit() int { return 2 * budget.Get().LocalFiles }

// limitIdleConnections turns keep-alive off while more than half of connectionLimit are open, so that idle clients do not take every connection.
func limitIdleConnections(server *http.Server, connectionLimit int) {
	var mutex sync.Mutex
	openCount := 0
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateActive || state == http.StateIdle {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		wasOverThreshold := openCount > connectionLimit/2
		if state == http.StateNew {
			openCount++
		} else {
			openCount--
		}
		if isOverThreshold := openCount > connectionLimit/2; isOverThreshold != wasOverThreshold {
			server.SetKeepAlivesEnabled(!isOverThreshold)
		}
	}
}

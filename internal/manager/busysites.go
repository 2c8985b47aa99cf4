package manager

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// minBusyBytes is what an upload must still have to send for readers to spare its site's uplink.
	minBusyBytes = 64 << 20
	// maxBusySites bounds the size of the header.
	maxBusySites             = 64
	busySitesRefreshInterval = time.Second
)

// announceBusySites adds the sites of the large active uploads to each response. They are only a hint, so they may be stale.
func (m *manager) announceBusySites(handler http.Handler) http.Handler {
	var mutex sync.Mutex
	var sites []string
	var listedAt time.Time
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		if time.Since(listedAt) >= busySitesRefreshInterval {
			sites, listedAt = listBusySites(m.catalog), time.Now()
		}
		writer.Header()[transport.BusySiteHeader] = slices.Clone(sites)
		mutex.Unlock()
		handler.ServeHTTP(writer, request)
	})
}

func listBusySites(source *catalog.Catalog) (sites []string) {
	view := source.OpenLocalView()
	defer view.Close()
	for upload, err := range view.ScanUploads() {
		if err != nil || len(sites) == maxBusySites {
			break // the request itself reports a failure of the catalog
		}
		// A client chooses its writer site, which must not be able to break the header.
		site := string(upload.WriterSite)
		if !upload.Interrupted && upload.RemainingBytes >= minBusyBytes && !slices.Contains(sites, site) && identity.ValidateName(site) == nil {
			sites = append(sites, site)
		}
	}
	return sites
}

package managerclient

import (
	"net/http"
	"sync/atomic"
)

// One TCP connection beside a client's own data often stays at 2 MB/s for seconds on a long path, which
// is 10,000 tiny files a second. So concurrent large requests use several (journal/small-files.md).
const connectionCount, minLargeRequestBytes = 4, 16 << 10

// transportSet has one connection to each manager in each of its transports. Small requests use the first.
type transportSet [connectionCount]struct {
	*http.Transport
	pendingBytes atomic.Int64 // of the large requests without a reply
}

func (s *transportSet) RoundTrip(request *http.Request) (*http.Response, error) {
	chosen := &s[0]
	if request.ContentLength >= minLargeRequestBytes {
		for index := range s {
			if s[index].pendingBytes.Load() < chosen.pendingBytes.Load() {
				chosen = &s[index]
			}
		}
		chosen.pendingBytes.Add(request.ContentLength)
		defer chosen.pendingBytes.Add(-request.ContentLength)
	}
	return chosen.RoundTrip(request)
}

func (s *transportSet) CloseIdleConnections() {
	for index := range s {
		s[index].CloseIdleConnections()
	}
}

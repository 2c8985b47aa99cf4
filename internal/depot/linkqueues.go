package depot

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/slotqueue"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// While repair is late, the leader limits the user transfers across the links that it needs. Each byte crosses
// a link in one load, store or write, so those requests wait here for a slot (journal/late-repair.md).

const (
	maxSlotUseTime = 4 * time.Second
	// At most 1/waitingDivisor of the requests that a depot accepts wait for a link.
	waitingDivisor = 4
)

var errQueueFull = errors.New("the depot's queue for the link is full")

// siteLink is one direction of a site's wide-area link.
type siteLink struct {
	site      exnode.Site
	isInbound bool
}

// linkQueue holds the user transfers of one depot across one link.
type linkQueue struct {
	slotqueue.Queue
	expiry *time.Timer
	// wasUsed is set by each request, and isUsed takes its value when the limit is renewed.
	wasUsed, isUsed bool
	receivingCount  atomic.Int64 // stores and writes whose bodies are arriving
}

// linkQueues is safe for concurrent use. The zero value limits nothing.
type linkQueues struct {
	mutex        sync.RWMutex
	queues       map[siteLink]*linkQueue
	waitingCount atomic.Int64
}

// SetLinkLimits starts or renews each of limits. The others stay until they expire.
func (s *Server) SetLinkLimits(limits []*pb.LinkLimit) {
	links := &s.traffic.links
	links.mutex.Lock()
	defer links.mutex.Unlock()
	if links.queues == nil {
		links.queues = map[siteLink]*linkQueue{}
	}
	for _, limit := range limits {
		link := siteLink{exnode.Site(limit.GetLink().GetSite()), limit.GetLink().GetInbound()}
		queue := links.queues[link]
		if queue == nil || !queue.expiry.Stop() {
			queue = &linkQueue{Queue: slotqueue.Queue{MaxUseTime: maxSlotUseTime}}
			links.queues[link] = queue
		}
		queue.SetLimit(limit.GetTransferCount())
		queue.isUsed, queue.wasUsed = queue.wasUsed || queue.CountWaiters() > 0, false
		queue.expiry = time.AfterFunc(time.Duration(limit.GetValidityNanos()), func() { links.removeQueue(link, queue) })
	}
}

// ListUsedLinks returns the limited links across which users have transferred since the last but one SetLinkLimits.
func (s *Server) ListUsedLinks() (used []*pb.SiteLink) {
	s.traffic.links.mutex.RLock()
	defer s.traffic.links.mutex.RUnlock()
	for link, queue := range s.traffic.links.queues {
		if queue.isUsed || queue.wasUsed {
			used = append(used, &pb.SiteLink{Site: string(link.site), Inbound: link.isInbound})
		}
	}
	return used
}

func (l *linkQueues) removeQueue(link siteLink, queue *linkQueue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queue.SetLimit(0); l.queues[link] == queue {
		delete(l.queues, link)
	}
}

func (l *linkQueues) isLimited(link siteLink) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.queues[link] != nil
}

// findQueue returns the queue with the lower limit of the two links between the sites, or nil if neither has a limit.
func (l *linkQueues) findQueue(sender, receiver exnode.Site) *linkQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue, inbound := l.queues[siteLink{sender, false}], l.queues[siteLink{receiver, true}]
	if queue == nil || inbound != nil && inbound.GetLimit() < queue.GetLimit() {
		queue = inbound
	}
	if queue == nil || sender == receiver {
		return nil
	}
	queue.wasUsed = true
	return queue
}

// acquireSlot is [slotqueue.Queue.Acquire], but fails with errQueueFull if too many requests wait.
func (l *linkQueues) acquireSlot(ctx context.Context, queue *linkQueue, onWait func()) (func(time.Duration), error) {
	defer l.waitingCount.Add(-1)
	if l.waitingCount.Add(1) > int64(max(1, getRequestLimit()/waitingDivisor)) {
		return nil, errQueueFull
	}
	return queue.Acquire(ctx, wire.QueueReportInterval, onWait)
}

// queueLoad makes a user's load wait for its link, and tells the caller so with interim responses.
func (s *Server) queueLoad(writer http.ResponseWriter, request *http.Request) (release func(), isAdmitted bool) {
	var queue *linkQueue
	if request.Header.Get(wire.QueueHeader) != "" && !isCopyLoad(request) {
		queue = s.traffic.links.findQueue(s.getSite(), transport.GetPeer(request.Context()).Site)
	}
	if queue == nil {
		return func() {}, true
	}
	releaseSlot, err := s.traffic.links.acquireSlot(request.Context(), queue, func() { writer.WriteHeader(http.StatusProcessing) })
	if err != nil {
		writer.Header().Set("Retry-After", strconv.Itoa(int(wire.QueueRetryDelay.Seconds())))
		writer.WriteHeader(http.StatusTooManyRequests)
		return nil, false
	}
	restoreBuffer := transport.LimitUnsentBytes(request) // the slot would otherwise be free while the kernel still sends
	return func() {
		restoreBuffer()
		releaseSlot(0)
	}, true
}

// findUploadQueue returns the queue for the bytes that the caller of ctx sends, or nil.
func (s *Server) findUploadQueue(ctx context.Context) *linkQueue {
	if peer := transport.GetPeer(ctx); peer.Role != identity.RoleDepot && peer.Role != identity.RoleManager {
		return s.traffic.links.findQueue(peer.Site, s.getSite())
	}
	return nil
}

// beginUpload is for a request whose body the caller sends without waiting, so that it cannot be held back. The handler must
// call waitForSlot after the last byte and before its reply. That delays the caller's next request by the time that this one took.
func (s *Server) beginUpload(ctx context.Context) (waitForSlot func(onWait func())) {
	queue, startedAt := s.findUploadQueue(ctx), time.Now()
	if queue == nil {
		return func(func()) {}
	}
	firstCount, isCharged := queue.receivingCount.Add(1), false
	return func(onWait func()) {
		if isCharged {
			return
		}
		isCharged = true
		linkTime := time.Since(startedAt) / time.Duration(max(firstCount, queue.receivingCount.Add(-1)+1))
		if release, err := s.traffic.links.acquireSlot(ctx, queue, onWait); err == nil {
			release(linkTime)
		}
	}
}

func (s *Server) getSite() exnode.Site { return s.config.Dialer.Credentials.Identity.Site }

func getRequestLimit() int {
	return min(maxRequestCount, transport.GetDescriptorShare()) // each request may open a file
}

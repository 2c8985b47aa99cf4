package depotquorum

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// A manager asks the others for their heartbeats from refreshMargin before its own are too old.
	refreshMargin   = 3 * time.Second
	refreshInterval = 500 * time.Millisecond
	pollInterval    = 50 * time.Millisecond
	// maxWait lets a client learn the reason, and try another manager.
	maxWait           = time.Second
	maxNamedSiteCount = 5
)

// contact is the latest heartbeat of a depot that any manager has received.
type contact struct {
	sentAfter   time.Time
	fencedEpoch uint64
}

// reply is this manager's latest reply to a heartbeat. The depot sends the next one after it.
type reply struct {
	incarnation uint64
	uptimeNanos int64
	sentAt      time.Time
}

// Guard tells one manager whether a restore or recovery may have replaced its catalog. All exported fields are required.
type Guard struct {
	OpenView    func() *catalog.View
	Revocations *identity.Revocations
	GetEpoch    func() uint64

	mutex    sync.Mutex
	contacts map[Key]contact
	replies  map[Key]reply
	// set was computed from table and revokedCount names.
	set          *pb.DepotSet
	table        *catalog.DepotTable
	revokedCount int
	validUntil   time.Time // of the last successful check
}

// GetSet returns the depots that count in this manager's catalog. The caller must not modify them.
func (g *Guard) GetSet() *pb.DepotSet {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.updateSet()
}

func (g *Guard) updateSet() *pb.DepotSet {
	view := g.OpenView()
	defer view.Close()
	if revoked, _ := g.Revocations.GetLog(); view.Depots() != g.table || len(revoked) != g.revokedCount {
		depots := slices.DeleteFunc(slices.Clone(view.Depots().List()), func(depot catalog.Depot) bool { return g.Revocations.Contains(depot.NodeName) })
		g.set, g.table, g.revokedCount = NewSet(depots, view.Settings().DefaultReplicas, view.Revision()), view.Depots(), len(revoked)
		g.validUntil = time.Time{}
	}
	return g.set
}

// RecordHeartbeat returns the function to call just before the reply. A heartbeat may have waited in a
// buffer while this manager was paused, so it counts from the previous reply, which a request with a digest has followed.
func (g *Guard) RecordHeartbeat(depot identity.Identity, request *pb.HeartbeatRequest) (recordReply func()) {
	key := NewKey(depot.Site, depot.Name)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isOvertaken := func(last reply) bool {
		return last.incarnation == request.GetIncarnation() && last.uptimeNanos >= request.GetUptimeNanos()
	}
	if last := g.replies[key]; len(request.GetClusterDigest()) > 0 && last.incarnation == request.GetIncarnation() && !isOvertaken(last) {
		g.recordContact(key, contact{sentAfter: last.sentAt, fencedEpoch: request.GetFencedEpoch()})
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.replies == nil {
			g.replies = map[Key]reply{}
		}
		if !isOvertaken(g.replies[key]) {
			g.replies[key] = reply{incarnation: request.GetIncarnation(), uptimeNanos: request.GetUptimeNanos(), sentAt: time.Now()}
		}
	}
}

func (g *Guard) recordContact(key Key, latest contact) {
	if g.contacts == nil {
		g.contacts = map[Key]contact{}
	}
	if latest.sentAfter.After(g.contacts[key].sentAfter) {
		g.contacts[key] = latest
	}
}

// HasHeard reports whether depot has sent a heartbeat after the given time.
func (g *Guard) HasHeard(depot catalog.Depot, after time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.contacts[NewKey(depot.Site, depot.NodeName)].sentAfter.After(after)
}

// Check returns an error unless heartbeats show that no unforced restore or recovery was active at the given time.
func (g *Guard) Check(at time.Time) error {
	epoch := g.GetEpoch()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	set := g.updateSet()
	if at.Before(g.validUntil) {
		return nil
	}
	limit := GetSilenceLimit(set)
	for _, until := range []time.Time{at.Add(refreshInterval), at} { // the first saves the checks of the next commands
		isQuorum, heardSites := FindQuorum(set, func(key Key) bool {
			return !g.contacts[key].sentAfter.After(until.Add(-limit)) || g.contacts[key].fencedEpoch > epoch
		})
		if !isQuorum {
			g.validUntil = until
			break
		}
		if until.Equal(at) {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the managers hear from the depots of only %d of %d sites %v, so a restore or recovery "+
				`may replace this catalog; changes wait until more depots return, or an admin runs "depotfs node revoke" for those that are gone for good`,
				len(heardSites), len(set.GetSites()), heardSites[:min(len(heardSites), maxNamedSiteCount)]))
		}
	}
	return nil
}

// Wait repeats Check for the time of its call, so heartbeats that load has delayed still end the wait.
func (g *Guard) Wait(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		if err := g.Check(startedAt); err == nil || time.Since(startedAt) > maxWait || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// ListDepotContacts implements [pbconnect.DepotContactServiceHandler]. The caller must restrict it to managers.
func (g *Guard) ListDepotContacts(context.Context, *pb.ListDepotContactsRequest) (*pb.ListDepotContactsResponse, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	response := &pb.ListDepotContactsResponse{}
	for key, latest := range g.contacts {
		response.Contacts = append(response.Contacts, &pb.DepotContact{
			Site: key.Site, NameHash: key.NameHash, AgeNanos: int64(time.Since(latest.sentAfter)), FencedEpoch: latest.fencedEpoch,
		})
	}
	return response, nil
}

// Run copies the contacts of the managers at the addresses of listPeers while this one has too few, until ctx ends.
// A firewall may let each depot connect to only some managers.
func (g *Guard) Run(ctx context.Context, client *http.Client, listPeers func() []string) {
	for wait.Sleep(ctx, refreshInterval) == nil {
		if g.Check(time.Now().Add(refreshMargin)) == nil {
			continue
		}
		survey.QueryEach(ctx, listPeers(), refreshMargin, func(ctx context.Context, address string) error {
			sentAt := time.Now()
			response, err := pbconnect.NewDepotContactServiceClient(client, "https://"+address, transport.WithoutCompression()).
				ListDepotContacts(ctx, &pb.ListDepotContactsRequest{})
			g.mutex.Lock()
			defer g.mutex.Unlock()
			for _, latest := range response.GetContacts() {
				g.recordContact(Key{latest.GetSite(), latest.GetNameHash()},
					contact{sentAfter: sentAt.Add(-time.Duration(latest.GetAgeNanos())), fencedEpoch: latest.GetFencedEpoch()})
			}
			return err
		})
	}
}

package streams

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

var remoteDepots = []exnode.Depot{{Site: "b", Address: "b.example:7101"}, {Site: "c", Address: "c.example:7101"}}

// simulatedLink is a fluid model of one bottleneck. A request waits for two round trips, and then
// gets an equal share of the capacity, up to the rate that its window allows.
type simulatedLink struct {
	capacity, streamRate float64 // bytes per second
	roundTrip            time.Duration
	queueDelay           atomic.Int64
}

type simulatedRequest struct {
	sendsFrom      time.Time
	remainingBytes float64
	finish         func(int64)
}

type simulatedClient struct {
	controller *Controller
	requests   []*simulatedRequest
	byteCount  float64
}

const simulationStep = 20 * time.Millisecond

func (l *simulatedLink) measureRoundTrip(context.Context, string) (time.Duration, error) {
	roundTrip := l.roundTrip + time.Duration(l.queueDelay.Load())
	time.Sleep(roundTrip)
	return roundTrip, nil
}

// runStep returns the number of streams that are sending.
func (l *simulatedLink) runStep(clients []*simulatedClient, random *rand.Rand) (sendingCount float64) {
	for _, client := range clients {
		for len(client.requests) < client.controller.GetLimit() {
			request := &simulatedRequest{time.Now().Add(2 * l.roundTrip), nominalRequestBytes, client.controller.StartRequest(remoteDepots)}
			client.requests = append(client.requests, request)
		}
	}
	time.Sleep(simulationStep)
	var sending []*simulatedRequest
	for _, client := range clients {
		sending = append(sending, client.requests...)
	}
	sending = slices.DeleteFunc(sending, func(r *simulatedRequest) bool { return time.Now().Before(r.sendsFrom) })
	sendingCount = float64(len(sending))
	for _, request := range sending {
		request.remainingBytes -= min(l.streamRate, l.capacity/sendingCount) * simulationStep.Seconds() * 2 * random.Float64()
	}
	if l.queueDelay.Store(0); sendingCount*l.streamRate > l.capacity {
		l.queueDelay.Store(random.Int64N(int64(100 * time.Millisecond)))
	}
	for _, client := range clients {
		client.requests = slices.DeleteFunc(client.requests, client.finishIfComplete)
	}
	return sendingCount
}

func (c *simulatedClient) finishIfComplete(request *simulatedRequest) bool {
	if request.remainingBytes <= 0 {
		c.byteCount += nominalRequestBytes
		request.finish(nominalRequestBytes)
	}
	return request.remainingBytes <= 0
}

// runClients returns each client's part of the capacity, and the mean number of streams that were sending.
func (l *simulatedLink) runClients(clientCount int, random *rand.Rand) (shares []float64, meanStreams float64) {
	const duration = 30 * time.Second
	clients := make([]*simulatedClient, clientCount)
	for index := range clients {
		clients[index] = &simulatedClient{controller: NewController(Options{MeasureRoundTrip: l.measureRoundTrip}, "a", testRange)}
	}
	for range duration / simulationStep {
		meanStreams += l.runStep(clients, random) * simulationStep.Seconds() / duration.Seconds()
	}
	for _, client := range clients {
		shares = append(shares, client.byteCount/duration.Seconds()/l.capacity)
		for _, request := range client.requests {
			request.finish(0)
		}
	}
	time.Sleep(probeTimeout) // synctest fails the test unless the probes have stopped by then
	return shares, meanStreams
}

func TestOneClientFillsAnyLink(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			link := &simulatedLink{capacity: 40e6 * float64(int(1)<<random.IntN(6)), streamRate: 10e6 + 30e6*random.Float64()}
			link.roundTrip = time.Duration(1+random.IntN(150)) * time.Millisecond
			shares, _ := link.runClients(1, random)
			require.Greater(t, shares[0], 0.75, "seed %d: %+v", seed, link)
		})
	}
}

func TestManyClientsShareAShortLinkWithFewStreams(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			link := &simulatedLink{capacity: 60e6, streamRate: 60e6, roundTrip: time.Duration(1+random.IntN(10)) * time.Millisecond}
			clientCount := 5 + random.IntN(20)
			shares, meanStreams := link.runClients(clientCount, random)
			require.Less(t, meanStreams, 2*float64(clientCount), "seed %d", seed)
			median := statistics.Percentile(shares, 50)
			require.Greater(t, median*float64(clientCount), 0.8, "seed %d", seed)
			require.Greater(t, slices.Min(shares), median/2, "seed %d", seed)
		})
	}
}

func TestLimitRisesWithoutEvidenceOfAQueue(t *testing.T) {
	failProbe := func(context.Context, string) (time.Duration, error) { return 0, errors.New("unreachable") }
	for name, test := range map[string]struct {
		options  Options
		depots   []exnode.Depot
		expected int
	}{
		"no probes":     {Options{}, remoteDepots, minDemand},
		"failed probes": {Options{MeasureRoundTrip: failProbe}, remoteDepots, minDemand},
		"low maximum":   {Options{MaxStreams: 3}, remoteDepots, 3},
		"high maximum":  {Options{MaxStreams: 1000}, remoteDepots, minDemand},
		"loopback": {
			Options{MeasureRoundTrip: func(context.Context, string) (time.Duration, error) { panic("loopback was probed") }},
			[]exnode.Depot{{Site: "b", Address: "127.0.0.2:7101"}},
			minDemand,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController(test.options, "a", testRange)
			_, raised := controller.WatchLimit()
			for range minDemand {
				finish := controller.StartRequest(test.depots)
				time.Sleep(maxProbeInterval)
				finish(0)
			}
			require.Equal(t, test.expected, controller.GetLimit(), name)
			<-raised
		})
	}
}

func TestLocalSiteDoesNotHideALongPath(t *testing.T) {
	controller := NewController(Options{}, "a", testRange)
	controller.recordProbe("a", time.Millisecond, nil)
	controller.recordProbe("b", 80*time.Millisecond, nil)
	require.Equal(t, 80*time.Millisecond, controller.limit.baseRoundTrip)
}

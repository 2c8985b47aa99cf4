package link

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const packetBytes = 1448

// simulatedLink is a fluid model of TCP streams that share one bottleneck.
type simulatedLink struct {
	capacity   float64 // bytes per second
	roundTrip  time.Duration
	lossRate   float64
	queueDepth time.Duration // zero for a bottleneck without a queue, such as a disk
	noise      float64
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawLink(random *rand.Rand) simulatedLink {
	link := simulatedLink{
		capacity: drawLogUniform(random, 10e6, 10e9) / 8, roundTrip: time.Duration(drawLogUniform(random, 2e6, 300e6)),
		lossRate: drawLogUniform(random, 1e-7, 1e-2), noise: 0.05 * random.Float64(),
	}
	if random.IntN(4) > 0 {
		link.queueDepth = time.Duration(drawLogUniform(random, 1e6, 200e6))
	}
	return link
}

// getStreamRate is Mathis's bound for random loss, within a default send buffer. A stream idles for a fifth of its time.
func (l simulatedLink) getStreamRate() float64 {
	return 0.8 * min(1.22*packetBytes/math.Sqrt(l.lossRate), 2<<20) / l.roundTrip.Seconds()
}

// getQueueDelay has bursts cause a queue before the link is full, as measured in journal/link-layer.md.
func (l simulatedLink) getQueueDelay(demand float64) time.Duration {
	const firstQueuedLoad, fullBufferLoad = 0.7, 1.2
	share := min(max(demand/l.capacity-firstQueuedLoad, 0)/(fullBufferLoad-firstQueuedLoad), 1)
	if share == 1 {
		return l.queueDepth
	}
	return time.Duration(float64(min(l.queueDepth, l.roundTrip)) * share * share)
}

// runClients returns each client's mean goodput and mean limit over the second half of intervalCount intervals.
// Client i starts 10i intervals late. Streams start half an interval after they are allowed, and end gradually.
func (l simulatedLink) runClients(random *rand.Rand, clientCount, intervalCount int) (goodputs, limits []float64) {
	clients, streams := make([]*Limit, clientCount), make([]float64, clientCount)
	goodputs, limits = make([]float64, clientCount), make([]float64, clientCount)
	for interval := range intervalCount {
		if index := interval / 10; interval%10 == 0 && index < clientCount {
			clients[index] = NewLimit(baseReceiveStreams, 0)
			clients[index].SetRoundTrip(l.roundTrip)
			clients[index].RecordIdlePath()
		}
		var demand float64
		for index, client := range clients {
			if client != nil {
				streams[index] += (float64(client.Get()) - streams[index]) * 0.7
				demand += streams[index] * l.getStreamRate()
			}
		}
		for index, client := range clients {
			if client == nil {
				continue
			}
			goodput := streams[index] * l.getStreamRate() * min(1, l.capacity/demand)
			client.Update(Interval{Goodput: goodput * (1 + l.noise*random.NormFloat64()), MeanStreams: streams[index], QueueDelay: l.getQueueDelay(demand)})
			if interval >= intervalCount/2 {
				goodputs[index] += goodput / float64(intervalCount/2)
				limits[index] += float64(client.Get()) / float64(intervalCount/2)
			}
		}
	}
	return goodputs, limits
}

func (l simulatedLink) getMaxStreams() float64 {
	return 2*baseReceiveStreams + float64(l.roundTrip)/float64(minRoundTripPerStream)
}

func TestOneClientFillsAnyLinkWithoutFarTooManyStreams(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		link := drawLink(random)
		goodputs, limits := link.runClients(random, 1, 200)
		description := fmt.Sprintf("seed %d: %+v, %.0f streams", seed, link, limits[0])
		require.Greater(t, goodputs[0], 0.88*min(link.capacity, link.getMaxStreams()*link.getStreamRate()), description)
		// A floor that grows with the round trip keeps a share of a full link.
		floor := baseReceiveStreams + float64(link.roundTrip)/float64(roundTripPerStream) + link.capacity*link.roundTrip.Seconds()/maxWindow
		require.Less(t, limits[0], 4*max(floor, link.capacity/link.getStreamRate()), description)
	}
}

func TestClientsShareALinkFairly(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		link, clientCount := drawLink(random), 2+random.IntN(19)
		link.queueDepth = max(link.queueDepth, 2*queueThreshold)
		goodputs, _ := link.runClients(random, clientCount, 800)
		fairShare := min(link.capacity/float64(clientCount), link.getMaxStreams()*link.getStreamRate())
		require.Greater(t, slices.Min(goodputs), fairShare/2, "seed %d: %+v, %d clients", seed, link, clientCount)
	}
}

func TestIdleStreamsDoNotRaiseTheLimit(t *testing.T) {
	limit := NewLimit(baseSendStreams, 0)
	limit.SetRoundTrip(80 * time.Millisecond)
	limit.RecordIdlePath()
	initial := limit.Get()
	for interval := range 100 {
		limit.Update(Interval{Goodput: 1e6 * float64(interval), MeanStreams: 3})
	}
	require.Equal(t, initial, limit.Get())
}

func TestShortTransferEndsOnItsFirstStreams(t *testing.T) {
	limit := NewLimit(baseSendStreams, 0)
	limit.SetRoundTrip(80 * time.Millisecond)
	limit.RecordIdlePath()
	initial := limit.Get()
	ending := Interval{Goodput: 50e6, MeanStreams: float64(initial), IsEnding: true}
	for range startupIntervals {
		limit.Update(ending)
		require.Equal(t, initial, limit.Get())
	}
	limit.Update(ending)
	require.Greater(t, limit.Get(), initial)
}

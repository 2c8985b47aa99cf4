package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// MaxRatePeriod is how long depots keep their rates.
	MaxRatePeriod    = time.Hour
	maxRateStepCount = 120
	// rateRequestTimeout allows for a handshake across a full link.
	rateRequestTimeout, maxRateRequestCount = 10 * time.Second, 128
	// minSaturatedTime separates a limit from the bursts of a transfer that is limited elsewhere.
	// A slow depot may get a single extent before it is avoided, so its link needs less.
	minSaturatedTime, minDepotLinkTime = 3 * time.Second, 2 * time.Second
	// A step counts only if a site's link had a queue in minSaturatedShare of its probes. An hour's jitter would otherwise add up.
	minSaturatedShare = 0.25
)

// RateHistory has the rates of a period that has just ended.
type RateHistory struct {
	Step      time.Duration
	StepCount int
	Sites     []SiteRates // by name
	// Limits are the links and disks that were saturated. Those with the longest time for the least rate come first.
	Limits []Limit
	// MissingDepots counts those that are offline, did not answer, or are too old to keep rates.
	MissingDepots int
}

// Rates has the bytes per second in each step, oldest first. Network rates count file bytes, before compression.
type Rates struct {
	Inbound  []int64 `json:"inbound_bytes_per_second"`
	Outbound []int64 `json:"outbound_bytes_per_second"`
	Disk     []int64 `json:"disk_bytes_per_second"`
}

// SiteRates has the traffic between a site's depots and other sites, and the sum of their disks' rates.
type SiteRates struct {
	Site exnode.Site `json:"site"`
	Rates
	Depots []DepotRates `json:"depots,omitempty"`
}

// DepotRates has all traffic of a depot since it started, that within its site too.
type DepotRates struct {
	exnode.Depot `json:"-"`
	Name         string `json:"depot"`
	Rates
}

// GetRateHistory asks every online depot for its rates in the last period, which is from one second to [MaxRatePeriod].
func (c *Client) GetRateHistory(ctx context.Context, period time.Duration) (RateHistory, error) {
	if period < time.Second || period > MaxRatePeriod {
		err := fmt.Errorf("the period is %v, expected 1s to %v", period, MaxRatePeriod)
		return RateHistory{}, classifyError(connect.NewError(connect.CodeInvalidArgument, err))
	}
	depots, err := c.ListDepots(ctx)
	if err != nil {
		return RateHistory{}, err
	}
	return c.collectRates(ctx, depots, period), context.Cause(ctx)
}

// depotSamples is one depot's answer.
type depotSamples struct {
	DepotStatus
	samples    []*pb.RateSample
	isAnswered bool
}

func (c *Client) collectRates(ctx context.Context, depots []DepotStatus, period time.Duration) RateHistory {
	step := (period + maxRateStepCount*time.Second - 1) / (maxRateStepCount * time.Second) * time.Second
	history := RateHistory{Step: step, StepCount: int((period + step - 1) / step)}
	answers := make([]depotSamples, len(depots))
	var requests errgroup.Group
	requests.SetLimit(maxRateRequestCount)
	for index, depot := range depots {
		requests.Go(func() error {
			if depot.Online {
				ctx, cancel := context.WithTimeout(ctx, rateRequestTimeout)
				defer cancel()
				samples, err := c.depots.GetRateHistory(ctx, depot.Depot, step, history.StepCount)
				answers[index] = depotSamples{depot, samples, err == nil}
			}
			return nil
		})
	}
	_ = requests.Wait()
	history.addAnswers(answers)
	return history
}

func (h *RateHistory) addAnswers(answers []depotSamples) {
	answersBySite := map[exnode.Site][]depotSamples{}
	for _, answer := range answers {
		if answer.isAnswered {
			answersBySite[answer.Site] = append(answersBySite[answer.Site], answer)
		} else {
			h.MissingDepots++
		}
	}
	for _, site := range slices.Sorted(maps.Keys(answersBySite)) {
		h.addSite(site, answersBySite[site])
	}
	getSeverity := func(l Limit) float64 { return l.Duration.Seconds() / float64(l.Rate+1) }
	slices.SortStableFunc(h.Limits, func(a, b Limit) int { return cmp.Compare(getSeverity(b), getSeverity(a)) })
}

func (h *RateHistory) addSite(name exnode.Site, answers []depotSamples) {
	site, samplesByStep := SiteRates{Site: name, Rates: h.newRates()}, make([][]*pb.RateSample, h.StepCount)
	for _, answer := range answers {
		depot := DepotRates{answer.Depot, answer.Name, h.newRates()}
		link := Limit{Resource: transferapi.ResourceDepotLink, Site: name, Depot: answer.Name}
		disk := Limit{Resource: transferapi.ResourceDepotDisk, Site: name, Depot: answer.Name}
		for _, sample := range answer.samples {
			if index := int(sample.GetIndex()); index < h.StepCount {
				h.addBytes(depot.Rates, index, sample.GetReceivedBytes(), sample.GetSentBytes(), sample.GetDiskBytes())
				h.addBytes(site.Rates, index, sample.GetRemoteReceivedBytes(), sample.GetRemoteSentBytes(), sample.GetDiskBytes())
				h.addSaturation(&link, index, sample.GetLink())
				h.addSaturation(&disk, index, sample.GetDisk())
				samplesByStep[index] = append(samplesByStep[index], sample)
			}
		}
		site.Depots = append(site.Depots, depot)
		h.addLimit(link, minDepotLinkTime)
		h.addLimit(disk, minSaturatedTime)
	}
	siteLink := Limit{Resource: transferapi.ResourceSiteLink, Site: name}
	for index, samples := range samplesByStep {
		h.addSaturation(&siteLink, index, h.combineSiteLink(samples))
	}
	h.addLimit(siteLink, minSaturatedTime)
	h.Sites = append(h.Sites, site)
}

// combineSiteLink lets the depots that probed in each second of a step vote, because one depot's targets may all have queues of their own.
func (h *RateHistory) combineSiteLink(samples []*pb.RateSample) *pb.Saturation {
	var saturatedSeconds, probedSeconds, reportedSeconds, byteCount int64
	for second := range h.Step / time.Second {
		var saturatedCount, probedCount int64
		for _, sample := range samples {
			saturatedCount += int64(sample.GetSiteLinkSaturatedSeconds() >> second & 1)
			probedCount += int64(sample.GetSiteLinkProbedSeconds() >> second & 1)
		}
		probedSeconds, reportedSeconds = probedSeconds+min(probedCount, 1), reportedSeconds+min(saturatedCount, 1)
		if saturatedCount > 0 && 2*saturatedCount >= probedCount {
			saturatedSeconds++
		}
	}
	if saturatedSeconds == 0 || float64(saturatedSeconds) < minSaturatedShare*float64(probedSeconds) {
		return nil
	}
	for _, sample := range samples {
		byteCount += sample.GetSiteLinkSaturatedBytes()
	}
	return &pb.Saturation{Millis: 1000 * saturatedSeconds, Bytes: byteCount * saturatedSeconds / reportedSeconds}
}

func (h *RateHistory) newRates() Rates {
	return Rates{make([]int64, h.StepCount), make([]int64, h.StepCount), make([]int64, h.StepCount)}
}

func (h *RateHistory) addBytes(rates Rates, index int, inboundBytes, outboundBytes, diskBytes int64) {
	seconds := int64(h.Step / time.Second)
	rates.Inbound[index] += inboundBytes / seconds
	rates.Outbound[index] += outboundBytes / seconds
	rates.Disk[index] += diskBytes / seconds
}

func (h *RateHistory) addSaturation(limit *Limit, index int, saturation *pb.Saturation) {
	if saturation.GetMillis() > 0 {
		limit.Duration += time.Duration(saturation.GetMillis()) * time.Millisecond
		limit.Bytes, limit.Age = limit.Bytes+saturation.GetBytes(), time.Duration(h.StepCount-1-index)*h.Step
	}
}

func (h *RateHistory) addLimit(limit Limit, minTime time.Duration) {
	if limit.Duration >= minTime && limit.Bytes > 0 { // what moves nothing has failed
		limit.Rate, limit.Duration = int64(statistics.ComputeRate(limit.Bytes, limit.Duration)), limit.Duration.Round(time.Second)
		h.Limits = append(h.Limits, limit)
	}
}

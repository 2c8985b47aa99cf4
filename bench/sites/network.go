package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
)

const (
	groupPort      = 7098
	tcpPort        = 7099
	managerPort    = 7100
	firstDepotPort = 7101
)

// site is one machine, whose link carries Mbit in each direction.
type site struct {
	Host    string  `json:"host"`
	Mbit    float64 `json:"mbit"`
	Depots  int     `json:"depots"`
	Manager bool    `json:"manager"`
	Writer  bool    `json:"writer"`
}

func (s site) getRate() float64 { return s.Mbit * 1e6 / 8 }

func (s site) getAddress(port int) string { return net.JoinHostPort(s.Host, strconv.Itoa(port)) }

func getSiteName(index int) string { return fmt.Sprintf("site-%02d", index) }

// network is the sites, fastest first.
type network []site

func loadNetwork(path string) (sites network, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &sites); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(sites) < 4 || !sites[0].Manager || !slices.IsSortedFunc(sites, func(a, b site) int { return cmp.Compare(b.Mbit, a.Mbit) }) {
		return nil, fmt.Errorf("%s must list at least 4 sites, fastest first, with a manager at the first", path)
	}
	return sites, nil
}

func (n network) sumRates() (total float64) {
	for _, s := range n {
		total += s.getRate()
	}
	return total
}

// assignReaders returns each site's number of readers, such that the lowest rate per reader is highest.
func (n network) assignReaders(readerCount int) []int {
	counts := make([]int, len(n))
	for range readerCount {
		best := 0
		for index, s := range n {
			if s.Mbit/float64(counts[index]+1) > n[best].Mbit/float64(counts[best]+1) ||
				s.Mbit/float64(counts[index]+1) == n[best].Mbit/float64(counts[best]+1) && counts[index] < counts[best] {
				best = index
			}
		}
		counts[best]++
	}
	return counts
}

package admission

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// Class is the replica counts of a policy. The rule treats all bytes of one class alike.
type Class struct {
	MinReplicas    int // k
	TargetReplicas int
}

// Demand is an amount of data by policy, in bytes before replication. A change
// to a demand is a Demand too, and may have negative entries. The zero value is empty.
type Demand struct {
	Classes map[Class]int64
	Pins    map[exnode.Site]int64 // the bytes that are pinned to each site
}

// NewDemand returns the demand of byteCount bytes under policy.
func NewDemand(policy exnode.Policy, byteCount int64) Demand {
	var demand Demand
	demand.AddBytes(policy, byteCount)
	return demand
}

// AddBytes adds byteCount bytes under policy. A negative byteCount subtracts them.
func (d *Demand) AddBytes(policy exnode.Policy, byteCount int64) {
	addEntry(&d.Classes, Class{policy.MinReplicas, policy.TargetReplicas}, byteCount)
	for _, site := range policy.PinnedSites {
		addEntry(&d.Pins, site, byteCount)
	}
}

// SumDemands returns a total that shares no map with demands.
func SumDemands(demands ...Demand) Demand {
	var total Demand
	for _, demand := range demands {
		for class, byteCount := range demand.Classes {
			addEntry(&total.Classes, class, byteCount)
		}
		for site, byteCount := range demand.Pins {
			addEntry(&total.Pins, site, byteCount)
		}
	}
	return total
}

// addEntry keeps zeros out of the map, so that it lists only what exists.
func addEntry[K comparable](byteCounts *map[K]int64, key K, delta int64) {
	if *byteCounts == nil {
		*byteCounts = map[K]int64{}
	}
	(*byteCounts)[key] += delta
	if (*byteCounts)[key] == 0 {
		delete(*byteCounts, key)
	}
}

// ListClasses returns the classes in a fixed order.
func (d Demand) ListClasses() []Class {
	return slices.SortedFunc(maps.Keys(d.Classes), func(a, b Class) int {
		return cmp.Or(cmp.Compare(a.MinReplicas, b.MinReplicas), cmp.Compare(a.TargetReplicas, b.TargetReplicas))
	})
}

// CountBytes returns the total before replication.
func (d Demand) CountBytes() (byteCount int64) {
	for _, classBytes := range d.Classes {
		byteCount += classBytes
	}
	return byteCount
}

// load is bytes that need the same number of replicas.
type load struct {
	byteCount float64
	replicas  int
}

func getMinReplicas(class Class) int    { return class.MinReplicas }
func getTargetReplicas(class Class) int { return class.TargetReplicas }

func (d Demand) listLoads(getReplicas func(Class) int) []load {
	loads := make([]load, 0, len(d.Classes))
	for _, class := range d.ListClasses() {
		loads = append(loads, load{float64(d.Classes[class]), getReplicas(class)})
	}
	return loads
}

// HasGrowth reports whether a change adds to any class or pin.
func (d Demand) HasGrowth() bool {
	isPositive := func(byteCount int64) bool { return byteCount > 0 }
	return slices.ContainsFunc(slices.Collect(maps.Values(d.Classes)), isPositive) || slices.ContainsFunc(slices.Collect(maps.Values(d.Pins)), isPositive)
}

// countReplicatedBytes returns the depot space that the demand takes at the given replica counts.
func (d Demand) countReplicatedBytes(getReplicas func(Class) int) (byteCount float64) {
	for _, next := range d.listLoads(getReplicas) {
		byteCount += multiply(next.byteCount, next.replicas)
	}
	return byteCount
}

// multiply rounds its result. That forbids a fused multiply-add, whose result would depend on the CPU.
func multiply(byteCount float64, replicas int) float64 { return float64(byteCount * float64(replicas)) }

// Negate returns the change that undoes d.
func (d Demand) Negate() Demand {
	var negated Demand
	for class, byteCount := range d.Classes {
		addEntry(&negated.Classes, class, -byteCount)
	}
	for site, byteCount := range d.Pins {
		addEntry(&negated.Pins, site, -byteCount)
	}
	return negated
}

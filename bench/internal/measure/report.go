package measure

import (
	"fmt"
	"slices"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// figure is one quantity's value in each run.
type figure struct {
	name   string
	values []float64
}

// Report holds one system's figures, in the order of their first appearance.
type Report []figure

// AddValue records one run's value of the figure with the given name.
func (r *Report) AddValue(name string, value float64) {
	index := slices.IndexFunc(*r, func(f figure) bool { return f.name == name })
	if index < 0 {
		index, *r = len(*r), append(*r, figure{name: name})
	}
	(*r)[index].values = append((*r)[index].values, value)
}

// PrintSummary prints the median and the range of each figure.
func (r *Report) PrintSummary(systemName string) {
	fmt.Printf("%-40s %10s %10s %10s\n", systemName, "median", "minimum", "maximum")
	for _, f := range *r {
		fmt.Printf("  %-38s %10.2f %10.2f %10.2f\n", f.name, statistics.Percentile(f.values, 50), slices.Min(f.values), slices.Max(f.values))
	}
}

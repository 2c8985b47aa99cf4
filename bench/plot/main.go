// Command plot draws the delivery rates of delivery.json beside the roofline.
//
//	go run ./bench/plot > docs/delivery.svg
package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"text/template"

	"github.com/suvela/depotfs/internal/base/statistics"
)

var (
	//go:embed delivery.json
	dataJSON []byte
	//go:embed delivery.svg.tmpl
	svgTemplate string
)

// Dimensions, in pixels.
const (
	axisLeft, pixelsPerPercent = 210, 5
	firstRowTop, rowHeight     = 84, 36
)

// system is one bar. Its length is the median of Runs, which are percentages of the roofline.
type system struct {
	Name, Detail string
	IsCurrent    bool
	Runs         []float64
}

// Median returns the median of the runs.
func (s system) Median() float64 { return statistics.Percentile(s.Runs, 50) }

func main() {
	if err := writePlot(os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func writePlot(output io.Writer) error {
	var systems []system
	if err := json.Unmarshal(dataJSON, &systems); err != nil {
		return fmt.Errorf("delivery.json: %w", err)
	}
	plot, err := template.New("plot").Funcs(template.FuncMap{
		"getX":      func(percent float64) int { return axisLeft + int(pixelsPerPercent*percent) },
		"getWidth":  func(percent float64) int { return int(pixelsPerPercent * percent) },
		"getY":      func(rowIndex, offset int) int { return firstRowTop + rowIndex*rowHeight + offset },
		"listTicks": func() []float64 { return []float64{0, 20, 40, 60, 80, 100} },
	}).Parse(svgTemplate)
	if err != nil {
		return err
	}
	return plot.Execute(output, systems)
}

package terminal

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	redrawInterval = 200 * time.Millisecond
	logInterval    = 10 * time.Second
	// rateSampleCount is the number of redraws over which the rate is averaged.
	rateSampleCount = 25
	barWidth        = 16
	clearLine       = "\r\x1b[K"
)

// ProgressBar shows a transfer's progress, rate and ETA. On a terminal it redraws one line;
// on any other output it appends a line every ten seconds. It is safe for concurrent use.
type ProgressBar struct {
	output      io.Writer
	label       string
	interactive bool
	stopDrawing func()

	mutex      sync.Mutex // guards the fields below, and writes to output
	progress   transferapi.Progress
	bottleneck string
	isHidden   bool
	samples    []rateSample // of the last redraws, oldest first
}

type rateSample struct {
	time  time.Time
	bytes int64
}

// StartProgressBar starts drawing on output. The caller must call Stop once.
func StartProgressBar(output io.Writer, label string) *ProgressBar {
	bar := &ProgressBar{output: output, label: label, interactive: IsTerminal(output), samples: []rateSample{{time: time.Now()}}}
	interval := logInterval
	if bar.interactive {
		interval = redrawInterval
	}
	bar.stopDrawing = wait.RunPeriodically(interval, bar.drawLine)
	return bar
}

// Update sets the state shown by the next redraw.
func (b *ProgressBar) Update(progress transferapi.Progress) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.progress = progress
}

// SetBottleneck sets what the next redraw names as the limit of the rate. It may be empty.
func (b *ProgressBar) SetBottleneck(bottleneck string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bottleneck = EscapeText(bottleneck)
}

// PrintMessage prints one line above the bar, such as the reason that a transfer is waiting.
func (b *ProgressBar) PrintMessage(message string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.eraseBar()
	fmt.Fprintln(b.output, EscapeText(message))
}

// Hide ends the redraws, and keeps PrintMessage working.
func (b *ProgressBar) Hide() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isHidden = true
}

// Stop ends the redraws and erases the bar.
func (b *ProgressBar) Stop() {
	b.stopDrawing()
	b.eraseBar()
}

func (b *ProgressBar) eraseBar() {
	if b.interactive {
		fmt.Fprint(b.output, clearLine)
	}
}

// drawLine draws the progress with the mean rate since the oldest sample.
func (b *ProgressBar) drawLine() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isHidden {
		return
	}
	oldest, current := b.samples[0], rateSample{time: time.Now(), bytes: b.progress.Bytes}
	b.samples = append(b.samples[max(0, len(b.samples)+1-rateSampleCount):], current)
	bytesPerSecond := float64(current.bytes-oldest.bytes) / current.time.Sub(oldest.time).Seconds()
	line := b.label + " " + formatProgress(b.progress, bytesPerSecond)
	if b.bottleneck != "" {
		line += ", limited by " + b.bottleneck
		if b.interactive && b.progress.TotalBytes > 0 && len(line) >= getColumnCount(b.output) {
			_, line, _ = strings.Cut(line, "] ") // a narrow terminal omits the label and the bar
		}
	}
	if b.interactive {
		fmt.Fprintf(b.output, "%s%.*s", clearLine, max(0, getColumnCount(b.output)-1), line)
	} else {
		fmt.Fprintln(b.output, line)
	}
}

func formatProgress(progress transferapi.Progress, bytesPerSecond float64) string {
	var line strings.Builder
	if progress.TotalBytes > 0 {
		fraction := min(1, float64(progress.Bytes)/float64(progress.TotalBytes))
		fmt.Fprintf(&line, "[%-*s] %3d%% %s / %s", barWidth, strings.Repeat("=", max(0, int(fraction*barWidth))),
			int(100*fraction), FormatSize(progress.Bytes), FormatSize(progress.TotalBytes))
	} else {
		line.WriteString(FormatSize(progress.Bytes))
	}
	fmt.Fprintf(&line, ", %s/s", FormatSize(int64(bytesPerSecond)))
	if remaining := progress.TotalBytes - progress.Bytes; remaining > 0 && bytesPerSecond > 0 {
		const maxETASeconds = 999 * 3600
		eta := time.Duration(min(float64(remaining)/bytesPerSecond, maxETASeconds)) * time.Second
		fmt.Fprintf(&line, ", ETA %s", eta)
	}
	if progress.TotalFiles > 1 {
		fmt.Fprintf(&line, ", %d/%d files", progress.Files, progress.TotalFiles)
	}
	return line.String()
}

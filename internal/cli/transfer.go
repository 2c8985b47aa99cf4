package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// In each siteRateInterval, --verbose prints the rates by site and up to maxVerboseLimits saturated links and disks.
const siteRateInterval, maxVerboseLimits = 10 * time.Second, 3

// transferFlags are the flags that put and get share.
type transferFlags struct {
	maxRate   units.Size
	isVerbose bool
}

func (f *transferFlags) register(flags *pflag.FlagSet) {
	flags.Var(&f.maxRate, "bwlimit", "transfer at most `rate` bytes per second, such as 50MB; 0 is no limit")
	flags.BoolVarP(&f.isVerbose, "verbose", "v", false, "print the rate of each site and the limiting link or disk, every 10 s and at the end")
}

// bottleneckField is the part of a transfer's result that names what limited it.
type bottleneckField struct {
	LimitedBy string `json:"limited_by,omitempty"`
}

// formatSuffix returns the end of the line that reports the result.
func (f bottleneckField) formatSuffix() string {
	if f.LimitedBy == "" {
		return ""
	}
	return "; limited by " + f.LimitedBy
}

// newSpeedHandler returns a handler that shows each report on bar, and stores the last in result.
func (a *app) newSpeedHandler(bar *terminal.ProgressBar, result *bottleneckField) func(client.SpeedReport) {
	printedAt := time.Now()
	return func(report client.SpeedReport) {
		result.LimitedBy = report.Bottleneck
		bar.SetBottleneck(report.Bottleneck)
		if !a.transfer.isVerbose || len(report.SiteRates) == 0 || !report.IsFinal && time.Since(printedAt) < siteRateInterval {
			return
		}
		var rates []string
		for _, site := range slices.Sorted(maps.Keys(report.SiteRates)) {
			rates = append(rates, fmt.Sprintf("%s %s/s", site, terminal.FormatSize(int64(report.SiteRates[site]))))
		}
		label := "Rates by site: "
		if report.IsFinal {
			label = "Mean rates by site: "
		}
		bar.PrintMessage(label + strings.Join(rates, ", "))
		for _, limit := range report.Limits[:min(len(report.Limits), maxVerboseLimits)] {
			bar.PrintMessage("  " + describeLimit(limit))
		}
		printedAt = time.Now()
	}
}

func registerShardFlag(flags *pflag.FlagSet, target *client.Shard, usage string) {
	flags.Func("shard", usage, func(text string) (err error) {
		*target, err = shard.Parse(text)
		return err
	})
}

// formatShare returns the count of files for the summary of a transfer, which may be that of one shard.
func formatShare(share client.Shard, fileCount int64) string {
	if share.IsDivided() {
		return fmt.Sprintf("shard %v of %s", share, terminal.FormatCount(fileCount, "file"))
	}
	return terminal.FormatCount(fileCount, "file")
}

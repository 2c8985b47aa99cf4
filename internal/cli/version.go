package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/base/version"
)

type buildInfo struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func getBuildInfo() buildInfo {
	return buildInfo{Version: version.Get(), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
}

func (a *app) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			info := getBuildInfo()
			return a.printResult(info, "depotfs %s (%s, %s)", info.Version, info.Go, info.Platform)
		},
	}
}

// Command depotfs is the client, the depot and the manager of a depotfs cluster.
package main

import (
	"os"

	_ "github.com/suvela/depotfs/internal/base/budget/runtimelimits"
	"github.com/suvela/depotfs/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

package cli

import (
	"github.com/spf13/pflag"

	"github.com/suvela/depotfs/internal/base/units"
)

// transferFlags are the flags that put and get share.
type transferFlags struct {
	maxRate units.Size
}

func (f *transferFlags) register(flags *pflag.FlagSet) {
	flags.Var(&f.maxRate, "bwlimit", "transfer at most `rate` bytes per second, such as 50MB; 0 is no limit")
}

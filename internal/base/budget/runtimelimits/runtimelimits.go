// Package runtimelimits applies the process's budget to the Go runtime when a main program imports it.
//
// It does so during initialization, because other packages allocate enough there to start
// a garbage collection, which starts a thread for every core before main could limit them.
package runtimelimits

import "github.com/suvela/depotfs/internal/base/budget"

func init() { budget.Get().ConfigureRuntime() }

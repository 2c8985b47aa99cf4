package catalog_test

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // the live heap is so small that collections take a fifth of the CPU time by default
	m.Run()
}

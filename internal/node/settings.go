package node

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

const maxReplicas = 16

// Settings are fixed when a cluster is created.
type Settings catalog.Settings

// DefaultSettings suit depots whose maximum lease is one hour or more.
var DefaultSettings = DeriveSettings(time.Hour)

// DeriveSettings returns the default settings, scaled down if shortestMaxLease is under one hour.
func DeriveSettings(shortestMaxLease time.Duration) Settings {
	lease := min(shortestMaxLease, time.Hour)
	return Settings{DefaultReplicas: catalog.DefaultSettings.DefaultReplicas, MinLease: (lease / 3).Truncate(100 * time.Millisecond), RepairWindow: 4 * lease}
}

// Validate checks the range of each setting.
func (s Settings) Validate() error {
	switch {
	case s.DefaultReplicas < 1 || s.DefaultReplicas > maxReplicas:
		return fmt.Errorf("replica count is %d, expected 1 to %d", s.DefaultReplicas, maxReplicas)
	case s.MinLease < 100*time.Millisecond:
		return fmt.Errorf("minimum lease is %v, expected at least 100ms", s.MinLease)
	case s.RepairWindow < time.Second:
		return fmt.Errorf("repair window is %v, expected at least 1s", s.RepairWindow)
	default:
		return nil
	}
}

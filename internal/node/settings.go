package node

import (
	"fmt"
	"time"
)

const maxReplicas = 16

// Settings are fixed when a cluster is created.
type Settings struct {
	Replicas     int           // the default k
	MinLease     time.Duration // T
	RepairWindow time.Duration // W
}

// DefaultSettings suit depots whose maximum lease is one hour or more.
var DefaultSettings = DeriveSettings(time.Hour)

// DeriveSettings returns the default settings, scaled down if shortestMaxLease is under one hour.
func DeriveSettings(shortestMaxLease time.Duration) Settings {
	lease := min(shortestMaxLease, time.Hour)
	return Settings{Replicas: 3, MinLease: (lease / 3).Truncate(100 * time.Millisecond), RepairWindow: 4 * lease}
}

// Validate checks the range of each setting.
func (s Settings) Validate() error {
	switch {
	case s.Replicas < 1 || s.Replicas > maxReplicas:
		return fmt.Errorf("replica count is %d, expected 1 to %d", s.Replicas, maxReplicas)
	case s.MinLease < 100*time.Millisecond:
		return fmt.Errorf("minimum lease is %v, expected at least 100ms", s.MinLease)
	case s.RepairWindow < time.Second:
		return fmt.Errorf("repair window is %v, expected at least 1s", s.RepairWindow)
	default:
		return nil
	}
}

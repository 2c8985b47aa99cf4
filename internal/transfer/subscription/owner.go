package subscription

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
)

// A network file system may have no locks, or locks that hold on one host only. There the later of two subscriptions takes over.

var errTakenOver = errors.New("another subscription has started")

func (s *store) getOwnerPath() string { return s.stateDirectory + "/owner" }

// claimOwnership leaves ownerID empty if the disk is full, which must not keep a subscription from starting.
func (s *store) claimOwnership() {
	if ownerID := rand.Text(); writeSynced(s.getOwnerPath(), []byte(ownerID)) == nil {
		s.ownerID = ownerID
	}
}

func (s *store) checkOwnership() error {
	if ownerID, err := os.ReadFile(s.getOwnerPath()); err == nil && s.ownerID != "" && string(ownerID) != s.ownerID {
		return fmt.Errorf("%w in %s", errTakenOver, s.localDirectory)
	}
	return nil
}

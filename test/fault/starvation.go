package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/test/fault/history"
)

// failureMessages are what a manager logs when it takes a node for failed.
var failureMessages = []string{"leader changed", "changing membership", "depot is offline"}

// runStarved starves the cores and disks of every node, with no fault. No node may then count as failed, and no request may time out.
func (s *scenario) runStarved(ctx context.Context) error {
	startedAt := time.Now()
	if err := s.injector.RunTracks(ctx, s.planner.PlanStarvation()); err != nil {
		return err
	}
	s.record.Starvation = history.Interval{From: startedAt.Sub(s.record.Start), To: s.record.Now()}
	for _, manager := range s.cluster.Managers() {
		entries, err := readLog(manager)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Time.After(startedAt) && slices.Contains(failureMessages, entry.Msg) {
				s.record.Assert(history.LoadIsNotFailure, fmt.Errorf("%s logged %q at %v", manager.Name, entry.Msg, entry.Time.Sub(s.record.Start)))
			}
		}
	}
	return s.waitUntilReady(ctx)
}

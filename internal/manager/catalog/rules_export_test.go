package catalog

import "github.com/suvela/depotfs/internal/rpc/pb"

func (c Content) ListRulePins() []*pb.RulePin { return c.rulePins }

func (s *state) CountRules() int { return len(s.rules) }

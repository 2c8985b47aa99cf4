package maintenanceservice

import (
	"context"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

var _ pbconnect.RuleServiceHandler = (*Service)(nil)

// AddRule stores a rule. The leader then applies it to the existing files.
func (s *Service) AddRule(ctx context.Context, request *pb.AddRuleRequest) (*pb.AddRuleResponse, error) {
	operation := &pb.Command_AddRule{AddRule: request}
	result, err := s.config.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: operation})
	return &pb.AddRuleResponse{Rule: result.GetAddRule()}, err
}

// ListRules describes the rules that the caller may remove.
func (s *Service) ListRules(ctx context.Context, _ *pb.ListRulesRequest) (*pb.ListRulesResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	rules, err := view.ListRules(catalog.GetCaller(ctx))
	return &pb.ListRulesResponse{Rules: rules}, err
}

// RemoveRule ends a rule. The leader then withdraws its pins.
func (s *Service) RemoveRule(ctx context.Context, request *pb.RemoveRuleRequest) (*pb.RemoveRuleResponse, error) {
	operation := &pb.Command_RemoveRule{RemoveRule: request}
	result, err := s.config.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: operation})
	return result.GetRemoveRule(), err
}

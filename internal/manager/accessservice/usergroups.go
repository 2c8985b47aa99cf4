package accessservice

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ChangeUserGroup adds users to a group, or removes them. The catalog accepts that from the group's owner and from admins.
func (s *Service) ChangeUserGroup(ctx context.Context, request *pb.ChangeUserGroupRequest) (*pb.ChangeUserGroupResponse, error) {
	if err := transport.CheckRole(ctx, identity.RoleUser, identity.RoleAdmin); err != nil {
		return nil, err
	}
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}}
	_, err := s.Catalog.Propose(ctx, command)
	return &pb.ChangeUserGroupResponse{}, err
}

// ConfigureUserGroup sets a group's owner or quota.
func (s *Service) ConfigureUserGroup(ctx context.Context, request *pb.ConfigureUserGroupRequest) (*pb.ConfigureUserGroupResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ConfigureUserGroup{ConfigureUserGroup: request}}
	return &pb.ConfigureUserGroupResponse{}, s.proposeAsAdmin(ctx, command)
}

// ListUserGroups returns every group with its members. Any user may call it, to see whom a group's permissions admit.
func (s *Service) ListUserGroups(ctx context.Context, _ *pb.ListUserGroupsRequest) (*pb.ListUserGroupsResponse, error) {
	if err := transport.CheckRole(ctx, identity.RoleUser, identity.RoleAdmin); err != nil {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	groups, err := view.ListUserGroups()
	return &pb.ListUserGroupsResponse{Groups: groups, IsCounting: view.IsCountingGroups()}, err
}

// GetCaller returns the caller's own principal and usage.
func (s *Service) GetCaller(ctx context.Context, _ *pb.GetCallerRequest) (*pb.ListPrincipalsResponse_Entry, error) {
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	caller := transport.GetPeer(ctx)
	principal, err := view.RequirePrincipal(caller.Name, string(caller.Role))
	if err != nil {
		return nil, err
	}
	return describePrincipal(view, principal)
}

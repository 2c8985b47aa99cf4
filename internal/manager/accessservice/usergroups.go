package accessservice

import (
	"context"
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ChangeUserGroup adds users to a group, or removes them.
func (s *Service) ChangeUserGroup(ctx context.Context, request *pb.ChangeUserGroupRequest) (*pb.ChangeUserGroupResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}}
	return &pb.ChangeUserGroupResponse{}, s.proposeAsAdmin(ctx, command)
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
	membersByGroup, err := view.GetUserGroups()
	response := &pb.ListUserGroupsResponse{}
	for _, name := range slices.Sorted(maps.Keys(membersByGroup)) {
		response.Groups = append(response.Groups, &pb.ListUserGroupsResponse_Group{Name: name, Members: membersByGroup[name]})
	}
	return response, err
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
	if principal != nil {
		principal.Devices = catalog.ListDevices(principal)
	}
	usedBytes, err := view.GetOwnerUsage(caller.Name)
	return &pb.ListPrincipalsResponse_Entry{Principal: principal, UsedBytes: usedBytes}, err
}

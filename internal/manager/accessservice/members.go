package accessservice

import (
	"context"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const memberEnrollmentInterval = 500 * time.Millisecond

// RunMemberEnrollment has the leader add a principal for each manager that lacks one, until ctx
// ends. A restored catalog may be older than the member list, and only a principal can be revoked.
func (s *Service) RunMemberEnrollment(ctx context.Context) {
	for wait.Sleep(ctx, memberEnrollmentInterval) == nil {
		for _, member := range s.Group.Members() {
			if !s.Catalog.IsLeader() {
				break
			}
			view := s.Catalog.OpenLocalView()
			_, found, err := view.GetPrincipal(member.Name)
			view.Close()
			if !found && err == nil {
				principal := &pb.Principal{Name: member.Name, Role: string(identity.RoleManager), Site: string(member.Site), Enrolled: true}
				_, _ = s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: principal}}) // the next round is the retry
			}
		}
	}
}

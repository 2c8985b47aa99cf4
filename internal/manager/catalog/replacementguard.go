package catalog

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// GuardAgainstReplacement makes Propose call confirm before and after each command that needsConfirmation.
// confirm must fail if a restore or recovery may have replaced this catalog. Call it before the first Propose.
func (c *Catalog) GuardAgainstReplacement(confirm func(context.Context) error) {
	c.confirmNotReplaced = confirm
}

func (c *Catalog) checkNotReplaced(ctx context.Context, command *pb.Command) error {
	if c.confirmNotReplaced == nil || !needsConfirmation(command) {
		return nil
	}
	return c.confirmNotReplaced(ctx)
}

// needsConfirmation selects the commands that acknowledge a user's change, delete data, or decide which depots count.
func needsConfirmation(command *pb.Command) bool {
	switch command.GetOperation().(type) {
	case *pb.Command_PurgeTrash, *pb.Command_ExpireFiles, *pb.Command_ForgetDepots:
		return true
	case *pb.Command_RevokePrincipal, *pb.Command_SetDraining, *pb.Command_CreateToken, *pb.Command_AddPrincipal, *pb.Command_Enroll:
		return false // an admin replaces lost depots with these
	case *pb.Command_OpenUpload, *pb.Command_UpdateUpload, *pb.Command_Revalidate, *pb.Command_SetChecksums:
		return false // these save nothing that cannot be computed again
	case *pb.Command_RecordBackup:
		return false // that only keeps more data
	case *pb.Command_StartTask:
		return command.GetStartTask().GetKind() != pb.TaskKind_TASK_KIND_AUGMENT // like repair, that only adds replicas
	case *pb.Command_CloseUpload:
		return command.GetCloseUpload().GetCompleted()
	default:
		return command.GetCaller() != nil
	}
}

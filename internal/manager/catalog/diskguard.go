package catalog

import (
	"context"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// lowDiskCommandRate limits, per second, the users' commands that pass while disk
// space is low. Each stores its result, so even rejected ones would fill the disk.
const lowDiskCommandRate = 5

// diskGuard keeps users from filling the managers' disks. The managers' own commands always pass.
type diskGuard struct {
	checkSpace func() error
	limiter    *rate.Limiter
}

// GuardDiskSpace makes Propose refuse the commands that enlarge the catalog while
// CheckSpace returns an error, and all users' changes while that is damage. Call it before the first Propose.
func (c *Catalog) GuardDiskSpace(checkSpace func() error) {
	c.diskGuard = &diskGuard{checkSpace: checkSpace, limiter: rate.NewLimiter(lowDiskCommandRate, lowDiskCommandRate)}
}

func (g *diskGuard) isSpaceLow() bool {
	err := g.checkSpace()
	return err != nil && !failstop.IsDamage(err)
}

func enlargesCatalog(command *pb.Command) bool {
	switch command.GetOperation().(type) {
	case *pb.Command_MakeDirectory, *pb.Command_OpenUpload, *pb.Command_SaveFiles, *pb.Command_Concatenate, *pb.Command_AddRule:
		return true
	default:
		return false
	}
}

func (c *Catalog) checkDiskSpace(ctx context.Context, command *pb.Command) error {
	if c.diskGuard == nil || command.GetCaller() == nil {
		return nil
	}
	spaceErr := c.diskGuard.checkSpace()
	if spaceErr == nil {
		return nil
	}
	if failstop.IsDamage(spaceErr) && command.GetRevalidate() == nil {
		return core.WrapUnavailable(spaceErr)
	}
	if !enlargesCatalog(command) {
		if command.GetCaller().GetAdmin() {
			return nil
		}
		if err := c.diskGuard.limiter.Wait(ctx); err != nil {
			return core.WrapUnavailable(err)
		}
		return nil
	}
	view, err := c.OpenView(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	// A refusal promises that the command had no effect, so the retry of an applied one must pass.
	if _, isApplied, err := view.GetResult(command); isApplied || err != nil {
		return err
	}
	return core.Reject(connect.CodeResourceExhausted, "the catalog is full: %v; remove files, or ask an admin to free space there", spaceErr)
}

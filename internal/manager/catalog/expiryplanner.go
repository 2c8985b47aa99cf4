package catalog

import (
	"cmp"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/trees"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxCachedOutputs = 4096

// ExpiryPlanner reads the files of an output for a command, which could not afford that. It is safe for concurrent use.
type ExpiryPlanner struct {
	lastExpiries *lru.Cache[outputVersion, core.Time]
}

type outputVersion struct {
	directory core.DirectoryID
	version   core.Revision
}

// NewExpiryPlanner returns a planner that has read no output yet.
func NewExpiryPlanner() ExpiryPlanner {
	cache, _ := lru.New[outputVersion, core.Time](maxCachedOutputs) // it fails only for a size below 1
	return ExpiryPlanner{cache}
}

// PlanCommand returns the command that expires results of ScanExpired.
func (p ExpiryPlanner) PlanCommand(view *View, contents []uint64) (*pb.Command, error) {
	command, access := &pb.ExpireFilesCommand{Contents: contents}, view.NewAccess(nil)
	isPlanned := map[core.DirectoryID]bool{0: true} // zero stands for a unit that is no directory
	for _, id := range contents {
		content, contentErr := view.RequireContent(exnode.ContentID(id))
		_, unit, err := view.FindExpiryUnit(access, content)
		if err = cmp.Or(contentErr, err); err == nil && !isPlanned[unit.Directory] {
			var output *pb.ExpireFilesCommand_Output
			output, err = p.planOutput(view, unit)
			command.Outputs, isPlanned[unit.Directory] = append(command.Outputs, output), true
		}
		if err != nil {
			return nil, err
		}
	}
	return &pb.Command{Operation: &pb.Command_ExpireFiles{ExpireFiles: command}}, nil
}

func (p ExpiryPlanner) planOutput(view *View, output namespace.Entry) (*pb.ExpireFilesCommand_Output, error) {
	tree, err := view.GetTree(output)
	if err != nil {
		return nil, err
	}
	version := outputVersion{output.Directory, tree.Version}
	lastExpiry, isCached := p.lastExpiries.Get(version)
	if !isCached {
		for file, err := range view.NewAccess(nil).ScanFiles(output, "") {
			if err != nil {
				return nil, err
			}
			lastExpiry = max(lastExpiry, cmp.Or(file.Entry.GetExpiryTime(file.Content), trees.NeverExpires))
		}
		p.lastExpiries.Add(version, lastExpiry)
	}
	return &pb.ExpireFilesCommand_Output{Path: []byte(output.Path), Version: uint64(tree.Version), LastExpiryTime: int64(lastExpiry)}, nil
}

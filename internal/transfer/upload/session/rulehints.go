package session

import (
	"cmp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// maxHintMatchSteps keeps the patterns of another user from slowing the upload.
const maxHintMatchSteps = 1 << 18

// ruleHint is a standing rule that a manager has named for the upload.
type ruleHint struct {
	*pb.RuleHint
	filter *pattern.Filter
}

func (s *Session) setRuleHints(messages []*pb.RuleHint) {
	var hints []ruleHint
	for _, message := range messages {
		scope := message.GetScope()
		includes, excludes := pbconv.ConvertStrings[string](scope.GetIncludes()), pbconv.ConvertStrings[string](scope.GetExcludes())
		if filter, err := pattern.NewFilter(includes, excludes, string(scope.GetPath())); err == nil { // the managers copy without a hint too
			hints = append(hints, ruleHint{message, filter})
		}
	}
	s.ruleHints.Store(&hints)
}

// listRuleSites returns the sites to which rules will pin the file.
func (f *File) listRuleSites() (sites []exnode.Site) {
	hints := *f.session.ruleHints.Load()
	if len(hints) == 0 {
		return nil
	}
	mode := *cmp.Or(f.pendingMode, new(uint32))
	if getClosedBits := f.session.options.GetClosedBits; getClosedBits != nil {
		mode &^= uint32(getClosedBits(f.path))
	}
	staged, _ := exnode.ParseStagedPath(f.path)
	path := cmp.Or(staged.FinalPath, f.path)
	for _, hint := range hints {
		root, site := string(hint.GetScope().GetPath()), exnode.Site(hint.GetScope().GetSite())
		if mode&hint.GetRequiredMode() != hint.GetRequiredMode() || !exnode.IsWithin(path, root) || slices.Contains(sites, site) {
			continue
		}
		name := cmp.Or(strings.TrimPrefix(path[len(root):], "/"), ".")
		if hint.filter.EstimateMatchSteps(name) <= maxHintMatchSteps && hint.filter.IsSelected(name, false) {
			sites = append(sites, site)
		}
	}
	return sites
}

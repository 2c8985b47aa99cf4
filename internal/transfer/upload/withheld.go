package upload

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file finds the outputs from before a watch that have their signal, but may have lost files. They stay incomplete.

// mustWithhold takes a candidate whose files are all staged.
func (p *pipeline) mustWithhold(c *candidate) (bool, error) {
	dropsEntries := c.published.outputPath != "" && c.sharedCount < c.published.entryCount
	if dropsEntries && c.isInherited && p.watch != nil && !p.outputs.hasParts &&
		c.seal.GetDeclaration() == pb.WholeDeclaration_WHOLE_DECLARATION_UNSPECIFIED {
		return true, nil // the catalog's refusal would fail this job and every later one
	} else if !c.mayBeHalfDeleted {
		return false, nil
	}
	versionPaths, err := p.listUnpublishedVersions(c)
	for _, versionPath := range versionPaths {
		if hasLost, err := p.hasLostEntryOf(c, versionPath); hasLost || err != nil {
			return hasLost, err
		}
	}
	return false, err
}

// formatKeptPath returns the path of the incomplete version of outputPath with a number from 1, unless that name is shortened.
func formatKeptPath(outputPath string, number int) string {
	directory, name := path.Split(outputPath)
	return directory + "." + name + strings.Replace(fmt.Sprintf(".~incomplete-%d~", number), "-1~", "~", 1)
}

// listUnpublishedVersions returns the paths of the versions of c that any attempt has staged, or the close of a run has kept.
func (p *pipeline) listUnpublishedVersions(c *candidate) ([]string, error) {
	outputPath := p.getPublishedPath(c.output)
	trees, err := p.reader.ListStagedTrees(p.ctx, outputPath)
	versionPaths := mapItems(trees, func(tree []byte) string { return string(tree) })
	for number := 1; err == nil && len(path.Base(outputPath)) <= exnode.MaxNameLength/2; number++ {
		keptPath := formatKeptPath(outputPath, number)
		if _, err = p.reader.Stat(p.ctx, keptPath, false); connect.CodeOf(err) == connect.CodeNotFound {
			return versionPaths, nil
		}
		versionPaths = append(versionPaths, keptPath)
	}
	return versionPaths, err
}

// hasLostEntryOf reports whether the version at versionPath has an entry that the source of c lacks. If that may be another
// part's, it counts only if the version has files of c, and a directory of c has changed since they arrived.
func (p *pipeline) hasLostEntryOf(c *candidate, versionPath string) (bool, error) {
	sources := map[string]*localsource.Entry{}
	for _, entry := range c.entries {
		sources[c.newTask(entry, versionPath).remotePath] = entry
	}
	var lacksEntry bool
	var lastArrival time.Time
	for remote, err := range p.reader.List(p.ctx, versionPath, listing.Options{Recursive: true}) {
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
			break
		} else if err != nil {
			return false, err
		} else if source := sources[remote.Path]; source == nil {
			lacksEntry = true
		} else if !source.IsDir() && source.ModTime().Equal(remote.ModTime) && remote.GetArrivalTime().After(lastArrival) {
			lastArrival = remote.GetArrivalTime()
		}
	}
	staged, _ := exnode.ParseStagedPath(versionPath)
	if !lacksEntry || !p.outputs.hasParts || strings.HasSuffix(staged.Directory, fmt.Sprintf("-%d", p.options.Part)) {
		return lacksEntry, nil
	}
	return !lastArrival.IsZero() && slices.ContainsFunc(c.entries, func(entry *localsource.Entry) bool {
		return entry.IsDir() && entry.WriteTime().Add(-p.clockOffset).After(lastArrival)
	}), nil
}

package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// A mirror assembles a directory unit under a hidden name, starting while the unit is still being uploaded.

const (
	// maxOpenOutputs bounds the directory units that are being completed, and again those that are being prefetched.
	maxOpenOutputs = 32
	// maxCompletionBytes lets only two large units share the link, so that they arrive in order.
	maxCompletionBytes = 1 << 30
	// incompleteSuffix ends the name of a unit that has lost data before its delivery.
	incompleteSuffix = ".~incomplete~"
)

// stagedUnit is a download into the hidden directory of a unit. What it has prefetched is only a cache.
type stagedUnit struct {
	*treeDownload
	usedAt time.Time
	// prefetchedFiles has a *prefetchedFile for each local name.
	prefetchedFiles sync.Map
}

// prefetchedFile spares a delivery from hashing a file that this process has verified.
type prefetchedFile struct {
	state string
	// isWritten stays false after a second prefetch of the name, because the two may end in either order.
	isWritten, isRepeated bool
}

func describeFileState(file exnode.File) string {
	return fmt.Sprint(file.Content, file.Mode, file.ModTime.UnixNano())
}

// deliveryResult is the outcome of the delivery of a unit.
type deliveryResult struct {
	err error
	// isRepeated means that the unit has been delivered before, so nothing was written.
	isRepeated bool
	// matches are the remote paths in a directory unit that mirror.isMatch accepts.
	matches []string
}

// openStagedUnit returns a download on which the caller must call finishTree.
func (m *mirror) openStagedUnit(unit string) (*stagedUnit, error) {
	m.tree.RecordName(m.getDirectoryName(unit))
	tree, err := m.tree.OpenStaging(m.getDirectoryName(unit))
	results := newResultCollector(nil, nil)
	results.parent = m.results
	return &stagedUnit{treeDownload: &treeDownload{
		pipeline: m.pipeline, selection: m.selection, remoteRoot: unit, results: results,
		tree: tree, rootName: destination.RootName, pending: map[string]*pendingFile{},
	}}, err
}

// prefetchIntoUnit leaves any error to the delivery.
func (m *mirror) prefetchIntoUnit(ctx context.Context, offer changefeed.Offer) {
	staged := m.prefetched[offer.Unit]
	if staged == nil {
		var err error
		if len(m.prefetched) == maxOpenOutputs {
			return
		} else if staged, err = m.openStagedUnit(offer.Unit); err != nil {
			return
		}
		m.prefetched[offer.Unit] = staged
	}
	if staged.usedAt = time.Now(); offer.IsPending {
		staged.prefetchExtents(ctx, offer, m.writerSites)
		return
	}
	node := m.catalog.newExNode(ctx, offer.Entry)
	file := &prefetchedFile{state: describeFileState(node.File)}
	if earlier, isKnown := staged.prefetchedFiles.LoadOrStore(staged.getLocalName(node.Path), file); isKnown {
		if earlier.(*prefetchedFile).state == file.state {
			return
		}
		earlier.(*prefetchedFile).isRepeated = true
	}
	staged.startFile(ctx, node, m.writerSites, func(err error) { file.isWritten = err == nil })
}

// isPrefetched requires every prefetch to have ended.
func (s *stagedUnit) isPrefetched(file exnode.File) bool {
	name := s.getLocalName(file.Path)
	found, isKnown := s.prefetchedFiles.Load(name)
	return isKnown && *found.(*prefetchedFile) == prefetchedFile{state: describeFileState(file), isWritten: true} && s.tree.HasEntry(name)
}

// discardStaging ends the prefetch of a directory unit, and deletes what any process of this download has staged of it.
func (m *mirror) discardStaging(unit string) {
	if staged := m.prefetched[unit]; staged != nil {
		staged.finishTree(false)
		delete(m.prefetched, unit)
	}
	if m.tree == nil {
		return
	}
	if err := m.tree.DiscardStaging(m.getDirectoryName(unit)); err != nil {
		m.results.reportNotice(fmt.Sprintf("The incomplete copy of %q stays on the disk: %v", unit, err))
	}
}

// startDirectory calls onResult before m.jobs counts the delivery as finished.
func (m *mirror) startDirectory(ctx context.Context, delivery changefeed.Delivery, onResult func(deliveryResult)) {
	if delivery.Path == m.remoteRoot && m.childPrefix == "" {
		m.consumer.AddDirectory(ctx, delivery.Entry)
	}
	staged, writerSites := m.prefetched[delivery.Path], m.writerSites
	delete(m.prefetched, delivery.Path)
	weight := min(max(delivery.Tree.Bytes, maxCompletionBytes/maxOpenOutputs), maxCompletionBytes/2)
	_ = m.completionBytes.Acquire(context.WithoutCancel(ctx), weight) // it fails only if its context ends
	m.jobs.Go(func() {
		defer m.completionBytes.Release(weight)
		result := m.compareWithRecord(ctx, delivery)
		if result.err == nil && !result.isRepeated {
			result = m.deliverDirectory(ctx, delivery, staged, writerSites)
		} else if staged != nil {
			staged.finishTree(false)
		}
		if m.discardsPartial(result.err) || result.isRepeated && staged != nil {
			result.err = errors.Join(result.err, m.tree.DiscardStaging(m.getDirectoryName(delivery.Path)))
		}
		onResult(result)
	})
}

// compareWithRecord finds out whether a unit has been delivered before. A killed process may
// have delivered another version without recording it, so it also looks at the copy, if there is one.
func (m *mirror) compareWithRecord(ctx context.Context, delivery changefeed.Delivery) (result deliveryResult) {
	if delivery.Previous.Digest == 0 {
		return result
	}
	hasOtherDelivery := func(name string, file exnode.File) bool {
		return m.tree.HasOtherDelivery(name, file, m.consumer.FollowsAttributes() && name != destination.RootName)
	}
	if delivery.Type != exnode.TypeDirectory {
		isSame := *delivery.Digest == delivery.Previous.Digest || delivery.LinkRevision == delivery.Previous.LinkRevision
		return deliveryResult{isRepeated: isSame && !hasOtherDelivery(m.getLocalName(delivery.Path), delivery.File)}
	}
	for node, err := range m.listUnit(ctx, delivery, false, &result) {
		if err != nil || m.isSelected(node.File) && hasOtherDelivery(m.getDirectoryName(node.Path), node.File) {
			return deliveryResult{err: err}
		}
	}
	result.isRepeated = *delivery.Digest == delivery.Previous.Digest
	return result
}

// listUnit yields the entries that a directory unit requires. It computes the delivery's digest and result.matches,
// and ends with [fetch.ErrContentReplaced] if the directory is no longer that of delivery.
func (m *mirror) listUnit(ctx context.Context, delivery changefeed.Delivery, includeExtents bool,
	result *deliveryResult,
) iter.Seq2[exnode.ExNode, error] {
	return func(yield func(exnode.ExNode, error) bool) {
		*delivery.Digest = 0
		for node, err := range m.catalog.listTree(ctx, delivery.ResolvedPath, listing.Options{}, includeExtents) {
			node.Path = listing.ReplaceRoot(node.Path, delivery.ResolvedPath, delivery.Path)
			if err = errors.Join(err, ctx.Err()); err == nil && !m.requiresFile(node.File) {
				continue
			} else if err == nil && node.Unreadable {
				err = listing.NewUnreadableError(node.File)
			} else if err == nil && m.isSelected(node.File) {
				if delivery.Digest.AddEntry(delivery.Path, node.File); m.isMatch(delivery.Path, node.File) {
					result.matches = append(result.matches, node.Path)
				}
			}
			if !yield(node, err) || err != nil {
				return
			}
		}
		current, err := m.catalog.Stat(ctx, delivery.ResolvedPath, false)
		isSameOutput := delivery.OutputPath != "" && current.OutputPath != "" && current.LinkRevision == delivery.LinkRevision
		if err == nil && !isSameOutput && current.Tree.Version != delivery.Tree.Version {
			err = fetch.ErrContentReplaced
		}
		if err != nil {
			yield(exnode.ExNode{}, err)
		}
	}
}

// deliverDirectory continues staged, unless that is nil.
func (m *mirror) deliverDirectory(ctx context.Context, delivery changefeed.Delivery, staged *stagedUnit,
	writerSites []exnode.Site,
) (result deliveryResult) {
	if staged == nil {
		if staged, result.err = m.openStagedUnit(delivery.Path); result.err != nil {
			return result
		}
	}
	staged.jobs.Wait()
	ctx, staged.abort = context.WithCancelCause(ctx)
	defer staged.abort(nil)
	name := m.getDirectoryName(delivery.Path)
	output := destination.StagedOutput{Name: name, FinalName: name, Manifest: map[string]bool{}, Version: delivery.Tree.Version}
	if delivery.IsIncomplete {
		output.FinalName = addNameSuffix(name, incompleteSuffix)
	}
	if delivery.OutputPath != "" {
		output.Label = formatOutputLabel(m.catalog.newExNode(ctx, delivery.Entry).File)
	}
	var totals Result
	var linkedFiles []exnode.ExNode
	hasCopy := m.tree.HasEntry(name)
	nodes := m.listUnit(ctx, delivery, true, &result)
	if name == destination.RootName && !m.ownsRoot {
		nodes = m.separateFormerVersions(nodes)
	}
	for node, err := range nodes {
		if result.err = err; err != nil {
			break
		}
		stagedName := staged.getLocalName(node.Path)
		output.Manifest[stagedName] = stagedName == destination.RootName || m.isSelected(node.File)
		if hasCopy && node.Type != exnode.TypeDirectory {
			staged.tree.LinkFrom(m.tree, m.getLocalName(node.Path), stagedName)
			linkedFiles = append(linkedFiles, node)
		}
		if node.Type != exnode.TypeFile {
			staged.addEntry(ctx, node)
			continue
		}
		if totals.Files, totals.Bytes = totals.Files+1, totals.Bytes+node.Size; !staged.isPrefetched(node.File) {
			staged.startFile(ctx, node, writerSites, staged.recordFileResult)
		}
	}
	if result.err == nil {
		staged.replaceEditedLinks(ctx, linkedFiles, writerSites)
	}
	staged.finishTree(result.err != nil)
	result.err = cmp.Or(context.Cause(ctx), errors.Join(result.err, staged.results.toError()))
	switch {
	case !m.tree.HasStaging(name): // another download has adopted it
		result.err = fetch.ErrContentReplaced
	case errors.Is(result.err, syscall.EISDIR) || errors.Is(result.err, syscall.ENOTDIR): // another version was prefetched
		result.err = cmp.Or(m.tree.DiscardStaging(name), fetch.ErrContentReplaced)
	case result.err == nil:
		if result.err = m.tree.PublishStaging(output); result.err == nil {
			m.recordPublished(delivery, output, totals)
		}
	}
	return result
}

// replaceEditedLinks waits for the jobs. It then downloads those of nodes that the user has edited, through the previous copy, since their verification.
func (s *stagedUnit) replaceEditedLinks(ctx context.Context, nodes []exnode.ExNode, writerSites []exnode.Site) {
	for formerCount := 0; len(nodes) != formerCount; {
		if s.jobs.Wait(); s.results.toError() != nil || ctx.Err() != nil {
			return
		}
		formerCount, nodes = len(nodes), slices.DeleteFunc(nodes, func(node exnode.ExNode) bool {
			isEdited := node.Type == exnode.TypeFile && s.tree.HasEditedLink(s.getLocalName(node.Path))
			if isEdited {
				s.startFile(ctx, node, writerSites, s.recordFileResult)
			}
			return isEdited
		})
	}
}

func (s *stagedUnit) recordFileResult(err error) {
	if s.results.addError(err); affectsEveryFile(err) || errors.Is(err, fetch.ErrCutOff) {
		s.abort(err)
	}
}

func (m *mirror) recordPublished(delivery changefeed.Delivery, output destination.StagedOutput, totals Result) {
	if output.FinalName == destination.RootName {
		m.ownsRoot = true
	}
	// The root keeps the entries that are not selected, so the label that separateFormerVersions has given this version stays.
	if label := m.tree.GetOutputLabel(output.FinalName); output.Label != "" && (output.FinalName != destination.RootName || label != "" && !strings.HasPrefix(label, output.Label)) {
		m.tree.SetOutputLabel(output.FinalName, output.Label)
	}
	if m.results.addDeliveredFiles(totals.Files, totals.Bytes); delivery.IsIncomplete {
		m.results.reportNotice(fmt.Sprintf("%q has lost files before its delivery, so the rest is in %q", delivery.Path, output.FinalName))
	}
}

// addNameSuffix returns a name in the root for [destination.RootName].
func addNameSuffix(name, suffix string) string {
	if name == destination.RootName {
		return suffix
	}
	return fingerprint.AppendNameSuffix(name, suffix)
}

package changefeed

import (
	"fmt"
	"net/url"
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// Position is all that a Feed needs to continue. Its JSON form is stored (docs/formats.md).
type Position struct {
	ResolvedRoot    Path           `json:"resolved_root"`
	Revision        exnode.Version `json:"revision"`
	Backlog         []Item         `json:"backlog"`
	Scans           []Scan         `json:"scans"`
	Spans           []Span         `json:"spans"`
	Vacancies       []Vacancy      `json:"vacancies,omitempty"`
	UnnamedRemovals []Path         `json:"unnamed_removals,omitempty"`
	AwaitsRoot      bool           `json:"awaits_root,omitempty"`
	Moves           []FollowedMove `json:"moves,omitempty"`
	Records         RecordLog      `json:"records"`
	// LacksRecords makes the next poll create the records of what was delivered or skipped up to Revision.
	LacksRecords bool `json:"lacks_records,omitempty"`
	// HasSkipRecords is set by [Feed.RestoreSkipRecords]. Earlier releases kept no records of the directories that they skipped.
	HasSkipRecords bool `json:"has_skip_records,omitempty"`
	History
}

// FollowedMove is a rename that the copy has followed, of a directory with data that the feed had not seen.
type FollowedMove struct {
	Source      Path           `json:"source"`
	Destination Path           `json:"destination"`
	Revision    exnode.Version `json:"revision"`
}

// Item is an undelivered unit, or an unreadable entry.
type Item struct {
	Path Path `json:"path"`
	// After is a revision up to which everything at Path has been delivered.
	After        exnode.Version `json:"after"`
	IsUnreadable bool           `json:"unreadable,omitempty"`
	// LossRevision is that of the last removal of undelivered data from a directory unit, unless data has been saved there since.
	LossRevision exnode.Version `json:"loss_revision,omitempty"`
}

// Scan is an unfinished listing of what has changed in a tree after a revision.
type Scan struct {
	Path  Path           `json:"path"`
	After exnode.Version `json:"after"`
	// Cursor is the manager's sort key up to which the entries have been admitted.
	Cursor Path `json:"cursor"`
}

// Span is the range of the manager's sort keys that one page of a scan has listed at a revision. It
// decides whether a removal that the next poll reports came too early for the scan.
type Span struct {
	Tree     Path   `json:"tree"`
	First    Path   `json:"first"`
	End      Path   `json:"end"` // exclusive; empty for the last page
	After    uint64 `json:"after"`
	Revision uint64 `json:"revision"`
}

// Path is percent-encoded in JSON, which cannot hold the names that are not valid UTF-8.
type Path string

func (p Path) escape() string { return (&url.URL{Path: string(p)}).EscapedPath() }

// MarshalText implements [encoding.TextMarshaler].
func (p Path) MarshalText() ([]byte, error) { return []byte(p.escape()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Path) UnmarshalText(text []byte) error {
	decoded, err := url.PathUnescape(string(text))
	*p = Path(decoded)
	return err
}

// GetPosition returns the present position, in which the running deliveries are part of the backlog.
func (f *Feed) GetPosition() Position {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lastConsistent != nil {
		return *f.lastConsistent
	}
	position := Position{ResolvedRoot: Path(f.resolvedRoot), Revision: f.revision, Spans: f.spans, UnnamedRemovals: f.unnamedRemovals}
	position.History, position.Records, position.LacksRecords, position.HasSkipRecords = f.history, f.records.log, f.lacksRecords, f.hasSkipRecords
	for _, item := range f.backlog {
		position.Backlog = append(position.Backlog, item.Item)
	}
	for vacated, revision := range f.vacancies {
		position.Vacancies = append(position.Vacancies, Vacancy{Path(vacated), revision})
	}
	for _, scan := range f.scans {
		position.Scans = append(position.Scans, *scan)
	}
	if position.AwaitsRoot = f.awaitsRoot; len(f.scans) > 0 {
		position.Moves = f.moves
	}
	return position
}

// Validate rejects a position that no feed of root can have had.
func (p Position) Validate(root string) error {
	paths := slices.Clone(p.UnnamedRemovals)
	for _, item := range p.Backlog {
		paths = append(paths, item.Path)
	}
	for _, scan := range p.Scans {
		paths = append(paths, scan.Path)
	}
	for _, move := range p.Moves {
		paths = append(paths, move.Source, move.Destination)
	}
	for _, path := range paths {
		if exnode.ValidatePath(string(path)) != nil || !exnode.IsWithin(string(path), root) || p.ResolvedRoot == "" {
			return fmt.Errorf("path %q is not a canonical path in %q, or resolved_root is empty", path, root)
		}
	}
	return nil
}

package objectstore

import (
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/parquetmarker"
)

// maxParquetProbes bounds the requests for one page, which can have a thousand unfinished directories.
const maxParquetProbes = 16

// parquetMarkers has the markers of package parquetmarker that a page has yet to list, in order.
type parquetMarkers struct {
	client     *client.Client
	startAfter string
	probeCount int
	pending    []client.Entry
}

// insertParquetMarkers inserts those markers into entries, a recursive listing of root after startAfter.
func (s Store) insertParquetMarkers(ctx context.Context, entries iter.Seq2[client.Entry, error], root, startAfter string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		markers := parquetMarkers{client: s.Client, startAfter: startAfter}
		// A page can end between a directory and its marker.
		if directory := path.Dir(startAfter); directory != root && exnode.IsWithin(directory, root) {
			if err := markers.probeDirectory(ctx, directory); err != nil {
				yield(client.Entry{}, err)
				return
			}
		}
		for entry, err := range entries {
			if err == nil && entry.Type == exnode.TypeDirectory && entry.Tree.Directories > 0 && len(entry.Tree.GetDirectMarks()) > 0 {
				err = markers.probeDirectory(ctx, entry.Path)
			}
			if err == nil && !markers.yieldWhile(func(key string) bool { return key < getKey(entry.File) }, yield) || !yield(entry, err) || err != nil {
				return
			}
		}
		markers.yieldWhile(func(string) bool { return true }, yield)
	}
}

func (p *parquetMarkers) probeDirectory(ctx context.Context, directory string) error {
	if p.probeCount == maxParquetProbes || p.startAfter >= directory+"/"+parquetmarker.Name || exnode.ValidatePath(directory) != nil {
		return nil
	}
	p.probeCount++
	marker, err := parquetmarker.FindMarker(ctx, p.client, directory)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPermission) {
		return nil // the listing reports these itself, if they concern it
	}
	if marker.Path != "" {
		p.pending = append(p.pending, marker)
		slices.SortFunc(p.pending, func(a, b client.Entry) int { return strings.Compare(a.Path, b.Path) })
	}
	return err
}

// yieldWhile yields the pending markers whose keys satisfy isDue, and reports whether the listing continues.
func (p *parquetMarkers) yieldWhile(isDue func(key string) bool, yield func(client.Entry, error) bool) bool {
	for ; len(p.pending) > 0 && isDue(getKey(p.pending[0].File)); p.pending = p.pending[1:] {
		if !yield(p.pending[0], nil) {
			return false
		}
	}
	return true
}

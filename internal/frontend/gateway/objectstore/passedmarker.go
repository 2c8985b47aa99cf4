package objectstore

import (
	"context"
	"iter"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// insertMarker inserts the result of findMarker, unless that is zero, into entries, a listing that begins with an unfinished root.
func insertMarker(
	entries iter.Seq2[client.Entry, error], root string, findMarker func() (client.Entry, error),
) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var marker client.Entry
		for entry, err := range entries {
			if err == nil && entry.Path == root && len(entry.Tree.Unfinished) > 0 {
				marker, err = findMarker()
			} else if err == nil && marker.Path != "" && getKey(entry.File) > getKey(marker.File) {
				if !yield(marker, nil) {
					return
				}
				marker = client.Entry{}
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		if marker.Path != "" {
			yield(marker, nil)
		}
	}
}

// findPassedMarker returns a marker that has prefix and sorts before options.StartAfter, although its directory
// contains that. Its name sorts just after the child that was listed last. The result is zero if there is none.
func (s Store) findPassedMarker(ctx context.Context, root, prefix string, options client.ListOptions) (client.Entry, error) {
	rest, isBelow := strings.CutPrefix(options.StartAfter, root+"/")
	for directory := root; isBelow; isBelow = isBelow && options.Recursive {
		var child string
		child, rest, isBelow = strings.Cut(rest, "/")
		name := child + exnode.UnfinishedMarkerName
		if isBelow {
			name = child + "0" + exnode.UnfinishedMarkerName // "0" follows "/"
		}
		if passedPath := directory + "/" + exnode.UnfinishedMarkerName; passedPath <= options.StartAfter && strings.HasPrefix(passedPath, prefix) {
			if marker, found, err := s.Client.StatMarker(ctx, passedPath); found || err != nil {
				marker.Path = directory + "/" + name
				return marker, err
			}
		}
		directory += "/" + child
	}
	return client.Entry{}, nil
}

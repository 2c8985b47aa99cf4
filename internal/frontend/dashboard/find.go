package dashboard

import (
	"context"
	"errors"
	"path"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// foldName is equal for a name and for the escaped text that displays it, in any letter case and Unicode normal form.
func foldName(name string) string {
	return strings.ToLower(norm.NFKD.String(terminal.EscapeText(name)))
}

// isUnusedPath takes an error of Stat. A name may be too long to be valid once it is escaped.
func isUnusedPath(err error) bool {
	return errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid)
}

// resolveTypedPath replaces each name of a clean path that does not exist by the only one in its directory that folds alike, if any.
func (h *pageHandler) resolveTypedPath(ctx context.Context, typedPath string) (string, error) {
	if _, err := h.cluster.Stat(ctx, typedPath); !isUnusedPath(err) || typedPath == "/" {
		return typedPath, err
	}
	parent, err := h.resolveTypedPath(ctx, path.Dir(typedPath))
	if err != nil {
		return "", err
	}
	exactPath, foldedName := path.Join(parent, path.Base(typedPath)), foldName(path.Base(typedPath))
	var matches []string
	var searchedCount int
	for entry, err := range h.cluster.List(ctx, parent, client.ListOptions{Brief: true}) {
		if searchedCount++; isUnusedPath(err) || searchedCount > maxSearchedEntries {
			return exactPath, nil
		} else if err != nil {
			return "", err
		} else if foldName(path.Base(entry.Path)) == foldedName {
			matches = append(matches, entry.Path)
		}
	}
	if len(matches) == 1 {
		return matches[0], nil
	}
	return exactPath, nil
}

package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

const (
	directoryPageSize = 200
	// maxSearchedEntries bounds the work for one page of Find.
	maxSearchedEntries = 20_000
)

type breadcrumb struct{ Name, Path string }

// listBreadcrumbs returns the elements of a canonical path, the root excluded.
func listBreadcrumbs(remotePath string) []breadcrumb {
	var breadcrumbs []breadcrumb
	for ; remotePath != "/"; remotePath = path.Dir(remotePath) {
		breadcrumbs = append(breadcrumbs, breadcrumb{path.Base(remotePath), remotePath})
	}
	slices.Reverse(breadcrumbs)
	return breadcrumbs
}

type directoryRow struct {
	exnode.File
	// Name ends in "/" for a directory, which makes it the sort key within the parent.
	Name   string
	Damage damageCounts
}

type directoryModel struct {
	Path        string
	Breadcrumbs []breadcrumb
	Rows        []directoryRow
	// After and NextAfter are the names that this page and the next one start
	// after. They are empty on the first and the last page respectively.
	After, NextAfter string
	// Find selects the names that contain it; see foldName.
	Find       string
	Unfinished []exnode.UnfinishedMark
	// IsDamagePartial means that the damage is still being counted.
	IsDamagePartial bool
}

type fileModel struct {
	exnode.File
	Breadcrumbs []breadcrumb
	Map         *extentMap // nil if the entry has no extents
}

func (h *pageHandler) loadPath(request *http.Request) (page, error) {
	// A browser alters line ends and invalid UTF-8 in a form's fields, so Find sends its directory escaped.
	formDirectory, _ := url.QueryUnescape(request.FormValue("in")) // anything else selects the root
	remotePath, text := cmp.Or(formDirectory, request.FormValue("path"), "/"), request.FormValue("find")
	if text != "" {
		if !path.IsAbs(text) {
			text = path.Join(remotePath, text)
		}
		if found, err := h.cluster.Stat(request.Context(), text); err == nil {
			return page{redirect: "files?path=" + url.QueryEscape(found.Path)}, nil
		} else if !isUnusedPath(err) {
			return page{}, err
		}
		// The text may be part of a name, in the directory that it leads to.
		directory, err := h.resolveTypedPath(request.Context(), path.Dir(path.Clean(text)))
		if err != nil {
			return page{}, err
		}
		remotePath, text = directory, path.Base(text)
	}
	entry, err := h.cluster.Stat(request.Context(), remotePath)
	switch {
	case errors.Is(err, client.ErrNotFound):
		return page{}, cmp.Or(h.checkUnsavedUpload(request.Context(), remotePath), err)
	case err != nil:
		return page{}, err
	case entry.Type == exnode.TypeDirectory:
		return h.loadDirectory(request, entry, text)
	case text != "":
		return page{}, fmt.Errorf("%w: %q is not a directory, so it has no entry %q", client.ErrNotFound, entry.Path, text)
	}
	return h.loadFile(request, entry)
}

func (h *pageHandler) loadDirectory(request *http.Request, directory client.Entry, text string) (page, error) {
	model := directoryModel{
		Path: directory.Path, Breadcrumbs: listBreadcrumbs(directory.Path), Unfinished: directory.Tree.Unfinished, After: request.FormValue("after"), Find: text,
	}
	prefix, options := exnode.DirectoryPrefix(directory.Path), client.ListOptions{}
	if text == "" {
		options.PageSize = directoryPageSize + 1
	}
	if model.After != "" {
		options.StartAfter = prefix + model.After
	}
	var searchedCount int
	var name string
	foldedText := foldName(text)
	for entry, err := range h.cluster.List(request.Context(), directory.Path, options) {
		if err != nil {
			return page{}, err
		}
		if len(model.Rows) == directoryPageSize || searchedCount == maxSearchedEntries {
			model.NextAfter = name
			break
		}
		searchedCount++
		name = strings.TrimPrefix(entry.Path, prefix)
		if entry.Type == exnode.TypeDirectory {
			name += "/"
		}
		if strings.Contains(foldName(name), foldedText) {
			model.Rows = append(model.Rows, directoryRow{File: entry.File, Name: name})
		}
	}
	err := h.markDamagedRows(request.Context(), &model)
	return page{templateName: "directory.html", model: model}, err
}

func (h *pageHandler) loadFile(request *http.Request, entry client.Entry) (page, error) {
	model := fileModel{File: entry.File, Breadcrumbs: listBreadcrumbs(entry.Path)}
	if entry.ExtentCount == 0 {
		return page{templateName: "file.html", model: model}, nil
	}
	selected, err := parseExtentRange(request.FormValue("extents"), entry.ExtentCount)
	if err != nil {
		return page{}, err
	}
	startIndex, startOffset := parseCursor(request.FormValue("cursor"), entry.Content, selected)
	model.Map, err = buildExtentMap(h.cluster.ExtentsFrom(request.Context(), entry, startOffset), startIndex, selected, entry.Policy.MinReplicas)
	return page{templateName: "file.html", model: model}, err
}

// parseCursor parses "CONTENT-INDEX-OFFSET", with which a zoom link skips the
// preceding extents. A cursor for another content or range selects the file's start.
func parseCursor(text string, content exnode.ContentID, selected extentRange) (index, offset int64) {
	offsetText, matches := strings.CutPrefix(text, fmt.Sprintf("%d-%d-", content, selected.First))
	offset, err := strconv.ParseInt(offsetText, 10, 64)
	if !matches || err != nil {
		return 0, 0
	}
	return selected.First, offset
}

// parseExtentRange parses "FIRST-LAST". Empty text selects all extentCount extents.
func parseExtentRange(text string, extentCount int64) (extentRange, error) {
	if text == "" {
		return extentRange{0, extentCount - 1}, nil
	}
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first > last || last >= extentCount {
		return extentRange{}, fmt.Errorf("%w: extents=%q is not a range within 0-%d", client.ErrInvalid, text, extentCount-1)
	}
	return extentRange{first, last}, nil
}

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

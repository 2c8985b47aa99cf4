// Package docs checks the links in the project's Markdown files.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	linkPattern    = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a URL has a colon, and is not checked
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// GitHub drops these characters from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readAnchors(t *testing.T, path string) (anchors []string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range headingPattern.FindAllStringSubmatch(string(text), -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

// listPages returns the Markdown files of the root and its directories, and the notes of packages.
func listPages(t *testing.T) (pages []string) {
	for _, pattern := range []string{"*.md", "*/*.md", "internal/*/README.md", "internal/*/*/README.md", "internal/*/*/*/README.md"} {
		matches, err := filepath.Glob("../../" + pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		pages = append(pages, matches...)
	}
	return pages
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range listPages(t) {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, match := range linkPattern.FindAllStringSubmatch(string(text), -1) {
			relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
			target := page
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(page), relativePath)
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, "linked from %s", page) && hasAnchor {
				assert.Contains(t, readAnchors(t, target), anchor, "%s links to %s", page, match[1])
			}
		}
	}
}

package pattern

import (
	"errors"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// subtreeSuffix is rsync's way to name a directory together with its contents.
const subtreeSuffix = "/***"

// pattern is one argument of --include or --exclude.
type pattern struct {
	text string
	// globs are in the syntax of package doublestar, and match whole names relative to the root.
	globs         []string
	expandedBytes int
	// isDirectoryOnly means that the pattern matches no regular file or symlink, except through an ancestor.
	isDirectoryOnly bool
}

// namedClasses spells out the POSIX character classes, which package doublestar lacks.
var namedClasses = strings.NewReplacer(
	"[:digit:]", "0-9", "[:xdigit:]", "0-9a-fA-F", "[:alpha:]", "a-zA-Z", "[:alnum:]", "a-zA-Z0-9",
	"[:lower:]", "a-z", "[:upper:]", "A-Z", "[:space:]", " \t\n\v\f\r", "[:blank:]", " \t",
)

// starRunOrLiteral matches two or more stars, or else an escape or a character class, in which a star is literal.
var starRunOrLiteral = regexp.MustCompile(`\\.|\[(?:\\.|[^\]])*\]|\*{2,}`)

func parsePattern(text string, rootPrefixes []string, maxBytes int) (pattern, error) {
	if len(text) > maxBytes {
		return pattern{}, errTooLarge
	}
	trimmed, isSubtree := strings.CutSuffix(text, subtreeSuffix)
	parsed := pattern{text: text, isDirectoryOnly: isSubtree || strings.HasSuffix(text, "/") || strings.HasSuffix(text, "/.")}
	trimmed = strings.TrimRight(trimmed, "/")
	cleaned := path.Clean(trimmed)

	var globs []string
	for _, rootPrefix := range rootPrefixes {
		if relative, isBelowRoot := strings.CutPrefix(cleaned, rootPrefix); isBelowRoot {
			globs = append(globs, relative)
		}
	}
	switch {
	case cleaned == "." || cleaned == "/":
		return pattern{}, errors.New("names nothing below the transferred directory")
	case cleaned == ".." || strings.HasPrefix(cleaned, "../"):
		if len(globs) == 0 {
			return pattern{}, errors.New("is outside the transferred directory")
		}
	case strings.Contains(trimmed, "/"):
		globs = append(globs, strings.TrimPrefix(cleaned, "/"))
	default:
		globs = append(globs, "**/"+cleaned)
	}
	for _, glob := range globs {
		if glob = translateGlob(glob); !doublestar.ValidatePattern(glob) {
			return pattern{}, errors.New("is malformed")
		}
		if parsed.expandedBytes += measureGlob(glob); parsed.expandedBytes > maxBytes {
			return pattern{}, errTooLarge
		}
		parsed.globs = append(parsed.globs, glob)
	}
	return parsed, nil
}

// translateGlob rewrites what rsync and rclone understand differently from package doublestar. For them "**" spans
// directories inside a component too, as in "plots/**.h5", and "tmp/**" does not match "tmp" itself.
func translateGlob(glob string) string {
	components := strings.Split(namedClasses.Replace(glob), "/")
	for index, component := range components {
		if component == "**" {
			continue
		}
		components[index] = starRunOrLiteral.ReplaceAllStringFunc(component, func(match string) string {
			if match[0] == '*' {
				return "{*,*/**/*}"
			}
			return match
		})
	}
	if components[len(components)-1] == "**" {
		components = append(components, "?*")
	}
	return strings.Join(components, "/")
}

func (p pattern) matchesEntry(name string, isDirectory bool) bool {
	return (isDirectory || !p.isDirectoryOnly) &&
		slices.ContainsFunc(p.globs, func(glob string) bool { return doublestar.MatchUnvalidated(glob, name) })
}

func (p pattern) matchesEntryOrAncestor(name string, isDirectory bool) bool {
	for ; name != "."; name, isDirectory = path.Dir(name), true {
		if p.matchesEntry(name, isDirectory) {
			return true
		}
	}
	return false
}

// listLiteralPrefixes returns, for each glob, the text that every name it matches starts with.
func (p pattern) listLiteralPrefixes() []string {
	prefixes := slices.Clone(p.globs)
	for index, glob := range p.globs {
		if end := strings.IndexAny(glob, `*?[{\`); end >= 0 {
			prefixes[index] = glob[:end]
		}
	}
	return prefixes
}

func (p pattern) isCatchAll() bool { return p.text == "*" || p.text == "**" }

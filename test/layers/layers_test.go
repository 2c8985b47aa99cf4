// Package layers checks that imports point downward. docs/contributing.md describes the layers.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	modulePrefix = "github.com/suvela/depotfs/"
	moduleRoot   = "../.."
)

// layer is a set of packages that may import each other and the layers in mayImport.
type layer struct {
	name string
	// packages omit the prefix "internal/". An unlisted package belongs to its parent's layer.
	packages  []string
	mayImport []string
}

var layers = []layer{
	{"base", []string{"exnode", "client/transferapi", "base", "rpc"}, nil},
	{"policy", []string{"link", "placement", "manager/admission"}, []string{"base"}},
	{"depot protocol", []string{"depot/depotclient", "depot/wire", "depot/chunk", "depot/compression", "depot/depoterr", "fetch"}, []string{"base", "policy"}},
	{"depot", []string{"depot"}, []string{"base", "policy", "depot protocol"}},
	{"consensus", []string{"manager/consensus", "manager/failstop"}, []string{"base"}},
	{"catalog", []string{"manager/catalog"}, []string{"base", "policy", "consensus"}},
	{"depot state", []string{"manager/directory", "manager/renewal"}, []string{"base", "policy", "depot protocol", "consensus", "catalog"}},
	{"plan", []string{"manager/reconcile/plan"}, []string{"base", "policy", "catalog", "depot state"}},
	{"reclamation", []string{"manager/reconcile/reclaim"}, []string{"base", "policy", "depot protocol", "catalog", "depot state", "plan"}},
	{"manager", []string{"manager"}, []string{"base", "policy", "depot protocol", "consensus", "catalog", "depot state", "plan", "reclamation"}},
	{"transfer", []string{"transfer"}, []string{"base", "policy", "depot protocol"}},
	{"client", []string{"client", "node/access"}, []string{"base", "policy", "depot protocol", "transfer"}},
	{"front end", []string{"frontend", "cli/terminal"}, []string{"base", "client"}},
	{
		"program", []string{"cmd", "cli", "node", "testutil"},
		[]string{"base", "policy", "depot protocol", "depot", "consensus", "catalog", "depot state", "manager", "transfer", "client", "front end"},
	},
}

// catalogOrder lists the packages of the catalog. Each may import only earlier ones, and no package outside the catalog imports any.
// readlease, which has no rows, is exempt.
var catalogOrder = []string{
	"rowstore", "pacing", "core", "principals", "accounting", "replication", "changelog",
	"pending", "namespace", "privacy", "trash", "uploads", "outputs", "tasks", "trees", "saving",
}

func checkCatalogOrder(t *testing.T, filePath, importedDirectory string) {
	const catalogDirectory = "internal/manager/catalog"
	importerDirectory := path.Dir(filePath)
	if importerDirectory == catalogDirectory || !strings.HasPrefix(importedDirectory, catalogDirectory+"/") || path.Base(importedDirectory) == "readlease" {
		return
	}
	importerIndex := slices.Index(catalogOrder, strings.TrimPrefix(importerDirectory, catalogDirectory+"/"))
	importedIndex := slices.Index(catalogOrder, strings.TrimPrefix(importedDirectory, catalogDirectory+"/"))
	assert.True(t, importedIndex >= 0 && importedIndex < importerIndex,
		"%s must not import %s; see catalogOrder", filePath, importedDirectory)
}

func findLayer(t *testing.T, directory string) layer {
	for name := strings.TrimPrefix(directory, "internal/"); name != "."; name = path.Dir(name) {
		for _, candidate := range layers {
			if slices.Contains(candidate.packages, name) {
				return candidate
			}
		}
	}
	t.Fatalf("package %s is in no layer; add it to layers", directory)
	return layer{}
}

func checkImports(t *testing.T, filePath string) {
	file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleRoot, filePath), nil, parser.ImportsOnly)
	require.NoError(t, err)
	importer := findLayer(t, path.Dir(filePath))
	for _, spec := range file.Imports {
		if directory, isLocal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isLocal {
			assert.False(t, isTestHelper(directory), "%s imports the test helper %s", filePath, directory)
			checkCatalogOrder(t, filePath, directory)
			imported := findLayer(t, directory).name
			assert.True(t, imported == importer.name || slices.Contains(importer.mayImport, imported),
				"%s (layer %q) must not import %s (layer %q)", filePath, importer.name, directory, imported)
		}
	}
}

func isTestHelper(directory string) bool { return strings.HasSuffix(directory, "test") }

func TestImportsPointDownward(t *testing.T) {
	for _, root := range []string{"client", "cmd", "exnode", "internal"} {
		require.NoError(t, fs.WalkDir(os.DirFS(moduleRoot), root, func(filePath string, _ fs.DirEntry, err error) error {
			if path.Ext(filePath) == ".go" && !strings.HasSuffix(filePath, "_test.go") && !isTestHelper(path.Dir(filePath)) {
				checkImports(t, filePath)
			}
			return err
		}))
	}
}

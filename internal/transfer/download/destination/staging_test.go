package destination

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// observingSyncer calls observe at each sync, where a crash could leave the directory as it is.
type observingSyncer struct {
	DeferredSyncer
	observe func()
}

func (s observingSyncer) Sync(*os.File) error {
	s.observe()
	return nil
}

func stageVersion(t *testing.T, tree *Tree, content string) StagedOutput {
	staging, err := tree.OpenStaging("output")
	require.NoError(t, err)
	for _, name := range []string{RootName, "a"} {
		require.NoError(t, staging.DeclareDirectory(name, exnode.Attributes{Mode: 0o555, ModTime: fileAttributes.ModTime}))
	}
	for _, name := range []string{"a/file", "b/file"} {
		staging.LinkFrom(tree, "output/"+name, name)
		require.NoError(t, writeFile(staging, name, []byte(content), fileAttributes))
	}
	require.NoError(t, staging.Finish())
	manifest := map[string]bool{RootName: true, "a": true, "a/file": true, "b": true, "b/file": true}
	return StagedOutput{Name: "output", FinalName: "output", Manifest: manifest, Version: 7}
}

func TestStagedDirectoryNeverShowsTwoVersions(t *testing.T) {
	root := t.TempDir()
	t.Cleanup(func() { _, _ = os.Chmod(root+"/output", 0o755), os.Chmod(root+"/output/a", 0o755) })
	options := newTestOptions(t, observingSyncer{observe: func() {
		first, _ := os.ReadFile(root + "/output/a/file")
		if second, _ := os.ReadFile(root + "/output/b/file"); string(first) != string(second) {
			t.Errorf("the output has the versions %q and %q", first, second)
		}
	}})
	options.DeliveryLog = OpenDeliveryLog("")
	defer options.DeliveryLog.Close()
	tree, err := OpenTree(root, options)
	require.NoError(t, err)
	for _, content := range []string{"first", "second"} {
		require.NoError(t, tree.PublishStaging(stageVersion(t, tree, content)))
		requireContent(t, root+"/output/a/file", content)
		requireNames(t, root, "output")
	}

	// A crash between the two renames leaves the former version, with a file of the user, under its hidden name.
	require.NoError(t, os.WriteFile(root+"/output/b/analysis", []byte("result"), 0o644))
	require.NoError(t, os.Chmod(root+"/output", 0o755))
	require.NoError(t, os.Rename(root+"/output", root+"/"+formatHiddenPrefix("output")+".staging.former"))
	require.NoError(t, tree.PublishStaging(stageVersion(t, tree, "third")))
	requireNames(t, root, "output", "output.~7~")
	requireNames(t, root+"/output.~7~/b", "analysis")
	require.NoError(t, tree.Finish())
}

func TestAdoptedStagingDirectoryTakesNoLaterWriteOfItsDownload(t *testing.T) {
	root := t.TempDir()
	options := newTestOptions(t, DeferredSyncer{})
	options.DeliveryLog = OpenDeliveryLog("")
	defer options.DeliveryLog.Close()
	openStaging := func() (tree, staging *Tree) {
		tree, err := OpenTree(root, options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, tree.Finish()) })
		staging, err = tree.OpenStaging("output")
		require.NoError(t, err)
		return tree, staging
	}
	slowTree, slow := openStaging()
	defer slow.root.Close()
	require.NoError(t, writeFile(slow, "sub/file", []byte("first"), fileAttributes))
	require.NoError(t, unix.Flock(int(slow.root.Fd()), unix.LOCK_UN)) // as on a file system without locks

	tree, staging := openStaging()
	require.NoError(t, staging.Finish())
	require.NoError(t, tree.PublishStaging(StagedOutput{Name: "output", FinalName: "output", Manifest: map[string]bool{"sub/file": true}}))
	require.Error(t, writeFile(slow, "sub/file", []byte("second"), fileAttributes))
	require.False(t, slowTree.HasStaging("output"))
	requireContent(t, root+"/output/sub/file", "first")
	requireNames(t, root, "output")
}

func TestLabelOfAReadOnlyOutputKeepsItsMode(t *testing.T) {
	root := t.TempDir()
	if err := unix.Setxattr(root, "user.probe", []byte("1"), 0); err != nil {
		t.Skip("the temporary directory has no extended attributes: ", err)
	}
	require.NoError(t, os.Mkdir(root+"/output", 0o500))
	tree := openTestTree(t, root)
	tree.SetOutputLabel("output", "7")
	require.Equal(t, "7", tree.GetOutputLabel("output"))
	attributes, _ := tree.statDirectory("output")
	require.EqualValues(t, 0o500, attributes.Mode)
	require.NoError(t, tree.Finish())
}

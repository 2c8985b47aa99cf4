package exnode_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func newExNode(path string, fileType exnode.FileType, extentLengths ...int64) exnode.ExNode {
	file := exnode.File{Path: path, Attributes: exnode.Attributes{Type: fileType, Mode: 0o640, ModTime: time.Unix(-5, 7)}}
	var extents []exnode.Extent
	for _, length := range extentLengths {
		replica := exnode.Replica{
			Depot:   exnode.Depot{ID: exnode.NewDepotID(), Site: "site-01", Address: "depot.example:7101"},
			ReadKey: exnode.NewManageKey().ReadKey(), State: exnode.StateUnknown,
		}
		extents = append(extents, exnode.Extent{Offset: file.Size, Length: length, Digest: exnode.Digest{1}, Replicas: []exnode.Replica{replica}})
		file.Size += length
		file.ExtentCount++
	}
	return exnode.ExNode{File: file, Extents: exnode.IterateExtents(extents)}
}

func newSampleTree() []exnode.ExNode {
	symlink := newExNode("/run/link", exnode.TypeSymlink)
	symlink.LinkTarget = "../\xfe"
	return []exnode.ExNode{
		newExNode("/run", exnode.TypeDirectory),
		newExNode("/run/a.b", exnode.TypeFile),
		newExNode("/run/a", exnode.TypeDirectory),
		newExNode("/run/a/new\nline \xff", exnode.TypeFile, exnode.MaxExtentSize, 1),
		symlink,
	}
}

func encodePortable(t testing.TB, nodes ...exnode.ExNode) string {
	var output strings.Builder
	header := exnode.PortableHeader{Root: "/run", Authority: []byte("DER")}
	require.NoError(t, exnode.WritePortable(&output, header, func(yield func(exnode.ExNode, error) bool) {
		for _, node := range nodes {
			yield(node, nil)
		}
	}))
	return output.String()
}

func collectExtents(t testing.TB, node exnode.ExNode) (extents []exnode.Extent) {
	for extent, err := range node.Extents {
		require.NoError(t, err)
		extents = append(extents, extent)
	}
	return extents
}

func TestPortableRoundTrip(t *testing.T) {
	expected := newSampleTree()
	portable, err := exnode.OpenPortable(strings.NewReader(encodePortable(t, expected...)))
	require.NoError(t, err)
	require.Equal(t, exnode.PortableHeader{Root: "/run", Authority: []byte("DER")}, portable.PortableHeader)
	var actual []exnode.ExNode
	for node, err := range portable.ExNodes() {
		require.NoError(t, err)
		actual = append(actual, node)
	}
	require.Len(t, actual, len(expected))
	for index, node := range actual {
		require.Equal(t, expected[index].File, node.File)
		require.Equal(t, collectExtents(t, expected[index]), collectExtents(t, node))
	}
}

func TestPortableRejectsEveryTruncationAndBitFlip(t *testing.T) {
	encoded := encodePortable(t, newSampleTree()...)
	for index := range len(encoded) - len("\n") {
		_, err := exnode.OpenPortable(strings.NewReader(encoded[:index]))
		require.Error(t, err, "truncated to %d bytes", index)
		flipped := []byte(encoded)
		flipped[index] ^= 1
		_, err = exnode.OpenPortable(bytes.NewReader(flipped))
		require.Error(t, err, "bit flipped in byte %d", index)
	}
}

func TestPortableRejectsMalformedFiles(t *testing.T) {
	root, file := newExNode("/run", exnode.TypeDirectory), newExNode("/run/a", exnode.TypeFile, 5, 5)
	valid := encodePortable(t, root, file)
	for _, test := range []struct{ input, expectedError string }{
		{encodePortable(t), "expected an entry record"},
		{encodePortable(t, file), "expected the root"},
		{encodePortable(t, root, newExNode("/run/../x", exnode.TypeFile)), "not canonical"},
		{encodePortable(t, root, newExNode("/x", exnode.TypeFile)), "its parent"},
		{encodePortable(t, root, newExNode("/run/a", exnode.TypeSymlink), newExNode("/run/a/x", exnode.TypeFile)), "its parent"},
		{encodePortable(t, root, file, file), "does not sort after"},
		{encodePortable(t, root, newExNode("/run/a", "socket")), `"type" is "socket"`},
		{strings.Replace(valid, `"offset":5`, `"offset":6`, 1), "line 5"},
		{strings.Replace(valid, `"size":10`, `"size":11`, 1), "expected the file size 11"},
		{strings.Replace(valid, `"version":1`, `"version":2`, 1), `"version" is 2`},
		{valid + valid, "data follows"},
	} {
		_, err := exnode.OpenPortable(strings.NewReader(test.input))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func FuzzOpenPortable(f *testing.F) {
	f.Add(encodePortable(f, newSampleTree()...))
	f.Fuzz(func(t *testing.T, input string) {
		portable, err := exnode.OpenPortable(strings.NewReader(input))
		if err != nil {
			return
		}
		for node, err := range portable.ExNodes() {
			require.NoError(t, err)
			require.True(t, exnode.IsWithin(node.Path, portable.Root))
			collectExtents(t, node)
		}
	})
}

func TestPortableSurvivesChangedLineEndsAndBlankLines(t *testing.T) {
	encoded := encodePortable(t, newSampleTree()...)
	for name, edited := range map[string]string{
		"CRLF":            strings.ReplaceAll(encoded, "\n", "\r\n"),
		"last blank line": encoded + "\n",
		"blank lines":     strings.ReplaceAll(encoded, "\n", "\n \n"),
		"no last newline": strings.TrimSpace(encoded),
		"byte order mark": "\ufeff" + encoded,
	} {
		portable, err := exnode.OpenPortable(strings.NewReader(edited))
		require.NoError(t, err, name)
		var rewritten strings.Builder
		require.NoError(t, exnode.WritePortable(&rewritten, portable.PortableHeader, portable.ExNodes()), name)
		require.Equal(t, encoded, rewritten.String(), name)
	}
	_, err := exnode.OpenPortable(strings.NewReader(""))
	require.ErrorContains(t, err, "empty")
}

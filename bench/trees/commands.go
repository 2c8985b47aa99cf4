package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

// singleFileTree is the local directory of the one file that is added to, and selected from, an empty tree and the large one.
const singleFileTree = "single"

func (t trial) measureCommands(ctx context.Context) error {
	source, sourceErr := t.generateTree("tree", t.commandFileCount)
	singleErr := sampledata.Generate(t.getPath(singleFileTree), []sampledata.File{{Path: "added/file", Size: int64(t.fileSize)}}, 1)
	if err := errors.Join(sourceErr, singleErr, os.Mkdir(t.getPath("empty"), 0o755)); err != nil {
		return err
	}
	single, output := t.getPath(singleFileTree), t.getPath("output")
	checkListing := func(listing []byte) error {
		if fileCount := bytes.Count(listing, []byte("rank_")); fileCount != t.commandFileCount {
			return fmt.Errorf("the listing has %d files, expected %d", fileCount, t.commandFileCount)
		}
		return nil
	}
	compareTo := func(expected, actual string) func([]byte) error {
		return func([]byte) error { return sampledata.CompareContents(expected, actual) }
	}
	for _, step := range []struct {
		name      string
		arguments []string
		check     func(output []byte) error
	}{
		{"put", []string{"put", source, "/large"}, nil},
		{"put again", []string{"put", source, "/large"}, nil},
		{"ls -r", []string{"ls", "-r", "/large"}, checkListing},
		{"get", []string{"get", "/large", output}, compareTo(source, output)},
		{"", []string{"put", t.getPath("empty"), "/small"}, nil},
		{"put of one file, empty tree", []string{"put", single, "/small"}, nil},
		{"put of one file, large tree", []string{"put", single, "/large"}, nil},
		{"get --include, one-file tree", []string{"get", "/small", output + "-1", "--include", "added/file"}, compareTo(single, output+"-1")},
		{"get --include, large tree", []string{"get", "/large", output + "-2", "--include", "added/file"}, compareTo(single, output+"-2")},
		{"mv", []string{"mv", "/large", "/moved"}, nil},
		{"", []string{"ls", "-r", "/moved"}, checkListing},
		{"rm -r", []string{"rm", "-r", "/moved"}, nil},
	} {
		if t.skipsWholeTree && slices.Contains([]string{"put again", "ls -r", "get"}, step.name) {
			continue
		}
		stdout, err := t.timeCommand(ctx, step.name, step.arguments...)
		if err == nil && step.check != nil {
			err = step.check(stdout)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

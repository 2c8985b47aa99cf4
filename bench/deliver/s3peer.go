package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// s3Peer is any S3 service, driven by s5cmd with settings that suit fast local servers.
type s3Peer struct{ options }

func (p s3Peer) Name() string { return "S3 peer" }

func (p s3Peer) BuildPutCommand(_ int, source, name string) []string {
	return p.buildCommand("cp", "--concurrency", "32", "--part-size", "64", source+"/", p.formatURL(name))
}

func (p s3Peer) BuildGetCommand(_ int, name, destination string) []string {
	return p.buildCommand("cp", "--concurrency", "4", "--part-size", "64", p.formatURL(name)+"*", destination+"/")
}

func (p s3Peer) BuildRemoveCommand(name string) []string {
	return p.buildCommand("rm", p.formatURL(name)+"*")
}

func (p s3Peer) ListServerPIDs() ([]int, error) {
	paths, err := filepath.Glob(p.s3PIDFilesGlob)
	if err != nil {
		return nil, err
	}
	pids := make([]int, len(paths))
	for index, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if pids[index], err = strconv.Atoi(strings.TrimSpace(string(text))); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return pids, nil
}

func (p s3Peer) formatURL(name string) string { return "s3://" + p.s3Bucket + "/" + name + "/" }

func (p s3Peer) buildCommand(arguments ...string) []string {
	return append([]string{"s5cmd", "--endpoint-url", p.s3Endpoint, "--log", "error", "--numworkers", strconv.Itoa(p.s3WorkerCount)}, arguments...)
}

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
)

// s3Gateway is the cluster behind one gateway, driven exactly as a peer is.
type s3Gateway struct {
	s3Peer
	cluster *depotCluster
	command *exec.Cmd
}

func startGateway(ctx context.Context, cluster *depotCluster) (*s3Gateway, error) {
	site := cluster.Sites()[0]
	admin, err := cluster.NewClient(site)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	if _, err := admin.MakeDirectory(ctx, "/"+cluster.s3Bucket, nil); err != nil {
		return nil, err
	}
	arguments := cluster.buildCommand(site, "gateway", "--json", "--listen", "127.0.0.1:0")
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "DEPOTFS_S3_ACCESS_KEY="+os.Getenv("AWS_ACCESS_KEY_ID"), "DEPOTFS_S3_SECRET_KEY="+os.Getenv("AWS_SECRET_ACCESS_KEY"))
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	gateway := &s3Gateway{s3Peer{cluster.options}, cluster, command}
	var started struct{ URL string }
	if err := json.NewDecoder(stdout).Decode(&started); err != nil {
		gateway.stop()
		return nil, fmt.Errorf("the gateway did not start: %w", err)
	}
	gateway.s3Endpoint = started.URL
	return gateway, nil
}

func (g *s3Gateway) stop() {
	// The gateway has no state, so its exit status does not matter.
	_ = g.command.Process.Kill()
	_ = g.command.Wait()
}

func (g *s3Gateway) Name() string { return "depotfs gateway" }

func (g *s3Gateway) ListServerPIDs() ([]int, error) {
	pids, err := g.cluster.ListServerPIDs()
	return append(pids, g.command.Process.Pid), err
}

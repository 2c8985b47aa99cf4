package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
)

const pythonBenchmark = "python/benchmarks/slices.py"

// measurePython has the Python benchmark read new data at the reader's site. MinIO, with one disk, is at the writer's.
func (b *benchmark) measurePython(ctx context.Context) error {
	if !b.usesSiteAddresses {
		return errors.New("-python needs -wan")
	}
	source, mountPoint := b.getPath("source"), b.getPath("mount")
	if err := errors.Join(os.RemoveAll(source), os.Mkdir(source, 0o755), b.runPython(ctx, "write", "--source", source)); err != nil {
		return err
	}
	writer, err := b.cluster.NewClient(b.getWriterSite())
	if err != nil {
		return err
	}
	defer writer.Close()
	endpoint := net.JoinHostPort(testbed.GetSiteAddress(0).String(), "9000")
	minio := exec.CommandContext(ctx, b.minioBinary, "server", "--quiet", "--address", endpoint, "--certs-dir", b.getPath("certificates"), b.getPath("minio"))
	minio.Env = append(os.Environ(), "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	if err := minio.Start(); err != nil {
		return err
	}
	defer func() { _, _ = minio.Process.Kill(), minio.Wait() }()
	if _, err := writer.Put(ctx, source, remoteRoot, client.PutOptions{}); err != nil {
		return err
	}
	stopMount, err := testbed.StartMount(b.buildCommand("mount", remoteRoot, mountPoint), mountPoint)
	if err != nil {
		return err
	}
	defer stopMount()
	return b.runPython(ctx, "measure", "--source", source, "--mount", mountPoint, "--executable", b.cluster.Binary(),
		"--config", b.cluster.ClientConfigPath(b.getReaderSite()), "--minio", endpoint, "--reader-address", testbed.GetSiteAddress(siteCount-1).String())
}

func (b *benchmark) runPython(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, b.pythonBinary, append([]string{pythonBenchmark}, arguments...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

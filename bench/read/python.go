package main

import (
	"context"
	"errors"
	"flag"
	"net"
	"os"
	"os/exec"

	"github.com/suvela/depotfs/bench/internal/testbed"
)

// measurePython runs python/benchmarks/compare.py with this command's remaining arguments. The reader
// is at a site without depots. MinIO, with one disk, is at the writer's site.
func (b *benchmark) measurePython(ctx context.Context) error {
	if !b.usesSiteAddresses {
		return errors.New("-python needs -wan")
	}
	source := b.getPath("source")
	if err := errors.Join(os.RemoveAll(source), os.Mkdir(source, 0o755)); err != nil {
		return err
	}
	arguments := []string{
		"-Wignore", "python/benchmarks/compare.py", "--source", source, "--executable", b.cluster.Binary(),
		"--config", b.cluster.ClientConfigPath(b.getWriterSite()), "--reader-address", testbed.GetSiteAddress(siteCount).String(),
	}
	if b.minioBinary != "" {
		endpoint := net.JoinHostPort(testbed.GetSiteAddress(0).String(), "9000")
		minio := exec.CommandContext(ctx, b.minioBinary, "server", "--quiet", "--address", endpoint, "--certs-dir", b.getPath("certificates"), b.getPath("minio"))
		minio.Env = append(os.Environ(), "MINIO_UPDATE=off", "MINIO_BROWSER=off")
		if err := minio.Start(); err != nil {
			return err
		}
		defer func() { _, _ = minio.Process.Kill(), minio.Wait() }()
		arguments = append(arguments, "--minio", endpoint)
	}
	command := exec.CommandContext(ctx, b.pythonBinary, append(arguments, flag.Args()...)...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+b.getPath("cache"))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

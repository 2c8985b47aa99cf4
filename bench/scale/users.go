package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	userCount         = 8
	userFileSize      = 64 << 10
	userInterval      = 250 * time.Millisecond
	filesPerDirectory = 20
)

// user saves new files in its own tree and reads them back.
type user struct {
	client  *client.Client
	root    string
	digests [][sha256.Size]byte // of the saved files
}

var operations = []struct {
	name    string
	execute func(*user, context.Context) error
}{{"put", (*user).putFile}, {"stat", (*user).statFile}, {"ls", (*user).listDirectory}, {"read", (*user).readFile}}

// runUsers repeats the operations from several sites for duration, and reports their latencies.
func runUsers(ctx context.Context, cluster *testbed.Target, duration time.Duration) error {
	var latencies measure.Latencies
	deadline := time.Now().Add(duration)
	var group errgroup.Group
	for index := range userCount {
		userClient, err := cluster.NewClient(index * len(cluster.Sites) / userCount)
		if err != nil {
			return err
		}
		u := &user{client: userClient, root: "/users/" + cryptorand.Text()}
		group.Go(func() error {
			defer userClient.Close()
			for time.Now().Before(deadline) && wait.Sleep(ctx, rand.N(2*userInterval)) == nil {
				for _, operation := range operations {
					if err := latencies.TimeRequest(operation.name, func() error { return operation.execute(u, ctx) }); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	for _, operation := range operations {
		if name := operation.name; latencies.CountRequests(name) > 0 {
			log.Printf("  %-4s %6d requests: median %.2f ms, p99 %.1f ms, maximum %.0f ms",
				name, latencies.CountRequests(name), latencies.GetPercentile(50, name), latencies.GetPercentile(99, name), latencies.GetPercentile(100, name))
		}
	}
	return err
}

func (u *user) formatDirectory(fileIndex int) string {
	return fmt.Sprintf("%s/%d", u.root, fileIndex/filesPerDirectory)
}

func (u *user) formatPath(fileIndex int) string {
	return fmt.Sprintf("%s/%d", u.formatDirectory(fileIndex), fileIndex)
}

// chooseFile returns the index of a saved file. A few are far likelier than the rest.
func (u *user) chooseFile() int {
	return int(float64(len(u.digests)) * rand.Float64() * rand.Float64() * rand.Float64())
}

func (u *user) putFile(ctx context.Context) error {
	content := make([]byte, userFileSize)
	cryptorand.Read(content)
	_, err := u.client.PutStream(ctx, bytes.NewReader(content), u.formatPath(len(u.digests)), client.PutStreamOptions{})
	u.digests = append(u.digests, sha256.Sum256(content))
	return err
}

func (u *user) statFile(ctx context.Context) error {
	_, err := u.client.Stat(ctx, u.formatPath(u.chooseFile()))
	return err
}

func (u *user) listDirectory(ctx context.Context) error {
	for _, err := range u.client.List(ctx, u.formatDirectory(u.chooseFile()), client.ListOptions{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *user) readFile(ctx context.Context) error {
	index := u.chooseFile()
	content, err := fs.ReadFile(u.client.FS(ctx, "/"), u.formatPath(index)[1:])
	if err == nil && sha256.Sum256(content) != u.digests[index] {
		return fmt.Errorf("%s differs from the bytes that were saved", u.formatPath(index))
	}
	return err
}

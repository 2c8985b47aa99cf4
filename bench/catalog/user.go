package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"path"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
)

const (
	userFileCount = 20
	userFileSize  = 4 << 10
)

// operations are the requests of a user, in the order in which it sends them.
var operations = []string{"put", "stat", "ls", "read"}

// userRoot is unique, so that several machines can run users on one cluster.
var userRoot = "/users/" + rand.Text() + "/"

// otherUser is new in each run, because a kept cluster has the users of the earlier ones.
var otherUser = fmt.Sprint("other-", time.Now().UnixNano())

func (b *benchmark) getConfigPath(user string) string { return filepath.Join(b.scratch, user+".json") }

// addUser adds a user who is not an admin at the site with siteIndex, which wraps around, and returns that user's client.
func (b *benchmark) addUser(ctx context.Context, name string, siteIndex int) (*client.Client, error) {
	site, configPath := b.cluster.Sites()[siteIndex%len(b.cluster.Sites())], b.getConfigPath(name)
	token, err := exec.CommandContext(ctx, b.cluster.Binary(), "--config", b.cluster.ClientConfigPath(site), "user", "add", name, "--site", string(site)).Output()
	if err != nil {
		return nil, fmt.Errorf("add user %s: %w", name, err)
	}
	login := exec.CommandContext(ctx, b.cluster.Binary(), "--config", configPath, "login", "-")
	login.Stdin = bytes.NewReader(token)
	if err := login.Run(); err != nil {
		return nil, fmt.Errorf("log in as %s: %w", name, err)
	}
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// measureUsers runs one user on each client for as long as work runs, with a pause before each request.
// Any failed request is an error.
func measureUsers(ctx context.Context, clients []*client.Client, pause time.Duration, work func() error) (*measure.Latencies, error) {
	result := &measure.Latencies{}
	var users errgroup.Group
	var finished atomic.Bool
	for index, c := range clients {
		users.Go(func() error {
			for round := 0; round == 0 || !finished.Load(); round++ {
				if err := runUserRound(ctx, c, fmt.Sprint(userRoot, index), fmt.Sprint(round%userFileCount), pause, result); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := work()
	finished.Store(true)
	return result, errors.Join(err, users.Wait())
}

// runUserRound overwrites a small file, and checks that each kind of read shows the new version.
func runUserRound(ctx context.Context, c *client.Client, directory, name string, pause time.Duration, result *measure.Latencies) error {
	data, remotePath := make([]byte, userFileSize), path.Join(directory, name)
	rand.Read(data)
	var saved client.PutResult
	requests := map[string]func() error{
		"put": func() (err error) {
			saved, err = c.PutStream(ctx, bytes.NewReader(data), remotePath, client.PutStreamOptions{})
			return err
		},
		"stat": func() error {
			entry, err := c.Stat(ctx, remotePath)
			if err == nil && entry.Version < saved.Version {
				err = fmt.Errorf("%s has version %d after version %d was saved", remotePath, entry.Version, saved.Version)
			}
			return err
		},
		"ls": func() error {
			for _, err := range c.List(ctx, directory, client.ListOptions{}) {
				if err != nil {
					return err
				}
			}
			return nil
		},
		"read": func() error {
			actual, err := fs.ReadFile(c.FS(ctx, directory), name)
			if err == nil && !bytes.Equal(actual, data) {
				err = fmt.Errorf("%s does not hold the saved bytes", remotePath)
			}
			return err
		},
	}
	for _, operation := range operations {
		time.Sleep(pause)
		if err := result.TimeRequest(operation, requests[operation]); err != nil {
			return err
		}
	}
	return nil
}

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync/atomic"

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

// measureUsers runs one user on each client for as long as work runs. Any failed request is an error.
func measureUsers(ctx context.Context, clients []*client.Client, work func() error) (*measure.Latencies, error) {
	result := &measure.Latencies{}
	var users errgroup.Group
	var finished atomic.Bool
	for index, c := range clients {
		users.Go(func() error {
			for round := 0; round == 0 || !finished.Load(); round++ {
				if err := runUserRound(ctx, c, fmt.Sprint(userRoot, index), fmt.Sprint(round%userFileCount), result); err != nil {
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
func runUserRound(ctx context.Context, c *client.Client, directory, name string, result *measure.Latencies) error {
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
		if err := result.TimeRequest(operation, requests[operation]); err != nil {
			return err
		}
	}
	return nil
}

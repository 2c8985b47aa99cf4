package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	fileSize       = 4 << 20
	writersPerSite = 8
	usersPerSite   = 3
)

func (o options) countFiles() int { return int(o.dataSize / fileSize) }

func formatSavedPath(index int) string { return fmt.Sprintf("/run/%d", index) }

func (o options) putFile(ctx context.Context, c *client.Client, path string) error {
	_, err := c.PutStream(ctx, sampledata.NewContent(path, fileSize), path, client.PutStreamOptions{Options: client.PutOptions{ExtentSize: int64(o.extentSize)}})
	return err
}

// saveData writes from the sites that will fail, so that one of them holds a replica of nearly every extent.
func (o options) saveData(ctx context.Context, cluster *localcluster.Cluster) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(writersPerSite)
	for siteIndex, site := range cluster.Sites()[o.siteCount-o.lostSiteCount:] {
		c, err := cluster.NewClient(site)
		if err != nil {
			return err
		}
		defer c.Close()
		for index := siteIndex; index < o.countFiles(); index += o.lostSiteCount {
			writers.Go(func() error { return o.putFile(ctx, c, formatSavedPath(index)) })
		}
	}
	return writers.Wait()
}

// runUser puts a new file and gets three saved ones, a few far more often than the rest, until ctx ends.
func (o options) runUser(ctx context.Context, c *client.Client, transferredBytes *atomic.Int64) error {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, uint64(o.countFiles()-1))
	for step := rand.IntN(4); ; step++ {
		var err error
		if path := fmt.Sprintf("/scratch/%d", rand.Uint64()); step%4 != 0 {
			err = checkFile(ctx, c, formatSavedPath(int(popularity.Uint64())))
		} else if err = o.putFile(ctx, c, path); err == nil {
			_, err = c.Remove(ctx, path, client.RemoveOptions{})
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		transferredBytes.Add(fileSize)
	}
}

func checkFile(ctx context.Context, c *client.Client, path string) error {
	file, err := c.Open(ctx, path)
	if err != nil {
		return err
	}
	defer file.Close()
	var actual bytes.Buffer
	if _, err := file.WriteTo(&actual); err != nil {
		return err
	}
	if !bytes.Equal(actual.Bytes(), sampledata.GenerateBytes(path, fileSize)) {
		return fmt.Errorf("%s has the wrong content", path)
	}
	return nil
}

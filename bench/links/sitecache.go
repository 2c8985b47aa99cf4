//go:build linux

package main

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// measureSiteCache reads at a storage site whose depots were stopped during the put, and so hold no replica.
func measureSiteCache(t *trial) error {
	const cacheSiteIndex, concurrentReaderCount = storageSiteCount - 1, 8
	caches := t.SelectNodes(func(node localcluster.Node) bool {
		return node.Role == identity.RoleDepot && node.Site == localcluster.FormatSiteName(cacheSiteIndex)
	})
	source, err := t.generateRun("run", maxRunSize/concurrentReaderCount)
	if err = errors.Join(err, t.Stop(caches...)); err == nil {
		_, _, err = t.putTree(source)
	}
	if err != nil {
		return err
	}
	for _, step := range []struct {
		name                   string
		siteIndex, readerCount int
		startsCold             bool
	}{
		{"one reader at a site without depots", firstReaderIndex, 1, true},
		{"one reader", cacheSiteIndex, 1, true},
		{"eight readers", cacheSiteIndex, concurrentReaderCount, true},
		{"a later reader", cacheSiteIndex, 1, false},
	} {
		if step.startsCold {
			if err := errors.Join(t.Stop(caches...), t.Start(t.ctx, caches...), t.WaitUntilReady(t.ctx)); err != nil {
				return err
			}
		}
		sentBefore, beforeErr := t.sumReadBytes(cacheSiteIndex)
		elapsed, readErr := t.runReaders(source, step.siteIndex, step.readerCount)
		sentAfter, afterErr := t.sumReadBytes(cacheSiteIndex)
		if err := errors.Join(beforeErr, readErr, afterErr); err != nil {
			return err
		}
		t.addFigure(step.name+", link times of one copy", elapsed.Seconds()*t.roofline.get/float64(source.size))
		t.addFigure(step.name+", copies sent", (sentAfter-sentBefore)/float64(source.size))
	}
	return nil
}

// runReaders returns the time until the last of them has finished, and then checks their copies.
func (t *trial) runReaders(source tree, siteIndex, count int) (time.Duration, error) {
	var readers errgroup.Group
	startedAt := time.Now()
	for index := range count {
		readers.Go(func() error {
			_, _, err := t.runClient(siteIndex, "get", "/"+source.name, t.getDownloadPath(source, index))
			return err
		})
	}
	err := readers.Wait()
	return time.Since(startedAt), errors.Join(err, t.checkDownloads(source, count))
}

// sumReadBytes adds up what the depots outside one site have read, which they then send.
func (t *trial) sumReadBytes(excludedSiteIndex int) (byteCount float64, _ error) {
	for _, depot := range t.Depots() {
		if depot.Site != localcluster.FormatSiteName(excludedSiteIndex) {
			metrics, err := t.ScrapeMetrics(t.ctx, depot)
			if err != nil {
				return 0, err
			}
			byteCount += metrics["depotfs_depot_read_bytes_total"]
		}
	}
	return byteCount, nil
}

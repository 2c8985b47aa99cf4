//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const cacheSiteIndex = storageSiteCount - 1

// putRunElsewhere stops the depots at cacheSiteIndex, so that they hold no replica of the run.
func (t *trial) putRunElsewhere(maxSize int64) (source tree, caches []localcluster.Node, err error) {
	caches = t.SelectNodes(func(node localcluster.Node) bool {
		return node.Role == identity.RoleDepot && node.Site == localcluster.FormatSiteName(cacheSiteIndex)
	})
	source, err = t.generateRun("run", maxSize)
	if err = errors.Join(err, t.Stop(caches...)); err == nil {
		_, _, err = t.putTree(source)
	}
	return source, caches, err
}

// measureSlowCache reads twice from one address: as a site without depots, and as the site of the slow ones.
func measureSlowCache(t *trial) error {
	source, caches, err := t.putRunElsewhere(maxRunSize)
	if err != nil {
		return err
	}
	if err := errors.Join(t.Start(t.ctx, caches...), t.WaitUntilReady(t.ctx), t.measureGet("get without depots", source)); err != nil {
		return err
	}
	var config map[string]any
	configPath := t.ClientConfigPath(localcluster.FormatSiteName(firstReaderIndex))
	content, err := os.ReadFile(configPath)
	if err := errors.Join(err, json.Unmarshal(content, &config)); err != nil {
		return err
	}
	config["site"] = localcluster.FormatSiteName(cacheSiteIndex)
	return errors.Join(jsonfile.Write(configPath, config), t.measureGet("get beside slow depots", source))
}

func measureSiteCache(t *trial) error {
	const concurrentReaderCount = 8
	source, caches, err := t.putRunElsewhere(maxRunSize / concurrentReaderCount)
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

package agent

import (
	"context"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	// minUncachedLookups, which take about as long as filling a name cache, start one.
	minUncachedLookups = 8
	nameCacheIdleTime  = 10 * time.Second
)

// nameCaches keeps an exact [client.TreeCache] of each tree in which many files are being opened, as the chunks of an array
// are. Its leases delay writers, so it covers no more than the lookups do, and is dropped when this agent writes there.
type nameCaches struct {
	client *client.Client

	mutex sync.Mutex             // guards trees and their fields
	trees map[string]*lookupTree // by top-level directory
}

type lookupTree struct {
	root          string // the common ancestor of the lookups
	uncachedCount int
	idleTimer     *time.Timer
	cache         *client.TreeCache // nil, or of cachedRoot
	cachedRoot    string
}

func getTopLevelName(remotePath string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(remotePath, "/"), "/")
	return name
}

// recordLookup takes a canonical path, and returns the cache that holds it, or nil.
func (n *nameCaches) recordLookup(remotePath string) *client.TreeCache {
	directory, name := path.Dir(remotePath), getTopLevelName(remotePath)
	if len(directory) <= 1 {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	tree := n.trees[name]
	if tree == nil {
		tree = &lookupTree{root: directory, idleTimer: time.AfterFunc(nameCacheIdleTime, func() { n.dropTree("/" + name) })}
		n.trees[name] = tree
	}
	tree.idleTimer.Reset(nameCacheIdleTime)
	if tree.cache != nil && exnode.IsWithin(directory, tree.cachedRoot) {
		return tree.cache
	}
	for !exnode.IsWithin(directory, tree.root) {
		tree.root = path.Dir(tree.root)
	}
	if tree.uncachedCount++; tree.uncachedCount == minUncachedLookups {
		go n.openCache(tree, tree.root)
	}
	return nil
}

// openCache leaves any failure for the lookups themselves to report.
func (n *nameCaches) openCache(tree *lookupTree, root string) {
	cache, err := n.client.OpenTreeCache(context.Background(), root, client.TreeCacheOptions{IncludeMarkers: true})
	if err == nil {
		_, _ = cache.Stat(context.Background(), root) // tells the cache the size of the tree
	}
	n.mutex.Lock()
	if n.trees[getTopLevelName(root)] == tree {
		cache, tree.cache, tree.cachedRoot, tree.uncachedCount = tree.cache, cache, root, 0
	}
	n.mutex.Unlock()
	if cache != nil {
		cache.Close()
	}
}

// dropTree forgets the trees that contain a canonical path or lie below it, and gives up their leases.
func (n *nameCaches) dropTree(remotePath string) {
	var closings sync.WaitGroup
	defer closings.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for name, tree := range n.trees {
		if exnode.IsWithin(remotePath, tree.root) || exnode.IsWithin(tree.root, remotePath) {
			delete(n.trees, name)
			tree.idleTimer.Stop()
			if tree.cache != nil {
				closings.Go(tree.cache.Close)
			}
		}
	}
}

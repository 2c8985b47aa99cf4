package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	maxTreeRequestDelay = 100 * time.Millisecond
	maxTreeUploadDelay  = 600 * time.Millisecond
	// maxInterruptDelay is about the duration of an upload, so that an interrupt can meet any of its steps.
	maxInterruptDelay = 200 * time.Millisecond
	// waitingFollowerTimeout ends a follower of a missing or unfinished tree, which may never be saved.
	waitingFollowerTimeout = time.Second
	// Every file of the tree with index i has minTreeFileSize+i bytes, so that a listing shows which tree it is.
	minTreeFileSize  = 1000
	initialTreeCount = 3
)

var treeFilePaths = []string{"header", "step-0/density", "step-0/level-1/density", "step-1/density", "step-1/level-1/density"}

// projects is the part of the workload in which clients upload, move, remove, restore and read whole trees.
type projects struct {
	*Workload
	root  string
	owner user
	// requests is held for reading during each request, so that a writer sees no tree move.
	requests sync.RWMutex

	mutex sync.Mutex
	// treeCount counts the uploads that have started, in all projects. It selects the current project.
	treeCount int
}

// treeClient is one client of the projects.
type treeClient struct {
	*projects
	client    *client.Client
	random    *rand.Rand
	localPath string
	isForeign bool
}

// saveInitialTrees enrolls the owner. It runs before the pool is filled, so that there are finished trees to check even if every later upload is refused.
func (p *projects) saveInitialTrees(ctx context.Context) (err error) {
	if p.owner, err = p.enrollUser(ctx, "simulator", 0); err != nil {
		return err
	}
	c := treeClient{projects: p, localPath: filepath.Join(p.options.ScratchDirectory, "initial-tree")}
	if c.client, err = p.owner.connect(0); err != nil {
		return err
	}
	defer c.client.Close()
	for index := 0; index < initialTreeCount && err == nil; index++ {
		var operation history.TreeOperation
		if operation, err = c.writeNextTree(); err == nil {
			operation.IsInitial = true
			err = errors.Join(c.uploadTree(ctx, operation), os.RemoveAll(c.localPath))
		}
	}
	return err
}

// enrollClients returns one function per concurrent client, which sends its next request.
func (p *projects) enrollClients(ctx context.Context) (senders []func(context.Context) error, err error) {
	owner := p.owner
	colleague, err := p.enrollUser(ctx, "colleague", 0)
	if err != nil {
		return nil, err
	}
	roles := []struct {
		user     user
		maxDelay time.Duration
		send     func(treeClient, context.Context) error
	}{
		{owner, maxTreeUploadDelay, treeClient.putTree},
		{owner, maxTreeRequestDelay, treeClient.changeTree},
		{owner, maxTreeRequestDelay, treeClient.readProject},
		{colleague, maxTreeRequestDelay, treeClient.downloadTree},
	}
	for index, role := range slices.Repeat(roles, 2) {
		name := fmt.Sprint("tree-client-", index)
		c := treeClient{projects: p, random: p.newRandom(name), localPath: filepath.Join(p.options.ScratchDirectory, name), isForeign: role.user.name != owner.name}
		if c.client, err = role.user.connect(c.random.IntN(len(p.options.SiteConfigs))); err != nil {
			return nil, err
		}
		senders = append(senders, func(ctx context.Context) error {
			time.Sleep(time.Duration(c.random.Int64N(int64(role.maxDelay))))
			p.requests.RLock()
			defer p.requests.RUnlock()
			return errors.Join(role.send(c, ctx), os.RemoveAll(c.localPath))
		})
	}
	return senders, nil
}

func (p *projects) formatProjectPath(project int) string { return fmt.Sprint(p.root, "/", project) }

func (p *projects) formatTreePath(project, name int) string {
	return fmt.Sprint(p.formatProjectPath(project), "/", name)
}

func writeTree(localPath string, project, tree int) error {
	files := make([]sampledata.File, len(treeFilePaths))
	for index, path := range treeFilePaths {
		files[index] = sampledata.File{Path: path, Size: int64(minTreeFileSize + tree)}
	}
	return sampledata.Generate(localPath, files, uint64(project*history.TreesPerProject+tree))
}

// chooseTarget returns a request about the current project: about a slot, one of the latest uploads, or any upload.
func (c treeClient) chooseTarget(kind history.OperationKind) history.TreeOperation {
	c.mutex.Lock()
	latest := max(0, c.treeCount-1)
	c.mutex.Unlock()
	operation := history.TreeOperation{Kind: kind, Project: latest / history.TreesPerProject, IsForeign: c.isForeign}
	switch tree := latest % history.TreesPerProject; c.random.IntN(4) {
	case 0:
		operation.Name = history.SlotCount + max(0, tree-c.random.IntN(2))
	case 1:
		operation.Name = history.SlotCount + c.random.IntN(tree+1)
	default:
		operation.Name = c.random.IntN(history.SlotCount)
	}
	return operation
}

// recordTreeOperation times send, which fills in the operation's results.
func (p *projects) recordTreeOperation(operation history.TreeOperation, send func(operation *history.TreeOperation, path string) error) {
	operation.From = p.history.Now()
	err := send(&operation, p.formatTreePath(operation.Project, operation.Name))
	operation.To, operation.Outcome = p.history.Now(), classifyOutcome(err)
	if err != nil {
		operation.Error = err.Error()
	}
	history.Append(p.history, &p.history.TreeOperations, operation)
}

// writeNextTree creates the files of the next upload at localPath.
func (c treeClient) writeNextTree() (history.TreeOperation, error) {
	c.mutex.Lock()
	project, tree := c.treeCount/history.TreesPerProject, c.treeCount%history.TreesPerProject
	c.treeCount++
	c.mutex.Unlock()
	return history.TreeOperation{Kind: history.PutTree, Project: project, Name: history.SlotCount + tree, Tree: tree}, writeTree(c.localPath, project, tree)
}

func (c treeClient) uploadTree(ctx context.Context, operation history.TreeOperation) (err error) {
	c.recordTreeOperation(operation, func(_ *history.TreeOperation, path string) error {
		_, err = c.client.Put(ctx, c.localPath, path, client.PutOptions{})
		return err
	})
	return err
}

// putTree interrupts one upload in four, which leaves an unfinished tree.
func (c treeClient) putTree(ctx context.Context) error {
	operation, err := c.writeNextTree()
	if err != nil {
		return err
	}
	if c.random.IntN(4) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(c.random.Int64N(int64(maxInterruptDelay))))
		defer cancel()
	}
	_ = c.uploadTree(ctx, operation) // the history has the outcome
	return nil
}

func (c treeClient) changeTree(ctx context.Context) error {
	kinds := []history.OperationKind{history.MoveTree, history.MoveTree, history.RemoveTree, history.RestoreTree, history.ChangeMode}
	operation := c.chooseTarget(kinds[c.random.IntN(len(kinds))])
	switch operation.Kind {
	case history.MoveTree: // to another slot
		operation.Destination = (operation.Name + 1 + c.random.IntN(history.SlotCount-1)) % history.SlotCount
	case history.ChangeMode: // of a slot, because an upload sets the mode of its own directory
		operation.Name, operation.IsPrivate = operation.Name%history.SlotCount, c.random.IntN(2) == 0
	}
	c.recordTreeOperation(operation, func(operation *history.TreeOperation, path string) (err error) {
		switch operation.Kind {
		case history.MoveTree:
			_, err = c.client.Move(ctx, path, c.formatTreePath(operation.Project, operation.Destination))
		case history.RemoveTree:
			var entryCount int64
			if entryCount, err = c.client.Remove(ctx, path, client.RemoveOptions{Recursive: true}); err == nil && entryCount == 0 {
				err = client.ErrNotFound // it found only an upload that had not created its directory
			}
		case history.RestoreTree:
			_, err = c.client.Restore(ctx, path, client.RestoreOptions{})
		default:
			change := client.AccessChange{Mode: "755"}
			if operation.IsPrivate {
				change.Mode = "700"
			}
			_, err = c.client.ChangeAccess(ctx, path, change)
		}
		return err
	})
	return nil
}

func (c treeClient) readProject(ctx context.Context) error {
	if c.random.IntN(2) == 0 {
		return c.downloadTree(ctx)
	}
	c.listProject(ctx, c.chooseTarget(history.ListProject))
	return nil
}

func (c treeClient) downloadTree(ctx context.Context) error {
	return c.getTree(ctx, c.chooseTarget([]history.OperationKind{history.GetTree, history.FollowTree}[c.random.IntN(2)]))
}

// getTree asserts that a download that succeeds has delivered exactly one whole tree.
func (c treeClient) getTree(ctx context.Context, operation history.TreeOperation) error {
	if operation.Kind == history.FollowTree {
		timeout := waitingFollowerTimeout
		if entry, err := c.client.Stat(ctx, c.formatTreePath(operation.Project, operation.Name)); err == nil && len(entry.Tree.Unfinished) == 0 {
			timeout = c.options.SiteConfigs[0].Timeout
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	c.recordTreeOperation(operation, func(operation *history.TreeOperation, path string) error {
		_, err := c.client.Get(ctx, path, c.localPath, client.GetOptions{Follow: operation.Kind == history.FollowTree, SkipSync: true})
		if err == nil {
			var violation error
			if operation.Tree, violation = identifyTree(c.localPath, operation.Project); violation != nil {
				violation = fmt.Errorf("%s of %s succeeded: %w", operation.Kind, path, violation)
			}
			c.history.Assert(history.TreesAreWhole, violation)
		}
		return err
	})
	return os.RemoveAll(c.localPath)
}

// identifyTree returns the index of the tree that localPath equals.
func identifyTree(localPath string, project int) (tree int, err error) {
	info, err := os.Stat(filepath.Join(localPath, treeFilePaths[0]))
	if err != nil {
		return 0, err
	}
	tree, expectedPath := int(info.Size()-minTreeFileSize), localPath+"-expected"
	defer os.RemoveAll(expectedPath)
	return tree, errors.Join(writeTree(expectedPath, project, tree), sampledata.CompareContents(expectedPath, localPath))
}

// listProject asserts that each tree without an unfinished mark has all its files, and no others.
func (c treeClient) listProject(ctx context.Context, operation history.TreeOperation) (listing history.Listing) {
	root := c.formatProjectPath(operation.Project)
	c.recordTreeOperation(operation, func(operation *history.TreeOperation, _ string) error {
		var files [history.NameCount][]exnode.File
		for entry, err := range c.client.List(ctx, root, client.ListOptions{Recursive: true, FailOnMove: true}) {
			if errors.Is(err, client.ErrNotFound) {
				break // no upload has created the project yet
			}
			var name int
			if err == nil {
				_, err = fmt.Sscanf(entry.Path, root+"/%d", &name)
			}
			switch {
			case err != nil:
				return err
			case entry.Type == exnode.TypeFile:
				files[name] = append(files[name], entry.File)
			case strings.Count(entry.Path, "/") == strings.Count(root, "/")+1:
				listing[name] = history.ListedTree{Exists: true, IsFinished: len(entry.Tree.Unfinished) == 0}
				listing[name].IsPrivate = listing[name].IsFinished && entry.Mode&0o007 == 0
			}
		}
		for name := range listing {
			if listing[name].IsFinished {
				var violation error
				listing[name].Tree, violation = identifyListedTree(c.formatTreePath(operation.Project, name), files[name])
				c.history.Assert(history.TreesAreWhole, violation)
			}
		}
		operation.Listing = &listing
		return nil
	})
	return listing
}

func identifyListedTree(path string, files []exnode.File) (tree int, err error) {
	isWhole := slices.EqualFunc(files, treeFilePaths, func(file exnode.File, relativePath string) bool {
		return file.Path == path+"/"+relativePath && file.Size == files[0].Size
	})
	if !isWhole {
		return 0, fmt.Errorf("%s has no unfinished mark, and its listing is not one whole tree: %+v", path, files)
	}
	return int(files[0].Size - minTreeFileSize), nil
}

// readAll lists every project and downloads every finished tree, so that the loss of any acknowledged change shows.
func (p *projects) readAll(ctx context.Context) (err error) {
	c := treeClient{projects: p, client: p.Client, localPath: filepath.Join(p.options.ScratchDirectory, "tree-reader")}
	for project := 0; project*history.TreesPerProject < p.treeCount; project++ {
		for name, tree := range c.listProject(ctx, history.TreeOperation{Kind: history.ListProject, Project: project, IsFinal: true}) {
			if tree.IsFinished {
				err = errors.Join(err, c.getTree(ctx, history.TreeOperation{Kind: history.GetTree, Project: project, Name: name, IsFinal: true}))
			}
		}
	}
	return err
}

// runWhileIdle calls run while no request is in progress, because reading a tree in pages fails if a part of it moves.
func (p *projects) runWhileIdle(run func() error) error {
	p.requests.Lock()
	defer p.requests.Unlock()
	return run()
}

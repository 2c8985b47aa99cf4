package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	seedRoot           = "/seed"
	runFileCount       = 25_000
	directoryFileCount = 1000
	replicaCount       = 3
	fingerprintSize    = 32
)

// seedCatalog stops the managers, and applies the commands that save b.seedFileCount files to one manager's catalog, which
// the others then get a copy of. That is several times faster than uploading them. It skips the runs that exist.
func (b *benchmark) seedCatalog(ctx context.Context) error {
	var runCount int
	for _, err := range b.client.List(ctx, seedRoot, client.ListOptions{}) {
		if errors.Is(err, os.ErrNotExist) {
			break
		} else if runCount++; err != nil {
			return err
		}
	}
	if runCount*runFileCount >= b.seedFileCount {
		return nil
	}
	if err := b.waitForStubDepots(ctx); err != nil {
		return err
	}
	managers := b.cluster.Managers()
	if err := b.cluster.Kill(managers...); err != nil {
		return err
	}
	checkpoint, err := b.appendRuns(ctx, managers[0], runCount)
	for index, manager := range managers {
		if err == nil && index > 0 {
			err = linkCatalog(getCatalogPath(managers[0]), getCatalogPath(manager))
		}
		if err == nil {
			err = withRaftLog(manager, func(raftLog *raftlog.Log) error { return raftLog.Reset(checkpoint) })
		}
	}
	if err != nil {
		return err
	}
	return b.startManagers(ctx, managers...)
}

func (b *benchmark) waitForStubDepots(ctx context.Context) error {
	time.Sleep(3 * time.Second) // a depot is listed before its registration is committed
	return waitUntil(ctx, func() (bool, error) {
		depots, err := b.client.ListDepots(ctx)
		return len(depots) == len(b.cluster.Depots())+stubSiteCount*stubDepotsPerSite, err
	})
}

func getCatalogPath(manager localcluster.Node) string {
	return filepath.Join(manager.DataDirectory(), "catalog")
}

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func withRaftLog(manager localcluster.Node, use func(*raftlog.Log) error) error {
	directory := filepath.Join(manager.DataDirectory(), "raft", "log")
	raftLog, err := raftlog.Open(directory, 0, raftlog.Options{Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return err
	}
	return errors.Join(use(raftLog), raftLog.Close())
}

// linkCatalog replaces destination with a copy of source, in which the immutable table files are hard links.
func linkCatalog(source, destination string) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(err, os.RemoveAll(destination), os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		sourcePath, destinationPath := filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())
		if filepath.Ext(entry.Name()) == ".sst" {
			err = errors.Join(err, os.Link(sourcePath, destinationPath))
		} else if !entry.IsDir() {
			data, readErr := os.ReadFile(sourcePath)
			err = errors.Join(err, readErr, os.WriteFile(destinationPath, data, 0o600))
		}
	}
	return err
}

// appendRuns saves the runs from firstRun on in the catalog of a stopped manager, and returns the checkpoint of its log.
func (b *benchmark) appendRuns(ctx context.Context, manager localcluster.Node, firstRun int) (checkpoint *pb.RaftCheckpoint, err error) {
	store, err := catalog.OpenStore(catalog.StoreConfig{Directory: getCatalogPath(manager), Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Sync(), store.Close()) }()
	if err := withRaftLog(manager, func(raftLog *raftlog.Log) (err error) {
		checkpoint, err = raftLog.GetCheckpoint(store.AppliedIndex())
		return err
	}); err != nil {
		return nil, err
	}
	writer, startedAt := newRunWriter(store, b.seedExtentCount, b.maxLease), time.Now()
	for run := firstRun; run*runFileCount < b.seedFileCount; run++ {
		if err := cmp.Or(ctx.Err(), writer.saveRun(fmt.Sprintf("%s/run-%05d", seedRoot, run))); err != nil {
			return nil, err
		}
		if fileCount := (run + 1) * runFileCount; fileCount%1_000_000 == 0 {
			log.Printf("seeded %d files in %.0f s", fileCount, time.Since(startedAt).Seconds())
		}
	}
	position := &pb.RaftPosition{Term: checkpoint.GetPosition().GetTerm(), Index: store.AppliedIndex()}
	return &pb.RaftCheckpoint{Position: position, Membership: checkpoint.GetMembership()}, nil
}

// runWriter applies the commands of uploads to a store. Their replicas are on the stub depots.
type runWriter struct {
	store        *catalog.Store
	extentCount  int // of each file
	depotNumbers []uint32
	space        *pb.ClusterSpace
	confirmation *pb.Confirmation
}

func newRunWriter(store *catalog.Store, extentCount int, lease time.Duration) *runWriter {
	view := store.OpenView()
	defer view.Close()
	w := &runWriter{store: store, extentCount: extentCount, space: &pb.ClusterSpace{}}
	w.confirmation = &pb.Confirmation{Time: int64(view.Time()), ManagerSites: replicaCount}
	for index := range stubSiteCount * stubDepotsPerSite {
		depot, _ := view.Depots().GetByID(deriveStubSecret(index).DepotID())
		w.depotNumbers = append(w.depotNumbers, uint32(depot.Number))
		w.confirmation.Depots = append(w.confirmation.Depots, &pb.Confirmation_Depot{Number: uint32(depot.Number), LeaseNanos: int64(lease)})
		if index%stubDepotsPerSite == 0 {
			site := &pb.ClusterSpace_Site{Site: string(depot.Site), CapacityBytes: stubCapacityBytes, FreeBytes: stubCapacityBytes}
			w.space.Sites = append(w.space.Sites, site)
		}
	}
	return w
}

func (w *runWriter) applyCommand(command *pb.Command) (*pb.CommandResult, error) {
	command.RequestId, command.Format, command.Space = []byte(cryptorand.Text()), catalog.FormatVersion, w.space
	command.Caller, command.ProposeTimeUnixNanos = &pb.Caller{Name: "seed", Admin: true}, time.Now().UnixNano()
	encoded, err := proto.Marshal(command)
	if err != nil {
		return nil, err
	}
	results, err := w.store.Apply([]consensus.Entry{{Index: w.store.AppliedIndex() + 1, Command: encoded, Decoded: command}})
	if err != nil {
		return nil, err
	}
	result := results[0].(*pb.CommandResult)
	if result.GetErrorCode() != 0 {
		return nil, errors.New(result.GetErrorMessage())
	}
	for _, file := range result.GetSaveFiles().GetResults() {
		if file.GetVersion() == 0 {
			return nil, fmt.Errorf("a file was not saved: %v", file)
		}
	}
	return result, nil
}

func (w *runWriter) saveRun(root string) error {
	opening := &pb.OpenUploadCommand{Request: &pb.OpenUploadRequest{Root: []byte(root)}, ManagerSites: replicaCount}
	result, err := w.applyCommand(&pb.Command{Operation: &pb.Command_OpenUpload{OpenUpload: opening}})
	token := result.GetOpenUpload().GetToken()
	directories := make(chan []*pb.FileUpdate, 1)
	go func() {
		defer close(directories)
		for index := range runFileCount / directoryFileCount {
			directories <- w.generateFiles(fmt.Sprintf("%s/output-%03d", root, index))
		}
	}()
	for files := range directories {
		if w.confirmation.Revision = w.store.AppliedIndex(); err == nil {
			saving := &pb.SaveFilesCommand{Token: token, Files: files, Confirmation: w.confirmation}
			_, err = w.applyCommand(&pb.Command{Operation: &pb.Command_SaveFiles{SaveFiles: saving}})
		}
	}
	if err == nil {
		closing := &pb.CloseUploadRequest{Token: token, Completed: true}
		_, err = w.applyCommand(&pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: closing}})
	}
	return err
}

// generateFiles spreads the files of one directory over the depots of three random sites.
func (w *runWriter) generateFiles(directory string) (files []*pb.FileUpdate) {
	sites := rand.Perm(stubSiteCount)[:replicaCount]
	for index := range directoryFileCount {
		attributes := &pb.Attributes{
			Type: pb.FileType_FILE_TYPE_FILE, Mode: 0o644, SourceFingerprint: generateBytes(fingerprintSize),
			ModTimeSeconds: time.Now().Unix(), ModTimeNanos: rand.Uint32N(1e9),
		}
		commit := &pb.FileCommit{Attributes: attributes, Size: int64(w.extentCount) * exnode.MinExtentSize}
		commit.Checksums = &pb.Checksums{Md5: generateBytes(16)}
		file := &pb.FileUpdate{Path: fmt.Appendf(nil, "%s/file-%04d.dat", directory, index), Commit: commit}
		for offset := int64(0); offset < commit.GetSize(); offset += exnode.MinExtentSize {
			extent := &pb.StoredExtent{Offset: offset, Length: exnode.MinExtentSize, Digest: generateBytes(exnode.HashSize)}
			for _, site := range sites {
				number := w.depotNumbers[site*stubDepotsPerSite+rand.N(stubDepotsPerSite)]
				replica := &pb.StoredReplica{DepotNumber: number, KeySeed: generateBytes(len(exnode.KeySeed{}))}
				extent.Replicas = append(extent.Replicas, replica)
			}
			file.Extents = append(file.Extents, extent)
		}
		files = append(files, file)
	}
	return files
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	cryptorand.Read(data)
	return data
}

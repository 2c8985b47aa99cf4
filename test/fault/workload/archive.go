package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	// The archive's files are spread over this many directories.
	archivePartCount = 16
	maxSmallFileSize = 4 << 10
	maxLargeFileSize = 4 << 20
	// fillerCount concurrent uploads fill the pool, so that they compete for its last bytes.
	fillerCount = 6

	// The archive has one file for each class of reader.
	privateFileName, groupFileName, publicFileName = "private", "group", "public"
)

// archive is one user's large tree. It is saved before the first fault, and must be unchanged after the last.
type archive struct {
	*Workload
	owner     *client.Client
	ownerName string
	root      string
	localRoot string

	mutex      sync.Mutex
	random     *rand.Rand
	savedBytes int64 // with the uploads in progress
	largeFiles []sampledata.File
}

func newArchive(ctx context.Context, w *Workload) (*archive, error) {
	a := &archive{Workload: w, root: w.options.Root + "/archive", localRoot: filepath.Join(w.options.ScratchDirectory, "archive"), random: w.newRandom("archive")}
	owner, err := w.enrollUser(ctx, "archivist", 0)
	if err == nil {
		a.ownerName = owner.name
		a.owner, err = owner.connect(a.random.IntN(len(w.options.SiteConfigs)))
	}
	return a, err
}

func formatPartName(index int) string { return fmt.Sprint("part-", index%archivePartCount) }

// save uploads the tree of small files, and then large files until DataBytes are saved or the pool refuses more.
func (a *archive) save(ctx context.Context) error {
	files := make([]sampledata.File, a.options.TreeFileCount)
	for index := range files {
		files[index] = sampledata.File{Path: fmt.Sprintf("%s/step-%d/%d", formatPartName(index), index/1000, index), Size: 1 + a.random.Int64N(maxSmallFileSize)}
	}
	// The last file has more extents than one page of a listing.
	files = append(files, sampledata.File{Path: privateFileName, Size: 1}, sampledata.File{Path: groupFileName, Size: 1},
		sampledata.File{Path: publicFileName, Size: 300 * maxSmallFileSize})
	if err := sampledata.Generate(a.localRoot, files, a.options.Seed); err != nil {
		return err
	}
	if _, err := a.owner.Put(ctx, a.localRoot, a.root, client.PutOptions{ExtentSize: maxSmallFileSize}); err != nil {
		return err
	}
	a.savedBytes = a.options.computeBusyBytes() + sampledata.SumSizes(files)
	var group errgroup.Group
	for index := range fillerCount {
		group.Go(func() error { return a.saveLargeFiles(ctx, index) })
	}
	err := group.Wait()
	if a.options.AdmissibleBytes > 0 {
		a.history.Assert(history.AdmissionIsExact, a.checkAdmittedBytes(ctx, errors.Is(err, client.ErrRefused)))
	}
	if errors.Is(err, client.ErrRefused) {
		fmt.Printf("%6.1fs the pool is full: %v\n", a.history.Now().Seconds(), err)
		err = a.removeLargeFiles(ctx, 2*maxLargeFileSize)
	}
	fmt.Printf("%6.1fs about %v are saved\n", a.history.Now().Seconds(), units.Size(a.savedBytes))
	return err
}

// checkAdmittedBytes fails if the pool has accepted more than it could repair, or has refused an upload while a fifth of it was unused.
func (a *archive) checkAdmittedBytes(ctx context.Context, wasRefused bool) error {
	usage, err := a.Client.Usage(ctx, a.options.Root)
	if limit := a.options.AdmissibleBytes; err == nil && (usage.Bytes > limit || wasRefused && usage.Bytes < limit*4/5) {
		return fmt.Errorf("%v are saved, and the limit is %v", units.Size(usage.Bytes), units.Size(limit))
	}
	return err
}

func (a *archive) saveLargeFiles(ctx context.Context, fillerIndex int) error {
	for index := fillerIndex; ; index += fillerCount {
		a.mutex.Lock()
		file := sampledata.File{Path: fmt.Sprintf("%s/large-%d", formatPartName(index), index), Size: 1 + a.random.Int64N(maxLargeFileSize)}
		if a.savedBytes >= a.options.DataBytes {
			a.mutex.Unlock()
			return nil
		}
		a.savedBytes += file.Size
		a.mutex.Unlock()

		localPath := filepath.Join(a.localRoot, file.Path)
		err := sampledata.Generate(a.localRoot, []sampledata.File{file}, a.options.Seed)
		if err == nil {
			_, err = a.owner.Put(ctx, localPath, a.root+"/"+file.Path, client.PutOptions{ExtentSize: extentSize})
		}
		a.mutex.Lock()
		if err != nil {
			a.savedBytes -= file.Size
			a.mutex.Unlock()
			return errors.Join(err, os.Remove(localPath))
		}
		a.largeFiles = append(a.largeFiles, file)
		a.mutex.Unlock()
	}
}

// removeLargeFiles leaves the other clients byteCount bytes to compete for.
func (a *archive) removeLargeFiles(ctx context.Context, byteCount int64) (err error) {
	for _, file := range a.largeFiles {
		if byteCount <= 0 || err != nil {
			break
		}
		_, err = a.owner.Remove(ctx, a.root+"/"+file.Path, client.RemoveOptions{})
		err = errors.Join(err, os.Remove(filepath.Join(a.localRoot, file.Path)))
		byteCount, a.savedBytes = byteCount-file.Size, a.savedBytes-file.Size
	}
	return err
}

// restrictFiles lets only the owner read the private file, and only the owner and member read the group's file.
func (a *archive) restrictFiles(ctx context.Context, member user) error {
	group := "group-" + path.Base(a.options.Root)
	if err := a.createGroup(ctx, group, a.ownerName, member.name); err != nil {
		return err
	}
	_, privateErr := a.owner.ChangeAccess(ctx, a.root+"/"+privateFileName, client.AccessChange{Mode: "600", Group: &group})
	_, groupErr := a.owner.ChangeAccess(ctx, a.root+"/"+groupFileName, client.AccessChange{Mode: "640", Group: &group})
	return errors.Join(privateErr, groupErr)
}

// compareDownload fails unless a download of the archive equals what was uploaded.
func (a *archive) compareDownload(ctx context.Context) error {
	downloadRoot := a.localRoot + "-download"
	defer os.RemoveAll(downloadRoot)
	if _, err := a.Client.Get(ctx, a.root, downloadRoot, client.GetOptions{SkipSync: true}); err != nil {
		return err
	}
	return sampledata.CompareContents(a.localRoot, downloadRoot)
}

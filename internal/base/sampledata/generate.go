// Package sampledata generates directory trees that resemble simulation runs,
// and compares trees. The demo, the tests and the benchmarks use it.
package sampledata

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// File is one file of a planned tree.
type File struct {
	Path string // relative to the tree's root
	Size int64
}

// The directories of a run.
const (
	Checkpoints = "checkpoints"
	Plots       = "plots"
	Diagnostics = "diagnostics"
)

// PlanRun returns a run of about totalSize bytes: three checkpoints with 72%
// of them, 50 plot files with 25%, and diagnostics of up to 64 KiB.
func PlanRun(totalSize int64, seed uint64) []File {
	const meanDiagnosticSize = 32 << 10
	random := rand.New(rand.NewPCG(seed, 0))
	var files []File
	for index := range 3 {
		files = append(files, File{fmt.Sprintf("%s/chk_%04d", Checkpoints, index), totalSize * 24 / 100})
	}
	for index := range 50 {
		files = append(files, File{fmt.Sprintf("%s/plt_%04d", Plots, index), random.Int64N(totalSize/100 + 1)})
	}
	for index := range totalSize * 3 / 100 / meanDiagnosticSize {
		path := fmt.Sprintf("%s/step_%04d/rank_%03d", Diagnostics, index/256, index%256)
		files = append(files, File{path, random.Int64N(2 * meanDiagnosticSize)})
	}
	return files
}

// PlanUniform returns fileCount files of fileSize bytes, 256 to a directory.
func PlanUniform(fileCount int, fileSize int64) []File {
	files := make([]File, fileCount)
	for index := range files {
		files[index] = File{fmt.Sprintf("step_%04d/rank_%03d", index/256, index%256), fileSize}
	}
	return files
}

// SumSizes returns the total size of files.
func SumSizes(files []File) (totalSize int64) {
	for _, file := range files {
		totalSize += file.Size
	}
	return totalSize
}

// Generate writes files below root, with incompressible content that depends on seed and the file's path.
func Generate(root string, files []File, seed uint64) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		group.Go(func() error {
			return writeFile(filepath.Join(root, file.Path), NewContent(fmt.Sprint(seed, "/", file.Path), file.Size))
		})
	}
	return group.Wait()
}

// NewContent returns size incompressible bytes that depend only on seed.
func NewContent(seed string, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(seed))), size)
}

// GenerateBytes returns the bytes of [NewContent] in memory.
func GenerateBytes(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = io.ReadFull(NewContent(seed, int64(size)), data) // it has exactly size bytes
	return data
}

func writeFile(path string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

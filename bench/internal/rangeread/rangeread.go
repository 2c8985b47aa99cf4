// Package rangeread times concurrent range reads, in which a few files are far busier than the rest.
package rangeread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const (
	readSize     = 64 << 10
	maxOpenFiles = 200
	zipfExponent = 1.2
)

// Load reads the first maxOpenFiles of a saved tree, and checks each read against a local copy.
type Load struct {
	RemoteRoot, LocalRoot       string
	Files                       []sampledata.File // busiest first
	ReaderCount, ReadsPerReader int
}

type openFile struct {
	remote *client.File
	local  *os.File
}

// Run returns the latency of every read.
func (l Load) Run(ctx context.Context, reader *client.Client) ([]time.Duration, error) {
	var files []openFile
	for _, file := range l.Files[:min(len(l.Files), maxOpenFiles)] {
		remote, err := reader.Open(ctx, path.Join(l.RemoteRoot, file.Path))
		if err != nil {
			return nil, err
		}
		defer remote.Close()
		local, err := os.Open(filepath.Join(l.LocalRoot, file.Path))
		if err != nil {
			return nil, err
		}
		defer local.Close()
		files = append(files, openFile{remote, local})
	}

	latencies := make([]time.Duration, l.ReaderCount*l.ReadsPerReader)
	var group errgroup.Group
	for readerLatencies := range slices.Chunk(latencies, l.ReadsPerReader) {
		group.Go(func() (err error) {
			popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(files)-1))
			for index := 0; index < len(readerLatencies) && err == nil; index++ {
				readerLatencies[index], err = files[popularity.Uint64()].timeRandomRead()
			}
			return err
		})
	}
	return latencies, group.Wait()
}

func (f openFile) timeRandomRead() (time.Duration, error) {
	size := f.remote.Entry().Size
	length := min(size, readSize)
	offset := rand.Int64N(size - length + 1)
	expected, actual := make([]byte, length), make([]byte, length)

	start := time.Now()
	_, remoteErr := io.ReadFull(io.NewSectionReader(f.remote, offset, length), actual)
	latency := time.Since(start)
	_, localErr := f.local.ReadAt(expected, offset)
	if err := errors.Join(remoteErr, localErr); err != nil {
		return 0, err
	}
	if !bytes.Equal(expected, actual) {
		return 0, fmt.Errorf("%s: wrong bytes at offset %d", f.remote.Entry().Path, offset)
	}
	return latency, nil
}

//go:build linux

package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
)

var dataDirectory = flag.String("data", "", "directory of real simulation output, for the scenario real-data")

// measureRealData transfers copies of a directory. Its roofline is the link's rate times the ratio of plain zstd.
// Blocks are compressed independently, so the copies gain nothing from each other.
func measureRealData(t *trial) error {
	if *dataDirectory == "" {
		fmt.Println("  skipped, since -data is not set")
		return nil
	}
	size, ratio, err := measureZstdRatio(os.DirFS(*dataDirectory))
	if err != nil {
		return fmt.Errorf("-data %s: %w", *dataDirectory, err)
	}
	t.addFigure("ratio of zstd level 1", ratio)
	source := tree{name: "run"}
	for index := 0; float64(source.size) < *sizeScale*min(60*t.roofline.put*ratio, maxRunSize); index++ {
		if err := os.CopyFS(filepath.Join(t.joinPath(source.name), fmt.Sprint("copy-", index)), os.DirFS(*dataDirectory)); err != nil {
			return err
		}
		source.size += size
	}
	putTime, _, err := t.putTree(source)
	if err != nil {
		return err
	}
	getTime, err := t.getTree(source, 0)
	t.addTransfer("put", source.size, putTime, t.roofline.put)
	t.addTransfer("get", source.size, getTime, t.roofline.get)
	t.addFigure("put, % of iperf3 x ratio", 100*float64(source.size)/putTime.Seconds()/t.roofline.put/ratio)
	t.addFigure("get, % of iperf3 x ratio", 100*float64(source.size)/getTime.Seconds()/t.roofline.get/ratio)
	return errors.Join(err, t.checkDownloads(source, 1))
}

// measureZstdRatio returns the size of the files, and how much zstd level 1 shrinks their blocks of 256 KiB.
func measureZstdRatio(files fs.FS) (size int64, ratio float64, err error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return 0, 0, err
	}
	var compressedSize int
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		for block := range slices.Chunk(content, 256<<10) {
			size, compressedSize = size+int64(len(block)), compressedSize+len(encoder.EncodeAll(block, nil))
		}
		return err
	})
	if err == nil && size == 0 {
		err = errors.New("the directory has no data")
	}
	return size, float64(size) / float64(compressedSize), err
}

package upload

import (
	"context"
	"crypto/md5"
	"hash"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// S3 clients compare files by MD5, and rclone takes two files of one size for equal if it has none. An upload therefore records
// it. MD5 cannot be computed in parallel, so one core may set the pace of a large file (journal/whole-file-checksums.md).

// maxMD5LagBytes is how far the upload of a file may trail its MD5.
const maxMD5LagBytes = 200 << 20

// encodeMD5 returns nil if sum is.
func encodeMD5(sum hash.Hash) *pb.Checksums {
	if sum == nil {
		return nil
	}
	return &pb.Checksums{Md5: sum.Sum(nil)}
}

// hashChunk adds to sum the next bytes of data, which has size bytes, and returns the offset after them.
func hashChunk(ctx context.Context, sum hash.Hash, data io.ReaderAt, offset, size int64) (int64, error) {
	if getHashSlots().Acquire(ctx, 1) != nil {
		return 0, context.Cause(ctx)
	}
	defer getHashSlots().Release(1)
	buffer, _ := hashBuffers.Get().(*hashBuffer)
	defer hashBuffers.Put(buffer)
	chunk := buffer[:min(size-offset, int64(len(buffer)))]
	if byteCount, err := data.ReadAt(chunk, offset); byteCount < len(chunk) {
		return 0, err
	}
	sum.Write(chunk)
	return offset + int64(len(chunk)), nil
}

// computeMD5 reads data at once.
func computeMD5(ctx context.Context, data io.ReaderAt, size int64) (*pb.Checksums, error) {
	return (&inlineMD5{data: data, sum: md5.New()}).finishChecksums(ctx, size)
}

// trailingMD5 hashes a file beside its upload, and stays near a slower one so that the page cache serves one of the two reads.
type trailingMD5 struct {
	uploadedBytes *atomic.Int64
	advanced      chan struct{}

	done      chan struct{} // closed once the fields below are final
	checksums *pb.Checksums
	err       error
}

// startTrailingMD5 requires data to fail once it has changed. The caller calls notifyProgress when uploadedBytes grows.
func startTrailingMD5(ctx context.Context, data io.ReaderAt, size int64, uploadedBytes *atomic.Int64) *trailingMD5 {
	m := &trailingMD5{uploadedBytes: uploadedBytes, advanced: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(m.done)
		m.checksums, m.err = m.hashFile(ctx, data, size)
	}()
	return m
}

func (m *trailingMD5) hashFile(ctx context.Context, data io.ReaderAt, size int64) (checksums *pb.Checksums, err error) {
	sum := md5.New()
	for offset := int64(0); offset < size && err == nil; {
		if offset-m.uploadedBytes.Load() <= maxMD5LagBytes {
			offset, err = hashChunk(ctx, sum, data, offset, size)
			continue
		}
		select {
		case <-m.advanced:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return encodeMD5(sum), err
}

// notifyProgress does nothing if m is nil.
func (m *trailingMD5) notifyProgress() {
	if m != nil {
		wait.Notify(m.advanced)
	}
}

// waitForResult is called once every batch but the last is counted in uploadedBytes.
func (m *trailingMD5) waitForResult() (*pb.Checksums, error) {
	<-m.done
	return m.checksums, m.err
}

// maxSmallFileSize is the size up to which a file's MD5 is computed from a read that the upload makes anyway.
const maxSmallFileSize = int64(len(hashBuffer{}))

// inlineMD5 hashes a small file as the upload reads it, which spares a second read. data must fail once it has changed.
type inlineMD5 struct {
	data io.ReaderAt

	mutex       sync.Mutex
	sum         hash.Hash
	hashedBytes int64
}

func (m *inlineMD5) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := m.data.ReadAt(buffer, offset)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if offset == m.hashedBytes {
		m.sum.Write(buffer[:byteCount])
		m.hashedBytes += int64(byteCount)
	}
	return byteCount, err
}

// finishChecksums reads the bytes up to size that the upload has skipped, or has read out of order.
func (m *inlineMD5) finishChecksums(ctx context.Context, size int64) (checksums *pb.Checksums, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for offset := m.hashedBytes; offset < size && err == nil; m.hashedBytes = offset {
		offset, err = hashChunk(ctx, m.sum, m.data, offset, size)
	}
	return encodeMD5(m.sum), err
}

// rereadSmallFile returns the MD5 of a small file whose reads do not detect a change, or errMismatch
// unless one more read finds the digests of sent. Those extents must cover the file.
func rereadSmallFile(ctx context.Context, data io.ReaderAt, size int64, sent iter.Seq2[exnode.Extent, error]) (*pb.Checksums, error) {
	if getHashSlots().Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer getHashSlots().Release(1)
	buffer, _ := hashBuffers.Get().(*hashBuffer)
	defer hashBuffers.Put(buffer)
	content := buffer[:size]
	if byteCount, err := data.ReadAt(content, 0); byteCount < len(content) {
		return nil, err
	}
	for extent, err := range sent {
		if err != nil {
			return nil, err
		} else if exnode.BlockHashes(nil).AppendBlocks(content[extent.Offset:][:extent.Length]).Digest() != extent.Digest {
			return nil, errMismatch
		}
	}
	sum := md5.Sum(content)
	return &pb.Checksums{Md5: sum[:]}, nil
}

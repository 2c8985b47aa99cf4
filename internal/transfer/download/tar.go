package download

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// maxTarQueueBytes lets the batcher open further sections while the previous ones await their turn in the archive.
	// With the batcher's buffers and the runtime, the process must stay below the documented 512 MiB.
	maxTarQueueBytes = (minOpenSections + 2) * fetch.SectionBytes
	// maxTarQueueLength keeps as many small files in flight as dozens of requests hold.
	maxTarQueueLength = 1 << 15
	// tarRecordBytes is the record size of tar programs. GNU tar damages an archive of another length when it deletes a member.
	tarRecordBytes = 20 * 512
	tarBufferBytes = 25 * tarRecordBytes
)

// tarItem is a header, or else a piece of the file of the last header.
type tarItem struct {
	header *tar.Header
	done   chan struct{} // closed once data or err is set
	data   []byte
	err    error
}

// tarArchive is the destination of a treeDownload that writes no local file. Pieces arrive in any order, and wait in queue.
type tarArchive struct {
	*treeDownload
	queue       chan *tarItem
	queuedBytes *semaphore.Weighted
	// parents are the directories above the last entry that the patterns did not select, and that have no header yet.
	parents []exnode.File
}

// GetTar is [Engine.Get] into a tar archive, whose members start with the name of remotePath. It ends at the first file that
// it cannot read. After any error, output ends inside a member.
func (e *Engine) GetTar(ctx context.Context, remotePath string, output io.Writer, options Options) (Result, error) {
	buffered := bufio.NewWriterSize(output, tarBufferBytes)
	counter := &countingWriter{Writer: buffered}
	writer := tar.NewWriter(counter)
	var result Result
	err := error(connect.NewError(connect.CodeInvalidArgument, errors.New("a tar archive excludes following, shards and a dry run")))
	if !options.Follow && options.OnDryRun == nil && options.Shard.Count == 0 {
		result, err = e.runTransfer(ctx, remotePath, "./", options, func(ctx context.Context, t *treeDownload) error {
			maxBytes := min(max(budget.Get().Buffers.GetMaxCapacity()/2, 2*fetch.SectionBytes), maxTarQueueBytes)
			t.archive = &tarArchive{
				treeDownload: t, queue: make(chan *tarItem, maxTarQueueLength), queuedBytes: semaphore.NewWeighted(maxBytes),
			}
			var consumer sync.WaitGroup
			consumer.Go(func() { t.archive.writeQueue(writer, buffered) })
			defer consumer.Wait()
			defer close(t.archive.queue)
			return e.addRemoteTree(ctx, t)
		})
	}
	if err == nil {
		err = writer.Close()
	}
	if err == nil {
		_, err = buffered.Write(make([]byte, (tarRecordBytes-counter.byteCount%tarRecordBytes)%tarRecordBytes))
	} else {
		_ = writer.WriteHeader(newIncompleteHeader()) // it fails if a member is incomplete already
	}
	return result, cmp.Or(err, buffered.Flush())
}

type countingWriter struct {
	io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	return w.Writer.Write(data)
}

// newIncompleteHeader returns the header of a member whose data never follows. GNU tar accepts an archive that ends between members.
func newIncompleteHeader() *tar.Header { return &tar.Header{Name: "!INCOMPLETE", Size: 1, Mode: 0o600} }

// WriteFailedTar writes the archive of a download that has failed before it began.
func WriteFailedTar(output io.Writer) error {
	return tar.NewWriter(output).WriteHeader(newIncompleteHeader())
}

// queueEntry blocks while the queue is full.
func (a *tarArchive) queueEntry(ctx context.Context, node exnode.ExNode, isSelected bool) {
	a.parents = slices.DeleteFunc(a.parents, func(parent exnode.File) bool { return !exnode.IsWithin(node.Path, parent.Path) })
	if !isSelected {
		if node.Type == exnode.TypeDirectory {
			a.parents = append(a.parents, node.File)
		}
		return
	}
	for _, file := range append(a.parents, node.File) {
		a.queue <- &tarItem{header: a.newHeader(file)}
	}
	if a.parents = nil; node.Type != exnode.TypeFile {
		return
	}
	for extent, err := range node.CheckedExtents() {
		for start := extent.Offset; start < extent.End() && err == nil; start += fetch.SectionBytes {
			err = a.queueSection(ctx, node.File, extent, start)
		}
		if err != nil {
			a.abort(fmt.Errorf("%q: %w", node.Path, err))
			return
		}
	}
}

// newHeader has no owner, so that every user gets the same bytes.
func (a *tarArchive) newHeader(file exnode.File) *tar.Header {
	header := &tar.Header{
		Format: tar.FormatPAX, Name: cmp.Or(strings.TrimPrefix(file.Path, exnode.DirectoryPrefix(path.Dir(a.remoteRoot))), "."),
		Mode: int64(file.Mode.Perm()), ModTime: file.ModTime,
	}
	switch file.Type {
	case exnode.TypeDirectory:
		header.Typeflag, header.Name = tar.TypeDir, header.Name+"/"
	case exnode.TypeSymlink:
		header.Typeflag, header.Linkname = tar.TypeSymlink, file.LinkTarget
	default:
		header.Typeflag, header.Size = tar.TypeReg, file.Size
	}
	if !utf8.ValidString(header.Name) || !utf8.ValidString(header.Linkname) { // a pax record must be UTF-8, but GNU's header has whole seconds only
		header.Format = tar.FormatGNU
	}
	return header
}

// queueSection fetches the section of extent that begins at the file offset start.
func (a *tarArchive) queueSection(ctx context.Context, file exnode.File, extent exnode.Extent, start int64) error {
	var pieces []*piece
	end := min(start+fetch.SectionBytes, extent.End())
	for offset := start; offset < end; offset += fetch.MaxRequestBytes {
		length, item := min(fetch.MaxRequestBytes, end-offset), &tarItem{done: make(chan struct{})}
		if err := a.queuedBytes.Acquire(ctx, getBufferCapacity(length)); err != nil {
			break // the pieces that are queued must still finish
		}
		a.queue <- item
		pieces = append(pieces, &piece{
			Range: fetch.Range{Content: file.Content, Extent: extent, Offset: offset}, length: length,
			onFinish: func(fetched *fetch.Range) {
				var missing missingSet
				item.err = cmp.Or(missing.addFailure(file.Path, fetched), missing.toError())
				item.data = acquireBuffer(length)
				copy(item.data, fetched.Buffer)
				close(item.done)
			},
		})
	}
	if len(pieces) > 0 {
		a.batcher.addSection(pieces...)
	}
	return ctx.Err()
}

// writeQueue aborts the download at the first failure, and then discards the rest of the queue.
func (a *tarArchive) writeQueue(writer *tar.Writer, buffered *bufio.Writer) {
	var err error
	for item := range a.queue {
		if err == nil {
			if err = a.writeItem(writer, buffered, item); err != nil {
				a.abort(err)
			}
		}
	}
}

func (a *tarArchive) writeItem(writer *tar.Writer, buffered *bufio.Writer, item *tarItem) error {
	if item.header != nil {
		if item.header.Typeflag == tar.TypeReg {
			a.results.addDeliveredFiles(1, item.header.Size)
		}
		return writer.WriteHeader(item.header)
	}
	select {
	case <-item.done:
	default: // the output of a process that is killed while it waits then ends inside a member
		if err := buffered.Flush(); err != nil {
			return err
		}
		<-item.done
	}
	defer a.queuedBytes.Release(int64(cap(item.data)))
	defer releaseBuffer(item.data)
	if item.err != nil {
		return item.err
	}
	byteCount, err := writer.Write(item.data)
	a.results.addTransferredBytes(int64(byteCount))
	return err
}

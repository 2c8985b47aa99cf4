package listing

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// firstPrefetchPageSize lets a caller start work while the rest is being streamed.
	firstPrefetchPageSize = 1024
	// streamTimeout ends a stream whose reader is slow, because the manager holds a snapshot for it.
	streamTimeout = 30 * time.Second
	// streamStallTimeout is how long a stream may be silent before a unary call, which can fail over, takes its place.
	streamStallTimeout = 3 * time.Second
)

// errNoPlaceholders keeps a reader in place from taking an unfinished tree for a whole one. The last release ignores ListRequest.in_place.
var errNoPlaceholders = connect.NewError(connect.CodeUnimplemented,
	errors.New("the managers run an older release, which cannot list what is unfinished; upgrade the managers before the clients"))

// Page is one response of a listing.
type Page struct {
	*pb.ListResponse
	SentAt time.Time
}

// ListFiles returns the files of the page, after the root of the listing if includesRoot is set.
func (p Page) ListFiles(includesRoot bool) []*pb.File {
	if includesRoot {
		return append([]*pb.File{p.GetRoot()}, p.GetFiles()...)
	}
	return p.GetFiles()
}

// ReadPages yields the pages of a listing in order. An error ends the sequence. Of options it uses PageSize, Prefetch and FailOnMove.
func (r Reader) ReadPages(ctx context.Context, request *pb.ListRequest, options Options) iter.Seq2[Page, error] {
	isStreamed := options.Prefetch && options.PageSize == 0
	return func(yield func(Page, error) bool) {
		if isStreamed {
			request.Limit = firstPrefetchPageSize
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for {
			page, err := r.readPage(ctx, request)
			if err != nil {
				yield(Page{}, err)
				return
			}
			if options.FailOnMove && request.ContinuesRevision == 0 {
				request.ContinuesRevision = page.GetRevision()
			}
			request.StartAfter, request.Limit = page.GetNextStartAfter(), uint32(options.PageSize)
			var streamed <-chan Page
			if isStreamed && len(request.StartAfter) > 0 {
				streamed = r.streamPages(ctx, proto.CloneOf(request))
			}
			for hasPage := true; hasPage; page, hasPage = receivePage(streamed) {
				if request.StartAfter = page.GetNextStartAfter(); !yield(page, nil) || len(request.StartAfter) == 0 {
					return
				}
			}
		}
	}
}

func (r Reader) readPage(ctx context.Context, request *pb.ListRequest) (page Page, err error) {
	page.SentAt = time.Now()
	if page.ListResponse, err = r.Files.List(ctx, request); err == nil && request.GetInPlace() && !page.GetInPlace() {
		err = errNoPlaceholders
	}
	return page, err
}

func receivePage(pages <-chan Page) (page Page, ok bool) {
	if pages != nil {
		page, ok = <-pages
	}
	return page, ok
}

// streamPages closes the channel when the stream ends for any reason. The unary call that continues the listing reports a lasting failure.
func (r Reader) streamPages(ctx context.Context, request *pb.ListRequest) <-chan Page {
	pages := make(chan Page, 1)
	go func() {
		defer close(pages)
		ctx, cancel := context.WithTimeout(ctx, streamTimeout)
		defer cancel()
		sentAt, watchdog := time.Now(), time.AfterFunc(streamStallTimeout, cancel)
		defer watchdog.Stop()
		stream, err := r.Files.StreamList(ctx, request)
		if err != nil {
			return
		}
		defer stream.Close()
		for stream.Receive() && watchdog.Stop() {
			select {
			case pages <- Page{stream.Msg(), sentAt}:
				watchdog.Reset(streamStallTimeout)
			case <-ctx.Done():
				return
			}
		}
	}()
	return pages
}

// GuardWalk is [Options.FailOnMove] for a walk of the tree at path that is paged by another RPC than List.
// It calls walk, and returns a conflict in place of its success or its NotFound if entries were moved meanwhile.
func (r Reader) GuardWalk(ctx context.Context, path string, walk func() error) error {
	request := &pb.ListRequest{Path: []byte(path), Limit: 1, SkipLeaseWait: true}
	before, err := r.Files.List(ctx, request)
	if err != nil {
		return err
	}
	walkErr := walk()
	if !isDirectoryPage(before) || walkErr != nil && connect.CodeOf(walkErr) != connect.CodeNotFound {
		return walkErr
	}
	request.ContinuesRevision = before.GetRevision()
	_, err = r.Files.List(ctx, request)
	return cmp.Or(err, walkErr)
}

func isDirectoryPage(page *pb.ListResponse) bool {
	return page.GetRoot().GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY
}

// ListStagedTrees returns the staged paths whose trees hold what will be published at or below path.
func (r Reader) ListStagedTrees(ctx context.Context, path string) (trees [][]byte, _ error) {
	for request := (&pb.ListStagedTreesRequest{Path: []byte(path)}); ; {
		page, err := r.Files.ListStagedTrees(ctx, request)
		trees = append(trees, page.GetPaths()...)
		if request.Cursor = page.GetNextCursor(); err != nil || len(request.Cursor) == 0 {
			return trees, err
		}
	}
}

package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	maxConcurrentJobs = 64
	// maxReportedMessages bounds the errors of a transfer, and the notices of one report.
	maxReportedMessages = 20
	// reportInterval is also how soon the caller notices that it should cancel.
	reportInterval = 50 * time.Millisecond
)

var globSyntaxPattern = regexp.MustCompile(`[\\*?\[\]{}]`)

// transferJob has the arguments of one `depotfs put` or `depotfs get`, or of a copy. Paths are absolute.
type transferJob struct {
	// Sources has several paths only for a put.
	Sources [][]byte `json:"sources"`
	// Destination is the exact path of the copy, or ends in "/" and receives the sources under their own names.
	Destination []byte `json:"destination"`
	// Exclude is as in [client.PutOptions].
	Exclude []string `json:"exclude"`
}

// transferReport is one line of the response to a transfer.
type transferReport struct {
	Files      int64    `json:"files"`
	TotalFiles int64    `json:"total_files"`
	Notices    []string `json:"notices,omitempty"`
	// IsLast means that the transfer changes nothing more.
	IsLast bool        `json:"is_last,omitempty"`
	Error  *errorReply `json:"error,omitempty"`
}

// transfer is the state of the jobs of one request.
type transfer struct {
	mutex  sync.Mutex // guards the fields below
	report transferReport
	errs   []error
}

// runningJob is a job of a transfer.
type runningJob struct {
	*call
	transferJob
	transfer          *transfer
	files, totalFiles int64 // its part of the transfer's report
}

// newTransferOperation returns an operation whose body is a JSON list of [transferJob]. A job that fails does not stop the others.
// The caller cancels them by ending its side of the connection, and then still gets the last [transferReport].
// With the query's "batch", several jobs are one [client.Client.RunUploadBatch] of that identity, whose entries statSource describes.
func newTransferOperation(runJob func(*runningJob) error, statSource func(*call, string) client.BatchEntry) func(*call) error {
	return func(c *call) error {
		var jobs []transferJob
		body, err := io.ReadAll(c.body) // net/http watches for the end of the connection only after that of the body
		if err := errors.Join(err, json.Unmarshal(body, &jobs)); err != nil {
			return err
		}
		t, isDone := &transfer{}, make(chan struct{})
		go func() {
			defer close(isDone)
			runJobs := func(ctx context.Context) error {
				jobCall := *c
				jobCall.ctx = ctx
				return t.runJobs(&jobCall, jobs, runJob)
			}
			if len(jobs) < 2 || !c.query.Has("batch") {
				_ = runJobs(c.ctx) // the jobs record their own errors
				return
			}
			var directories []string
			entries := c.listBatchEntries(jobs, statSource)
			for _, job := range jobs {
				directories = append(directories, path.Dir(job.getExactDestination()))
			}
			if err := c.Client.RunUploadBatch(c.ctx, directories, c.query.Get("batch"), runJobs, entries...); len(t.errs) == 0 {
				t.recordError(err)
			}
		}()
		for isLast := false; !isLast; {
			select {
			case <-isDone:
				isLast = true
			case <-time.After(reportInterval):
			}
			// These fail only if the caller is gone, which cancels the jobs.
			_ = c.sendJSON(t.takeReport(isLast))
			_ = http.NewResponseController(c.response).Flush()
		}
		return nil
	}
}

// listBatchEntries returns the copies that jobs are going to save.
func (c *call) listBatchEntries(jobs []transferJob, statSource func(*call, string) client.BatchEntry) (entries []client.BatchEntry) {
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(maxConcurrentJobs)
	for _, job := range jobs {
		for index, source := range job.Sources {
			group.Go(func() error {
				entry := statSource(c, string(source))
				entry.Path = path.Clean(transferJob{Sources: job.Sources[index:], Destination: job.Destination}.getExactDestination())
				mutex.Lock()
				defer mutex.Unlock()
				entries = append(entries, entry)
				return nil
			})
		}
	}
	_ = group.Wait() // a job reports the failure of its source
	return entries
}

func (*call) statLocalSource(source string) client.BatchEntry {
	if info, err := os.Stat(source); err == nil {
		return client.BatchEntry{Size: info.Size(), IsDirectory: info.IsDir(), ModTimeSeconds: info.ModTime().Unix()}
	}
	return client.BatchEntry{}
}

func (c *call) statRemoteSource(source string) client.BatchEntry {
	entry, _ := c.findListedEntry(source, true)
	return client.BatchEntry{Size: entry.Size, IsDirectory: entry.Type == exnode.TypeDirectory, ModTimeSeconds: max(entry.ModTime.Unix(), 0)}
}

// runJobs records all errors, and returns the first except that of an absent source, which leaves nothing to finish.
func (t *transfer) runJobs(c *call, jobs []transferJob, runJob func(*runningJob) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentJobs)
	for _, job := range jobs {
		group.Go(func() error {
			err := runJob(&runningJob{call: c, transferJob: job, transfer: t})
			if t.recordError(err); err != nil && getTransferErrno(err) == syscall.ENOENT {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (t *transfer) recordError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil && len(t.errs) < maxReportedMessages {
		t.errs = append(t.errs, err)
	}
}

func (t *transfer) recordNotice(message string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.report.Notices) < maxReportedMessages {
		t.report.Notices = append(t.report.Notices, message)
	}
}

func (t *transfer) takeReport(isLast bool) transferReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report := t.report
	report.IsLast, t.report.Notices = isLast, nil
	if err := errors.Join(t.errs...); isLast && err != nil {
		report.Error = new(newErrorReply(getTransferErrno(err), err))
	}
	return report
}

// getTransferErrno is getErrno, except that an error without a kind may be that of a local file.
func getTransferErrno(err error) syscall.Errno {
	errno := getErrno(err)
	local, isLocal := errors.AsType[*fs.PathError](err)
	if isLocal && errno == syscall.EIO && !errors.As(err, new(*client.MissingExtentsError)) {
		errors.As(local, &errno)
	}
	return errno
}

func (j *runningJob) recordProgress(files, totalFiles int64) {
	j.transfer.mutex.Lock()
	defer j.transfer.mutex.Unlock()
	totalFiles = max(files, totalFiles) // it is zero while it is unknown
	j.transfer.report.Files += files - j.files
	j.transfer.report.TotalFiles += totalFiles - j.totalFiles
	j.files, j.totalFiles = files, totalFiles
}

func (j *runningJob) newPutOptions() client.PutOptions {
	return client.PutOptions{
		Exclude: j.Exclude, OnNotice: j.transfer.recordNotice,
		OnProgress: func(progress client.PutProgress) { j.recordProgress(progress.Files, progress.TotalFiles) },
	}
}

// getExactDestination returns the path of the copy of the first source.
func (j transferJob) getExactDestination() string {
	destination := string(j.Destination)
	if strings.HasSuffix(destination, "/") {
		return destination + path.Base(string(j.Sources[0]))
	}
	return destination
}

func (j *runningJob) putSources() error {
	var sources []string
	for _, source := range j.Sources {
		sources = append(sources, string(source))
	}
	j.names.dropTree(path.Clean(string(j.Destination)))
	result, err := j.Client.PutAll(j.ctx, sources, string(j.Destination), j.newPutOptions())
	j.recordProgress(result.Files, j.totalFiles)
	return j.explainTypeConflict(err, j.getExactDestination())
}

func (j *runningJob) copySource() error {
	source, err := j.findListedEntry(string(j.Sources[0]), true)
	if err != nil {
		return err
	}
	destination := j.getExactDestination()
	if source.Type != exnode.TypeDirectory {
		if err = j.copyEntry(source, destination); err == nil {
			j.recordProgress(1, 1)
		}
		return err
	}
	options := j.newPutOptions()
	options.Partial = j.query.Has("partial")
	j.names.dropTree(path.Clean(destination))
	result, err := j.Client.CopyTree(j.ctx, source, destination, TemporaryDirectory, options)
	j.recordProgress(result.Files, j.totalFiles)
	return refineError(err, client.ErrPrecondition, syscall.ENOTDIR)
}

func (j *runningJob) getSource() error {
	source, destination := string(j.Sources[0]), string(j.Destination)
	if entry, err := j.findListedEntry(source, true); err != nil || entry.IsPlaceholder() { // a pattern matches those too
		return cmp.Or(err, j.checkFinished(entry))
	}
	options := client.GetOptions{
		Exclude: j.Exclude, Partial: j.query.Has("partial"), OnNotice: j.transfer.recordNotice,
		InPlace: j.query.Has("inplace"), FollowLocalLinks: j.query.Has("follow_local_links"),
		OnProgress: func(progress client.GetProgress) { j.recordProgress(progress.Files, progress.TotalFiles) },
	}
	if local, err := os.Lstat(j.getExactDestination()); err == nil && local.Mode()&fs.ModeSymlink != 0 && strings.HasSuffix(destination, "/") {
		if options.Include, err = j.selectSymlinkAndTarget(source); err != nil {
			return err
		} else if options.Include != nil {
			source, destination = path.Dir(source), destination+"."
		}
	}
	result, err := j.Client.Get(j.ctx, source, destination, options)
	j.recordProgress(result.Files, j.totalFiles)
	return err
}

// checkLocalLinks is for a caller that writes the copy of the request's path itself, at the query's "local".
func (c *call) checkLocalLinks() error {
	if err := client.CheckLocalLinks(c.path, c.query.Get("local")); err != nil {
		return errnoError{syscall.EEXIST, err}
	}
	return nil
}

// selectSymlinkAndTarget takes a source whose copy is a symlink. If it is one too, the result has the patterns that select it and its
// target in its directory, so that the copy stays a symlink, and leads to the current content.
func (j *runningJob) selectSymlinkAndTarget(source string) ([]string, error) {
	link, err := j.findEntry(source, client.LookupOptions{})
	if err != nil || link.Type != exnode.TypeSymlink {
		return nil, err
	}
	resolved, err := j.Client.ResolvePath(j.ctx, link.Path)
	if err != nil {
		return nil, refineError(err, client.ErrPrecondition, syscall.ELOOP)
	} else if resolved != exnode.DirectoryPrefix(path.Dir(link.Path))+strings.TrimSuffix(strings.TrimPrefix(link.LinkTarget, "./"), "/") {
		err = fmt.Errorf("%q is a symlink to %q, which this download does not cover; get their common parent", source, link.LinkTarget)
		return nil, errnoError{syscall.EEXIST, err}
	}
	escapeName := func(name string) string { return "./" + globSyntaxPattern.ReplaceAllString(name, `\$0`) }
	return []string{escapeName(path.Base(source)), escapeName(path.Clean(link.LinkTarget))}, nil
}

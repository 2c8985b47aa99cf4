package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	watcherCount      = 2
	outputsPerJob     = 5
	maxOutputSize     = 2 << 10
	watchMinAge       = 150 * time.Millisecond
	jobLogName        = "energy.dat"
	jobCheckpointName = "restart.chk"
)

var outputFileNames = []string{"Header", "Level_0/Cell_D_00000"}

// watcher runs one simulation job after another, each beside a watch that removes its sources.
type watcher struct {
	*Workload
	name   string
	client *client.Client
	random *rand.Rand
	jobs   []*job
}

// job is one run of a simulation.
type job struct {
	*watcher
	localRoot, remoteRoot string
	// contents has all the bytes that the job has written to each file, by relative path. It leaves out
	// the files whose remote copy a purge with an unknown outcome may still destroy.
	contents map[string][]byte
	// isChecked is the set of the removed sources that have been compared with their remote copy.
	isChecked map[string]bool
}

// enrollWatchers returns one function per watcher, which runs its next job.
func (w *Workload) enrollWatchers(ctx context.Context) (senders []func(context.Context) error, err error) {
	owner, err := w.enrollUser(ctx, "watcher", 0)
	for index := 0; index < watcherCount && err == nil; index++ {
		added := &watcher{Workload: w, name: fmt.Sprint("watcher-", index)}
		added.random = w.newRandom(added.name)
		added.client, err = owner.connect(added.random.IntN(len(w.options.SiteConfigs)))
		w.watchers, senders = append(w.watchers, added), append(senders, added.runJob)
	}
	return senders, err
}

// runJob interrupts and restarts its watch at random. Whether the watch succeeds does not matter, but only what it removes.
func (w *watcher) runJob(ctx context.Context) error {
	name := fmt.Sprint(w.name, "-job-", len(w.jobs))
	j := &job{
		watcher: w, localRoot: filepath.Join(w.options.ScratchDirectory, name), remoteRoot: w.options.Root + "/" + name,
		contents: map[string][]byte{}, isChecked: map[string]bool{},
	}
	w.jobs = append(w.jobs, j)
	err := os.Mkdir(j.localRoot, 0o700)
	stopWatch := j.startWatch(ctx)
	for step := 0; step < outputsPerJob && err == nil; step++ {
		err = j.runStep(ctx, step)
		j.checkRemovedSources(ctx, false)
		if w.random.IntN(6) == 0 {
			stopWatch(0)
			stopWatch = j.startWatch(ctx)
		}
	}
	err = errors.Join(err, os.WriteFile(j.localRoot+".done", []byte("0"), 0o600))
	stopWatch(w.options.SiteConfigs[0].Timeout)
	j.checkRemovedSources(ctx, false)
	return err
}

// startWatch returns a function that waits until the watch has ended, and interrupts it after timeout.
func (j *job) startWatch(ctx context.Context) (stop func(timeout time.Duration)) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer cancel()
		_, _ = j.client.Put(ctx, j.localRoot, j.remoteRoot, client.PutOptions{
			// The job is one attempt, however often its watch is restarted.
			Outputs: []string{"next:plt#"}, Attempt: filepath.Base(j.localRoot),
			RemoveSource: true, Watch: &client.WatchOptions{MinAge: watchMinAge, UntilFile: j.localRoot + ".done"},
		})
	}()
	return func(timeout time.Duration) {
		defer time.AfterFunc(timeout, cancel).Stop()
		<-ended
	}
}

func formatOutputName(step int) string { return fmt.Sprintf("plt%05d", step) }

// runStep appends to the log, rewrites the checkpoint, and writes one output, in place or under a temporary name.
func (j *job) runStep(ctx context.Context, step int) error {
	output, isRenamed := formatOutputName(step), j.random.IntN(2) == 0
	directory := output
	if isRenamed {
		directory += ".temp"
	}
	err := errors.Join(j.writeFile(jobLogName, jobLogName, os.O_APPEND), j.writeFile(jobCheckpointName, jobCheckpointName, os.O_TRUNC))
	for _, name := range outputFileNames {
		err = errors.Join(err, j.writeFile(directory+"/"+name, output+"/"+name, os.O_EXCL))
		time.Sleep(time.Duration(j.random.Int64N(int64(4 * watchMinAge))))
	}
	if isRenamed {
		err = errors.Join(err, os.Rename(filepath.Join(j.localRoot, directory), filepath.Join(j.localRoot, output)))
	}
	if step > 0 && j.random.IntN(3) == 0 {
		// The last output is at most the newest published one, so the watch can have no valid receipt for its removal.
		path := formatOutputName(step-1) + "/" + outputFileNames[0]
		if _, err := j.client.Remove(ctx, j.remoteRoot+"/"+path, client.RemoveOptions{Purge: true}); classifyOutcome(err) == history.Unknown {
			delete(j.contents, path)
		}
	}
	return err
}

// writeFile writes new bytes to the file at path, which will have finalPath once its output is complete.
func (j *job) writeFile(path, finalPath string, openFlag int) error {
	localPath, data := filepath.Join(j.localRoot, path), generateContent(j.remoteRoot+path, 1+j.random.Int64N(maxOutputSize))
	if openFlag != os.O_APPEND {
		j.contents[finalPath] = nil
	}
	j.contents[finalPath] = append(j.contents[finalPath], data...)
	if err := os.MkdirAll(filepath.Dir(localPath), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|openFlag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// checkRemovedSources asserts that the bytes of each file are in its source, or else saved. During the run it
// checks each removal once, as soon as the cluster answers. If isFinal is set, it checks all and excuses no error.
func (j *job) checkRemovedSources(ctx context.Context, isFinal bool) {
	for path, expected := range j.contents {
		if local, _ := os.ReadFile(filepath.Join(j.localRoot, path)); bytes.Equal(local, expected) || j.isChecked[path] && !isFinal {
			continue
		}
		saved, err := j.readSavedFile(ctx, path)
		if err != nil && !errors.Is(err, client.ErrNotFound) && !isFinal {
			return
		}
		if err == nil && !bytes.Equal(saved, expected) {
			err = fmt.Errorf("the %d saved bytes differ from the %d written", len(saved), len(expected))
		}
		if err != nil {
			err = fmt.Errorf("the source of %s/%s is gone: %w", j.remoteRoot, path, err)
		}
		j.isChecked[path] = true
		j.history.Assert(history.RemovedSourcesAreSaved, err)
	}
}

// readSavedFile accepts an open run, as a watch leaves it that is interrupted after it has removed the log.
func (j *job) readSavedFile(ctx context.Context, path string) ([]byte, error) {
	file, err := j.Client.OpenPartial(ctx, j.remoteRoot+"/"+path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

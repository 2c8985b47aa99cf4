package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/fault/history"
)

// maxRequestDelay paces a client, which keeps the history small enough to check.
const maxRequestDelay = 40 * time.Millisecond

// A client draws each request from below one of these limits. Some only read, so
// that they keep reading during a fault instead of waiting in a write or an augment.
const readLimit, policyLimit = 60, 100

var mixLimits = []int{policyLimit, policyLimit, readLimit}

// worker is one client. Its methods return only failures of the harness; those of requests go into the history.
type worker struct {
	*Workload
	index         int
	client        *client.Client
	random        *rand.Rand
	localPath     string
	isFinal       bool
	isPastPromise bool
}

func (w *worker) formatOwnPath(index int) string {
	return fmt.Sprintf("%s/client-%d/%d", w.busyRoot, w.index, index)
}

func (w *worker) sendRandomRequest(ctx context.Context) error {
	time.Sleep(time.Duration(w.random.Int64N(int64(maxRequestDelay))))
	sharedPath := w.formatSharedPath(min(w.random.IntN(sharedFileCount), w.random.IntN(sharedFileCount)))
	switch draw := w.random.IntN(mixLimits[w.index%len(mixLimits)]); {
	case draw < 25:
		w.statFile(ctx, sharedPath)
	case draw < 40:
		return w.getFile(ctx, sharedPath)
	case draw < readLimit:
		return w.getFile(ctx, w.workers[w.random.IntN(len(w.workers))].formatOwnPath(w.random.IntN(ownFileCount)))
	case draw < 61:
		w.removeFile(ctx, sharedPath)
	case draw < 66:
		return w.putFile(ctx, sharedPath, nil)
	case draw < 71:
		if stat := w.statFile(ctx, sharedPath); stat.Outcome == history.Succeeded {
			return w.putFile(ctx, sharedPath, &stat)
		}
	case draw < 80:
		return w.putFile(ctx, w.formatOwnPath(ownFileCount/2+w.random.IntN(ownFileCount/2)), nil)
	case draw < 90:
		w.changePolicy(ctx, history.Augment, w.client.Augment, sharedPath, w.history.MinReplicas+1+w.random.IntN(2))
	default:
		w.changePolicy(ctx, history.Trim, w.client.Trim, sharedPath, w.history.MinReplicas+w.random.IntN(2))
	}
	return nil
}

// recordOperation times send, which fills in the operation's results.
func (w *worker) recordOperation(kind history.OperationKind, path string, send func(*history.Operation) error) history.Operation {
	operation := history.Operation{Client: w.index, Kind: kind, Path: path, IsFinal: w.isFinal, IsPastPromise: w.isPastPromise}
	operation.From = w.history.Now()
	err := send(&operation)
	operation.To, operation.Outcome = w.history.Now(), classifyOutcome(err)
	if err != nil {
		operation.Error, operation.Version = err.Error(), 0
	}
	if missing, ok := errors.AsType[*client.MissingExtentsError](err); ok {
		for _, extent := range missing.Extents {
			operation.MissingOffsets = append(operation.MissingOffsets, extent.Offset)
		}
		slices.Sort(operation.MissingOffsets)
	}
	history.Append(w.history, &w.history.Operations, operation)
	return operation
}

func classifyOutcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.As(err, new(*client.MissingExtentsError)):
		return history.Missing
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	case errors.Is(err, client.ErrConflict):
		return history.Conflict
	case errors.Is(err, client.ErrPermission):
		return history.Denied
	case errors.Is(err, client.ErrPrecondition):
		return history.Occupied
	default:
		return history.Unknown
	}
}

func (w *worker) statFile(ctx context.Context, path string) history.Operation {
	return w.recordOperation(history.Stat, path, func(operation *history.Operation) error {
		entry, err := w.client.Stat(ctx, path)
		operation.State, operation.Version = history.FileState{Size: entry.Size, TargetReplicas: entry.Policy.TargetReplicas}, entry.Version
		return err
	})
}

func (w *worker) removeFile(ctx context.Context, path string) {
	w.recordOperation(history.Remove, path, func(*history.Operation) error {
		_, err := w.client.Remove(ctx, path, client.RemoveOptions{})
		return err
	})
}

type policyFunc func(context.Context, string, client.PolicyOptions) (client.PolicyResult, error)

func (w *worker) changePolicy(ctx context.Context, kind history.OperationKind, change policyFunc, path string, replicaCount int) {
	w.recordOperation(kind, path, func(operation *history.Operation) error {
		result, err := change(ctx, path, client.PolicyOptions{Replicas: replicaCount})
		operation.State.TargetReplicas, operation.Version = replicaCount, result.Version
		return err
	})
}

// putFile uploads new content. If stat is set, the upload is conditional on the version that it read.
func (w *worker) putFile(ctx context.Context, path string, stat *history.Operation) error {
	size := w.chooseUnusedSize()
	if err := os.WriteFile(w.localPath, generateContent(path, size), 0o600); err != nil {
		return err
	}
	put := w.recordOperation(history.Put, path, func(operation *history.Operation) error {
		options := client.PutOptions{ExtentSize: extentSize}
		if stat != nil {
			options.IfVersion, operation.Condition = &stat.Version, &stat.State
		}
		result, err := w.client.Put(ctx, w.localPath, path, options)
		operation.State, operation.Version = history.FileState{Size: size, TargetReplicas: w.history.MinReplicas}, result.Version
		return err
	})
	if put.Outcome == history.Succeeded {
		w.observeSavedFile(ctx, put)
	}
	return os.Remove(w.localPath)
}

func (w *worker) getFile(ctx context.Context, path string) (err error) {
	w.recordOperation(history.Get, path, func(operation *history.Operation) error {
		_, getErr := w.client.Get(ctx, path, w.localPath, client.GetOptions{})
		content, readErr := os.ReadFile(w.localPath)
		if errors.Is(readErr, fs.ErrNotExist) {
			operation.HasWrongBytes = getErr == nil
			return getErr
		}
		err = errors.Join(readErr, os.Remove(w.localPath))
		operation.State.Size = int64(len(content))
		operation.HasWrongBytes = len(content) == 0 || !bytes.Equal(content, generateContent(path, operation.State.Size))
		return getErr
	})
	return err
}

func (w *worker) chooseUnusedSize() int64 {
	for {
		size := 1 + w.random.Int64N(maxFileSize)
		if w.random.IntN(2) == 0 {
			size = 1 + size/16
		}
		if _, isUsed := w.usedSizes.LoadOrStore(size, true); !isUsed {
			return size
		}
	}
}

func generateContent(path string, size int64) []byte {
	return sampledata.GenerateBytes(fmt.Sprint(path, "/", size), int(size))
}

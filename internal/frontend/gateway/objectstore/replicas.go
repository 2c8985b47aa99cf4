package objectstore

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const maxConcurrentCopies = 16

// getInheritedReplicas returns the k that a new object must keep from the one that it replaces, or zero.
func (s Store) getInheritedReplicas(ctx context.Context, name Name) (int, error) {
	if s.Replicas != 0 {
		return 0, nil
	}
	replaced, err := s.Client.Stat(ctx, name.getPath())
	return replaced.Policy.MinReplicas, ignoreNotFound(err)
}

// raiseRecordReplicas gives a new upload's record, and so its parts, the k of the object that it will replace, if that is higher.
func (s Store) raiseRecordReplicas(ctx context.Context, name Name, recordPath string) error {
	minReplicas, err := s.getInheritedReplicas(ctx, name)
	if minReplicas == 0 {
		return err
	}
	record, err := s.Client.Stat(ctx, recordPath)
	if err != nil {
		return err
	}
	return s.resaveFiles(ctx, []exnode.File{record.File}, minReplicas, nil)
}

// resaveFiles copies onto itself, from depot to depot, each file of an upload whose k is
// below minReplicas or whose content is in unsaved. It updates the elements of files.
func (s Store) resaveFiles(ctx context.Context, files []exnode.File, minReplicas int, unsaved map[exnode.ContentID]bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopies)
	for index := range files {
		file := &files[index]
		if file.Policy.MinReplicas >= minReplicas && !unsaved[file.Content] {
			continue
		}
		group.Go(func() error {
			options := client.PutOptions{Replicas: max(minReplicas, file.Policy.MinReplicas), Retention: uploadRetention, IfVersion: new(file.Version)}
			copied, err := s.Client.Copy(ctx, client.Entry{File: *file}, file.Path, options)
			if err == nil {
				file.Content, file.Version, file.Policy.MinReplicas = copied.Content, copied.Version, options.Replicas
			}
			return err
		})
	}
	err := group.Wait()
	if errors.Is(err, client.ErrConflict) { // it must not read as a failed precondition of the object
		return s3error.OperationAborted.Errorf("%v", err)
	}
	return err
}

// confirmCompletion returns once the commit of object, which an earlier request made, is synced at k manager sites.
// It commits an empty part 0, which no listing of parts includes. Managers sync their log in order.
func (s Store) confirmCompletion(ctx context.Context, uploadID string, object Object) error {
	probePath := Upload{ID: uploadID}.getPartPath(0)
	options := client.PutOptions{Replicas: object.entry.Policy.MinReplicas, Retention: uploadRetention}
	if _, err := s.Client.PutStream(ctx, strings.NewReader(""), probePath, client.PutStreamOptions{Options: options}); err != nil {
		return s3error.ServiceUnavailable.Errorf("key %q is committed, but could not be confirmed at %d sites: %v", object.Key, options.Replicas, err)
	}
	_ = s.purgeFile(ctx, probePath) // retention removes what this leaves
	return nil
}

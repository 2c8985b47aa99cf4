package objectstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/payload"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// Up to maxUncheckedBytes are sent to depots without a lookup of their bucket, which only the commit checks.
const maxUncheckedBytes = 1 << 20

const defaultObjectMode = 0o644

func isPublic(mode fs.FileMode) bool { return mode&0o004 != 0 }

// Precondition decides whether a change may replace current, which is nil if the key does not
// exist. The change then fails if the key changes first. A nil Precondition allows everything.
type Precondition func(current *Object) error

// Destination is the object that a request writes.
type Destination struct {
	Name
	Precondition Precondition
}

// writeObject is writeConditionally for a write that requires its bucket, and that first sends byteCount bytes to depots (-1 if unknown).
func (s Store) writeObject(ctx context.Context, destination Destination, byteCount int64, write func(ifVersion *exnode.Version) error) error {
	if destination.Precondition == nil && (byteCount < 0 || byteCount > maxUncheckedBytes) {
		if err := s.CheckBucket(ctx, destination.Bucket); err != nil {
			return err
		}
	}
	err := s.writeConditionally(ctx, destination, write)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPrecondition) {
		return cmp.Or(s.CheckBucket(ctx, destination.Bucket), err)
	}
	return err
}

// writeConditionally checks the precondition, and calls write with the version that passed, if any.
func (s Store) writeConditionally(ctx context.Context, destination Destination, write func(ifVersion *exnode.Version) error) error {
	if destination.Precondition == nil {
		return write(nil)
	}
	if destination.isDirectoryMarker() {
		return s3error.NotImplemented.Errorf(`key %q ends in "/", so it cannot be changed conditionally`, destination.Key)
	}
	current, err := s.StatObject(ctx, destination.Name)
	if errors.Is(err, s3error.NoSuchKey) {
		err = destination.Precondition(nil)
	} else if err == nil {
		err = destination.Precondition(&current)
	}
	if err == nil {
		err = write(&current.entry.Version)
	}
	if errors.Is(err, client.ErrConflict) {
		return s3error.PreconditionFailed.Errorf("%v", err)
	}
	return err
}

// PutObject returns once content is saved.
func (s Store) PutObject(ctx context.Context, destination Destination, content *payload.Reader, headers Headers) (Properties, error) {
	return s.putObjectWithMode(ctx, destination, content, headers, defaultObjectMode)
}

// putObjectWithMode uses a public mode only for a new key. An existing one keeps its own.
func (s Store) putObjectWithMode(ctx context.Context, destination Destination, content *payload.Reader, headers Headers, mode fs.FileMode) (saved Properties, err error) {
	err = s.writeObject(ctx, destination, content.Size(), func(ifVersion *exnode.Version) (err error) {
		if destination.isDirectoryMarker() {
			saved, err = s.saveDirectoryMarker(ctx, destination.Name, content, headers)
		} else {
			saved, err = s.saveFile(ctx, destination.getPath(), content, headers, mode, s.newObjectOptions(destination.Name, ifVersion, mode))
		}
		return err
	})
	return saved, err
}

func (s Store) newObjectOptions(name Name, ifVersion *exnode.Version, mode fs.FileMode) client.PutOptions {
	return client.PutOptions{Replicas: s.Replicas, IfVersion: ifVersion, RequiredDirectory: name.getBucketPath(), KeepMode: isPublic(mode)}
}

func describeContent(content *payload.Reader, headers Headers) Properties {
	if stated, found := headers[md5Header]; found && stated != base64.StdEncoding.EncodeToString(content.MD5()) {
		headers = headers.withoutMD5()
	}
	return newProperties(hex.EncodeToString(content.MD5()), content.Checksum(), headers)
}

func (s Store) saveFile(ctx context.Context, remotePath string, content *payload.Reader, headers Headers, mode fs.FileMode, options client.PutOptions) (saved Properties, err error) {
	_, err = s.Client.PutStream(ctx, content, remotePath, client.PutStreamOptions{
		Options: options, SizeHint: content.Size(), SkipMD5: true,
		GetAttributes: func() (exnode.Attributes, error) {
			saved = describeContent(content, headers)
			attributes := saved.encodeAttributes()
			attributes.Mode, attributes.SourceFingerprint = mode, s.copyRecord
			return attributes, nil
		},
	})
	return saved, err
}

func (s Store) saveDirectoryMarker(ctx context.Context, name Name, content *payload.Reader, headers Headers) (Properties, error) {
	if byteCount, err := io.Copy(io.Discard, io.LimitReader(content, 1)); err != nil {
		return Properties{}, err
	} else if byteCount > 0 {
		return Properties{}, newMarkerContentError(name)
	}
	saved := describeContent(content, headers)
	return saved, s.Client.SetDirectoryMetadata(ctx, name.getPath(), saved.encodeAttributes().Metadata, client.DirectoryOptions{RequiredDirectory: name.getBucketPath()})
}

func newMarkerContentError(name Name) error {
	return s3error.InvalidArgument.Errorf(`key %q ends in "/", so it is a directory and cannot have content`, name.Key)
}

// CopyObject saves the bytes of source with new headers. The bytes go from depot to depot,
// unless algorithm asks for a checksum that source does not have.
func (s Store) CopyObject(ctx context.Context, destination Destination, source Object, headers Headers, algorithm checksum.Algorithm) (Properties, error) {
	mode, err := s.Client.GetCopyMode(ctx, source.entry, destination.getPath())
	if err != nil {
		return Properties{}, err
	}
	if source.lacksChecksum(algorithm) || source.Size == 0 || source.isSymlink() || destination.isDirectoryMarker() {
		return s.pipeRange(ctx, source, Range{Length: source.Size}, algorithm, func(content *payload.Reader) (Properties, error) {
			return s.withOriginal(source).putObjectWithMode(ctx, destination, content, headers, mode)
		})
	}
	saved := newProperties(source.ETag, source.Checksum, headers)
	entry := source.entry
	entry.Attributes = saved.encodeAttributes()
	entry.Mode = mode
	return saved, s.writeObject(ctx, destination, source.Size, func(ifVersion *exnode.Version) (err error) {
		if entry.Path == destination.getPath() { // only the headers change, so the replicas are kept
			_, err = s.Client.Concatenate(ctx, []exnode.File{entry.File}, entry.Path, entry.Attributes, client.ConcatenateOptions{IfVersion: ifVersion})
		} else {
			entry.SourceFingerprint = source.entry.SourceFingerprint
			_, err = s.Client.Copy(ctx, entry, destination.getPath(), s.newObjectOptions(destination.Name, ifVersion, mode))
		}
		return err
	})
}

// withOriginal returns a store whose writes are recorded as copies of source, so that an only copy stays protected after a move.
func (s Store) withOriginal(source Object) Store {
	s.copyRecord = fingerprint.RecordCopy(source.entry.SourceFingerprint, uint64(source.entry.Content))
	return s
}

// pipeRange calls save with a range of source as its content.
func (s Store) pipeRange(ctx context.Context, source Object, byteRange Range, algorithm checksum.Algorithm, save func(*payload.Reader) (Properties, error)) (Properties, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(s.WriteRange(ctx, writer, source, byteRange)) }()
	return save(payload.NewReader(reader, byteRange.Length, algorithm))
}

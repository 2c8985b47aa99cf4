package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/payload"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// A multipart upload is an empty file, recordDirectory/ID, and its parts, partDirectory/ID.NUMBER.
// No upload has a directory of its own, so retention alone removes every trace of an abandoned one.
const (
	recordDirectory = "/.s3-multipart/uploads"
	partDirectory   = "/.s3-multipart/parts"
	uploadRetention = 7 * 24 * time.Hour
	uploadIDLength  = 40
	// uploadFileMode is private, because the destination may be in a directory that others cannot search.
	uploadFileMode = 0o600
	// sourceModeHeader is stored with a copied part, so that a copy of a private object is private too.
	sourceModeHeader = "source-mode"

	// MaxPartNumber is the highest number of a part. The lowest is 1.
	MaxPartNumber = 10000
)

// Upload is a multipart upload that is neither completed nor aborted.
type Upload struct {
	Name
	ID                string
	StartTime         time.Time
	ChecksumAlgorithm checksum.Algorithm
	ChecksumType      checksum.Type
	Headers           Headers
	record            exnode.File
}

// Part is a saved part of an Upload.
type Part struct {
	Object
	Number int
}

// newUploadID returns a unique ID. IDs sort by start time, which is the order of ListUploads.
func newUploadID(startTime time.Time) string {
	var random [12]byte
	_, _ = rand.Read(random[:]) // it never fails
	return fmt.Sprintf("%016x%x", startTime.UnixNano(), random)
}

func (u Upload) getPartPath(number int) string {
	return fmt.Sprintf("%s/%s.%05d", partDirectory, u.ID, number)
}

func decodeUpload(record client.Entry) Upload {
	destination, _ := url.PathUnescape(record.Metadata[destinationKey]) // an invalid record matches no name
	properties := decodeObject(record).Properties
	return Upload{
		Name: SplitName(destination), ID: path.Base(record.Path), StartTime: properties.ModTime, Headers: properties.Headers,
		ChecksumAlgorithm: properties.Checksum.Algorithm, ChecksumType: checksum.Type(record.Metadata[checksumTypeKey]), record: record.File,
	}
}

// CreateUpload starts an upload with the name, headers and checksum settings of upload.
func (s Store) CreateUpload(ctx context.Context, upload Upload) (uploadID string, err error) {
	if upload.isDirectoryMarker() {
		return "", newMarkerContentError(upload.Name)
	}
	if err := s.CheckBucket(ctx, upload.Bucket); err != nil {
		return "", err
	}
	attributes := newProperties("", checksum.Checksum{Algorithm: upload.ChecksumAlgorithm}, upload.Headers).encodeAttributes()
	attributes.Metadata[destinationKey] = url.PathEscape(upload.Bucket + "/" + upload.Key) // metadata must be UTF-8
	attributes.Metadata[checksumTypeKey] = string(upload.ChecksumType)
	attributes.Mode = uploadFileMode
	uploadID = newUploadID(attributes.ModTime)
	recordPath := path.Join(recordDirectory, uploadID)
	_, err = s.Client.PutStream(ctx, strings.NewReader(""), recordPath, client.PutStreamOptions{
		Options:       client.PutOptions{Replicas: s.Replicas, Retention: uploadRetention},
		GetAttributes: func() (exnode.Attributes, error) { return attributes, nil },
	})
	if err != nil {
		return "", err
	}
	if err = s.raiseRecordReplicas(ctx, upload.Name, recordPath); err != nil {
		_ = s.purgeFile(ctx, recordPath) // retention removes what this leaves
	}
	return uploadID, err
}

// GetUpload returns NoSuchUpload unless uploadID is an open upload of name.
func (s Store) GetUpload(ctx context.Context, name Name, uploadID string) (Upload, error) {
	if _, err := hex.DecodeString(uploadID); err == nil && len(uploadID) == uploadIDLength {
		record, err := s.Client.Stat(ctx, path.Join(recordDirectory, uploadID))
		if err == nil {
			if upload := decodeUpload(record); upload.Name == name && !record.Unreadable {
				return upload, nil
			}
		} else if !errors.Is(err, client.ErrNotFound) {
			return Upload{}, err
		}
	}
	return Upload{}, s3error.NoSuchUpload.Errorf("key %q has no upload %q; it may be completed, aborted or expired", name.Key, uploadID)
}

// ListUploads returns a page of a bucket's uploads, in order of key and ID. If startAfterID
// is set, the page includes the later uploads of the key query.StartAfter.
func (s Store) ListUploads(ctx context.Context, bucket string, query ListQuery, startAfterID string) (page Page[Upload], err error) {
	if err := s.CheckBucket(ctx, bucket); err != nil {
		return page, err
	}
	var uploads []Upload
	for record, err := range s.Client.List(ctx, recordDirectory, client.ListOptions{}) {
		if err != nil {
			return page, ignoreNotFound(err)
		}
		upload := decodeUpload(record)
		isAfterStart := upload.Key > query.StartAfter || upload.Key == query.StartAfter && startAfterID != "" && upload.ID > startAfterID
		if upload.Bucket == bucket && strings.HasPrefix(upload.Key, query.Prefix) && isAfterStart && !record.Unreadable {
			uploads = append(uploads, upload)
		}
	}
	slices.SortStableFunc(uploads, func(a, b Upload) int { return cmp.Compare(a.Key, b.Key) })
	for _, upload := range uploads {
		if !page.addItem(query, upload.Key, upload) {
			break
		}
	}
	return page, nil
}

// PutPart saves or replaces a part, with the k of the gateway that created the upload.
func (s Store) PutPart(ctx context.Context, upload Upload, number int, content *payload.Reader) (Properties, error) {
	return s.savePart(ctx, upload, number, content, nil)
}

func (s Store) savePart(ctx context.Context, upload Upload, number int, content *payload.Reader, headers Headers) (Properties, error) {
	if err := content.RequireAlgorithm(upload.ChecksumAlgorithm); err != nil {
		return Properties{}, err
	}
	options := client.PutOptions{Replicas: upload.record.Policy.MinReplicas, Retention: uploadRetention, ExtentSize: choosePartExtentSize(number, content.Size())}
	saved, err := s.saveFile(ctx, upload.getPartPath(number), content, headers, uploadFileMode, options)
	if err != nil {
		return Properties{}, err
	}
	// The upload may have ended meanwhile, and a client that aborts also disconnects.
	ctx = context.WithoutCancel(ctx)
	if _, err = s.GetUpload(ctx, upload.Name, upload.ID); errors.Is(err, s3error.NoSuchUpload) {
		_ = s.purgeFile(ctx, upload.getPartPath(number)) // retention removes what this leaves
	}
	return saved, err
}

// choosePartExtentSize keeps an object of up to 5 TiB within the 131,072 extents that Concatenate accepts.
// Large extents cost memory, so the start of an object has the automatic size, which is zero.
func choosePartExtentSize(number int, partSize int64) int64 {
	const automaticBytes, maxExtentsPerPart, minExtentSize = 64 << 30, 11, 8 << 20
	if partSize <= automaticBytes/int64(number) {
		return 0
	}
	return min(max(partSize/maxExtentsPerPart+1, minExtentSize), exnode.MaxExtentSize)
}

// CopyPart saves a range of source as a part. The bytes pass through the gateway, which must compute their MD5.
// hasRange means that the request states byteRange.
func (s Store) CopyPart(ctx context.Context, upload Upload, number int, source Object, byteRange Range, hasRange bool) (Properties, error) {
	mode, err := s.Client.GetCopyMode(ctx, source.entry, upload.getPath())
	if err != nil {
		return Properties{}, err
	}
	headers := Headers{sourceModeHeader: strconv.FormatUint(uint64(mode.Perm()), 8)}
	if isSelfCopy := source.entry.Path == upload.getPath(); isSelfCopy && hasRange {
		headers[sourcePositionHeader] = formatSourcePosition(source, byteRange.Offset)
	} else if isSelfCopy {
		headers[sourcePositionHeader] = rangelessPosition
	}
	return s.pipeRange(ctx, source, byteRange, upload.ChecksumAlgorithm, func(content *payload.Reader) (Properties, error) {
		return s.withOriginal(source).savePart(ctx, upload, number, content, headers)
	})
}

// getPermittedMode returns the permission bits that an object may have if it contains the part.
func (p Part) getPermittedMode() fs.FileMode {
	mode, err := strconv.ParseUint(p.Headers[sourceModeHeader], 8, 32)
	if err != nil {
		return fs.ModePerm // the part was not copied
	}
	return fs.FileMode(mode)
}

// ListParts returns, in order, up to limit parts whose numbers exceed startAfter.
func (s Store) ListParts(ctx context.Context, upload Upload, startAfter, limit int) ([]Part, error) {
	var parts []Part
	for entry, err := range s.Client.List(ctx, partDirectory, client.ListOptions{StartAfter: upload.getPartPath(min(startAfter, MaxPartNumber))}) {
		if err != nil {
			return nil, ignoreNotFound(err)
		}
		uploadID, numberText, _ := strings.Cut(path.Base(entry.Path), ".")
		if uploadID != upload.ID || len(parts) == limit {
			break
		}
		// Any member can add a file to partDirectory, but must not add bytes to another's object.
		if number, err := strconv.Atoi(numberText); err == nil && entry.Owner == upload.record.Owner {
			parts = append(parts, Part{Object: decodeObject(entry), Number: number})
		}
	}
	return parts, nil
}

// AbortUpload removes an upload. Its record goes after its parts, so that an interrupted call can be repeated.
func (s Store) AbortUpload(ctx context.Context, upload Upload) error {
	if err := s.removeAllParts(ctx, upload); err != nil {
		return err
	}
	if err := s.purgeFile(ctx, upload.record.Path); err != nil {
		return err
	}
	return s.removeAllParts(ctx, upload) // those saved meanwhile; savePart removes any later one
}

func (s Store) removeAllParts(ctx context.Context, upload Upload) error {
	parts, err := s.ListParts(ctx, upload, 0, MaxPartNumber)
	if err != nil {
		return err
	}
	return s.removeParts(ctx, parts)
}

func (s Store) removeParts(ctx context.Context, parts []Part) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRemovals)
	for _, part := range parts {
		group.Go(func() error { return s.purgeFile(ctx, part.entry.Path) })
	}
	return group.Wait()
}

// purgeFile keeps the files of an upload out of the trash, from which nobody could use them.
func (s Store) purgeFile(ctx context.Context, remotePath string) error {
	_, err := s.Client.Remove(ctx, remotePath, client.RemoveOptions{ExpectedType: exnode.TypeFile, Purge: true})
	return ignoreNotFound(err)
}

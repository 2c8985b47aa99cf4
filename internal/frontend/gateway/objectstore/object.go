package objectstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// The keys of [exnode.Attributes.Metadata] that the gateway writes. Their prefix has the format's version.
const (
	etagKey              = "s3.v1.etag"
	checksumAlgorithmKey = "s3.v1.checksum-algorithm"
	checksumKey          = "s3.v1.checksum"
	headerKeyPrefix      = "s3.v1.header."
	uploadIDKey          = "s3.v1.upload-id"     // of a multipart object
	checksumTypeKey      = "s3.v1.checksum-type" // of an upload record
	destinationKey       = "s3.v1.destination"   // of an upload record
)

// DefaultContentType is the Content-Type of an object that has none stored.
const DefaultContentType = "application/octet-stream"

// md5Header is where rclone stores and looks for the MD5 of an object whose ETag is none. A client that copies an
// object's headers to a changed content, as s3fs does for an append, sends a stale one, which the gateway drops.
const md5Header = "x-amz-meta-md5chksum"

// placeholderETag has the form of an MD5, so that no client compares a placeholder by its size alone.
const placeholderETag = "00000000000000000000000000000000"

// Headers are the HTTP headers that are stored with an object, by lower-case name.
type Headers map[string]string

// Properties are what S3 records about an object besides its bytes.
type Properties struct {
	ETag     string // without quotes
	ModTime  time.Time
	Checksum checksum.Checksum
	Headers  Headers
}

// Object is one content of a key.
type Object struct {
	Properties
	Key   string
	Size  int64
	entry client.Entry
}

// isObject reports whether file is a regular file, or a directory marker below a bucket.
func isObject(file exnode.File) bool {
	return file.Type == exnode.TypeFile || file.Type == exnode.TypeDirectory && file.Metadata[etagKey] != "" && strings.Count(file.Path, "/") > 1
}

func getKey(file exnode.File) string {
	sortKey := file.Path
	if file.Type == exnode.TypeDirectory {
		sortKey += "/"
	}
	return SplitName(sortKey).Key
}

// clampTime returns a time that every S3 client can parse.
func clampTime(modTime time.Time) time.Time {
	if modTime = modTime.UTC(); modTime.Year() >= 1970 && modTime.Year() <= 9999 {
		return modTime
	}
	return time.Unix(0, 0).UTC()
}

func getETag(file exnode.File) string {
	if etag, found := file.Metadata[etagKey]; found {
		return etag
	} else if file.IsPlaceholder() {
		return placeholderETag
	} else if file.HasLateMD5 { // an unchanged object keeps its ETag
		return getContentETag(file)
	}
	return cmp.Or(file.Checksums.MD5, getContentETag(file))
}

// getContentETag stands in for an MD5 that is unknown. The part count tells clients that it is none.
func getContentETag(file exnode.File) string { return fmt.Sprintf("%032x-1", uint64(file.Content)) }

// HasETag also accepts the ETag that the object had before a catalog of format 5 stored its MD5.
func (o Object) HasETag(etag string) bool {
	return etag == o.ETag || o.entry.Content != 0 && etag == getContentETag(o.entry.File)
}

func decodeObject(entry client.Entry) Object {
	object := Object{Key: getKey(entry.File), Size: entry.Size, entry: entry}
	object.Properties = Properties{ETag: getETag(entry.File), ModTime: clampTime(entry.GetArrivalTime()), Headers: Headers{}}
	if algorithm, err := checksum.ParseAlgorithm(entry.Metadata[checksumAlgorithmKey]); err == nil {
		object.Checksum = checksum.Checksum{Algorithm: algorithm, Value: entry.Metadata[checksumKey]}
	}
	for key, value := range entry.Metadata {
		if name, isHeader := strings.CutPrefix(key, headerKeyPrefix); isHeader {
			object.Headers[name] = value
		}
	}
	if _, hasETag := entry.Metadata[etagKey]; !hasETag {
		// Last-Modified is the arrival time, so without this rclone would upload the same file again.
		modTime := clampTime(entry.ModTime)
		object.Headers["x-amz-meta-mtime"] = fmt.Sprintf("%d.%09d", modTime.Unix(), modTime.Nanosecond())
	}
	return object
}

// GetHeadersWithMD5 adds to the stored headers an MD5 that is known but is not the ETag, as md5Header.
func (o Object) GetHeadersWithMD5() Headers {
	sum, _ := hex.DecodeString(o.entry.Checksums.MD5)
	if len(sum) == 0 || o.ETag == o.entry.Checksums.MD5 {
		return o.Headers
	}
	headers := maps.Clone(o.Headers)
	headers[md5Header] = base64.StdEncoding.EncodeToString(sum)
	return headers
}

func (h Headers) withoutMD5() Headers {
	headers := maps.Clone(h)
	delete(headers, md5Header)
	return headers
}

func newProperties(etag string, sum checksum.Checksum, headers Headers) Properties {
	return Properties{ETag: etag, ModTime: clock.Wall().UTC(), Checksum: sum, Headers: headers}
}

func (p Properties) encodeAttributes() exnode.Attributes {
	metadata := map[string]string{etagKey: p.ETag}
	if p.Checksum.Algorithm != "" {
		metadata[checksumAlgorithmKey], metadata[checksumKey] = string(p.Checksum.Algorithm), p.Checksum.Value
	}
	for name, value := range p.Headers {
		metadata[headerKeyPrefix+name] = value
	}
	return exnode.Attributes{Type: exnode.TypeFile, Mode: defaultObjectMode, ModTime: p.ModTime, Metadata: metadata}
}

// StatObject returns the saved object that a write to name would replace, without its extents.
func (s Store) StatObject(ctx context.Context, name Name) (Object, error) {
	return s.lookUpObject(ctx, name, func(remotePath string) (client.Entry, error) { return s.Client.Stat(ctx, remotePath) })
}

// LookUpArrivalTime gives the result of a write the ModTime that reads will report, if its object is still current.
func (s Store) LookUpArrivalTime(ctx context.Context, name Name, saved Properties) Properties {
	if current, err := s.StatObject(ctx, name); err == nil && current.entry.ModTime.Equal(saved.ModTime) {
		saved.ModTime = current.ModTime
	}
	return saved
}

// OpenObject is HeadObject for an object that will be read, and so refuses a placeholder. The same
// request fetches the extents of expectedRange, or the first extents if that is empty.
func (s Store) OpenObject(ctx context.Context, name Name, expectedRange Range) (Object, error) {
	statRange := s.Client.StatRangeInPlace
	if s.Partial {
		statRange = s.Client.StatRange
	}
	object, err := s.lookUpForRead(ctx, name, func(remotePath string) (client.Entry, error) {
		return statRange(ctx, remotePath, expectedRange.Offset, expectedRange.Length)
	})
	if entry := object.entry; err == nil && entry.IsPlaceholder() {
		return Object{}, s3error.UnfinishedTree.Errorf("%v; a gateway with --partial reads what is saved", client.CheckFinished(entry))
	}
	return object, err
}

// HeadObject returns the object that a listing shows, which can be a placeholder.
func (s Store) HeadObject(ctx context.Context, name Name) (Object, error) {
	return s.lookUpForRead(ctx, name, func(remotePath string) (client.Entry, error) {
		entry, err := s.statListed(ctx, remotePath)
		if err != nil {
			return entry, err
		}
		return s.maskIfLost(ctx, entry)
	})
}

// lookUpForRead is lookUpObject, but does not report a key as absent that a symlink to a directory hides.
func (s Store) lookUpForRead(ctx context.Context, name Name, stat func(remotePath string) (client.Entry, error)) (Object, error) {
	object, err := s.lookUpObject(ctx, name, stat)
	if errors.Is(err, s3error.NoSuchKey) && strings.Contains(name.Key, "/") {
		err = cmp.Or(s.checkNotThroughSymlink(ctx, name.getPath(), s.Client.ResolveParent), err)
	}
	return object, err
}

func (s Store) statListed(ctx context.Context, remotePath string) (client.Entry, error) {
	if s.Partial {
		return s.Client.Stat(ctx, remotePath)
	}
	return s.Client.StatInPlace(ctx, remotePath)
}

// lookUpObject calls stat for the path of name, where there may be an entry that is not that object.
func (s Store) lookUpObject(ctx context.Context, name Name, stat func(remotePath string) (client.Entry, error)) (Object, error) {
	entry, err := statWithSymlinks(name, stat)
	if errors.Is(err, client.ErrNotFound) || err == nil && (!isObject(entry.File) || getKey(entry.File) != name.Key) {
		err = s.explainNotFound(ctx, name)
	}
	if err != nil {
		return Object{}, err
	}
	if entry.Unreadable {
		return Object{}, s3error.AccessDenied.Errorf("key %q belongs to %s and has mode %04o", name.Key, entry.Owner, entry.Mode.Perm())
	}
	return decodeObject(entry), nil
}

// Range is a range of bytes within an object.
type Range struct {
	Offset, Length int64
}

// WriteRange writes verified bytes of exactly the content that object describes.
func (s Store) WriteRange(ctx context.Context, output io.Writer, object Object, byteRange Range) error {
	if byteRange.Length == 0 {
		return nil
	} else if object.isSymlink() {
		_, err := io.WriteString(output, object.entry.LinkTarget[byteRange.Offset:][:byteRange.Length])
		return err
	}
	file, err := s.Client.OpenEntry(ctx, object.entry)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteRange(output, byteRange.Offset, byteRange.Length)
	return err
}

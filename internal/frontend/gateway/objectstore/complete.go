package objectstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// minPartSize applies to every part of an object but the last.
const minPartSize = 5 << 20

// Completion is what a client states about the object that an upload becomes.
type Completion struct {
	Destination
	UploadID     string
	Parts        []PartReference
	Checksum     checksum.Checksum // optional
	ChecksumType checksum.Type     // optional
	Size         int64             // -1 if it is not stated
	// OnSelfCopy, if set, is called once an object is saved whose first part is a copy from its own key.
	OnSelfCopy func()
}

// PartReference selects a part by the results of its upload.
type PartReference struct {
	Number   int
	ETag     string
	Checksum checksum.Checksum // optional
}

// CompleteUpload atomically turns an upload into an object, and moves no data.
// Repeating it succeeds for as long as that object exists.
func (s Store) CompleteUpload(ctx context.Context, completion Completion) (Properties, error) {
	saved, err := s.concatenateParts(ctx, completion)
	// These are the errors of a retry whose first attempt has consumed the record and the parts.
	if errors.Is(err, s3error.NoSuchUpload) || errors.Is(err, s3error.InvalidPart) || errors.Is(err, s3error.OperationAborted) || errors.Is(err, client.ErrNotFound) {
		object, statErr := s.StatObject(ctx, completion.Name)
		if errors.Is(statErr, client.ErrUnavailable) {
			return Properties{}, statErr
		} else if statErr == nil && object.entry.Metadata[uploadIDKey] == completion.UploadID && object.ETag == computeMultipartETag(completion.Parts) {
			return object.Properties, s.confirmCompletion(ctx, completion.UploadID, object)
		}
	}
	return saved, err
}

func (s Store) concatenateParts(ctx context.Context, completion Completion) (Properties, error) {
	upload, err := s.GetUpload(ctx, completion.Name, completion.UploadID)
	if err != nil {
		return Properties{}, err
	}
	parts, err := s.ListParts(ctx, upload, 0, MaxPartNumber)
	if err != nil {
		return Properties{}, err
	}
	selected, unused, err := selectParts(parts, completion.Parts)
	if err != nil {
		return Properties{}, err
	}
	sum, err := completion.verifyContent(upload, selected)
	if err := cmp.Or(err, s.checkMultipartCopy(ctx, upload, selected)); err != nil {
		return Properties{}, err
	}
	headers, err := s.dropStaleMD5(ctx, upload)
	if err != nil {
		return Properties{}, err
	}
	saved := newProperties(computeMultipartETag(completion.Parts), sum, headers)
	attributes := saved.encodeAttributes()
	attributes.Metadata[uploadIDKey] = upload.ID
	// The empty record is a source too, so the upload ends in the same catalog change.
	sources := []exnode.File{upload.record}
	for _, part := range selected {
		sources = append(sources, part.entry.File)
		attributes.Mode &= part.getPermittedMode()
	}
	err = s.concatenateFiles(ctx, completion.Destination, sources, attributes)
	if err == nil {
		_ = s.removeParts(ctx, unused) // the object is saved, and retention removes what this leaves
		if completion.OnSelfCopy != nil && selected[0].Headers[sourcePositionHeader] != "" {
			completion.OnSelfCopy()
		}
	}
	return saved, err
}

// dropStaleMD5 returns the headers of upload, without an md5Header that is also that of the replaced object, since the parts may differ from that.
func (s Store) dropStaleMD5(ctx context.Context, upload Upload) (Headers, error) {
	stated, found := upload.Headers[md5Header]
	if !found {
		return upload.Headers, nil
	}
	replaced, err := s.StatObject(ctx, upload.Name)
	if errors.Is(err, s3error.NoSuchKey) || errors.Is(err, s3error.AccessDenied) {
		return upload.Headers, nil
	}
	if replaced.GetHeadersWithMD5()[md5Header] == stated {
		return upload.Headers.withoutMD5(), nil
	}
	return upload.Headers, err
}

func sumSizes(parts []Part) (size int64) {
	for _, part := range parts {
		size += part.Size
	}
	return size
}

// concatenateFiles first restores the replicas that sources lack, for their own k or that of destination.
func (s Store) concatenateFiles(ctx context.Context, destination Destination, sources []exnode.File, attributes exnode.Attributes) error {
	return s.writeObject(ctx, destination, 0, func(ifVersion *exnode.Version) error {
		minReplicas, err := s.getInheritedReplicas(ctx, destination.Name)
		resaveSources := func(unsaved map[exnode.ContentID]bool) error {
			return s.resaveFiles(ctx, sources, minReplicas, unsaved)
		}
		if err := cmp.Or(err, resaveSources(nil)); err != nil {
			return err
		}
		_, err = s.Client.Concatenate(ctx, sources, destination.getPath(), attributes, client.ConcatenateOptions{
			IfVersion: ifVersion, RequiredDirectory: destination.getBucketPath(), KeepMode: isPublic(attributes.Mode),
			KeepMinReplicas: s.Replicas == 0, ReplaceParts: resaveSources,
		})
		return err
	})
}

// selectParts divides parts, which are in order of number, by whether references name them.
func selectParts(parts []Part, references []PartReference) (selected, unused []Part, err error) {
	if len(references) == 0 {
		return nil, nil, s3error.MalformedXML.Errorf("the request lists no parts")
	}
	for index := 1; index < len(references); index++ {
		if previous, number := references[index-1].Number, references[index].Number; number <= previous {
			return nil, nil, s3error.InvalidPartOrder.Errorf("part %d follows part %d, expected ascending numbers", number, previous)
		}
	}
	for _, reference := range references {
		index := slices.IndexFunc(parts, func(part Part) bool { return part.Number == reference.Number })
		if index < 0 || parts[index].ETag != reference.ETag {
			return nil, nil, s3error.InvalidPart.Errorf("there is no part %d with ETag %q", reference.Number, reference.ETag)
		}
		part := parts[index]
		if reference.Checksum.Algorithm != "" && reference.Checksum != part.Checksum {
			return nil, nil, s3error.InvalidPart.Errorf("part %d does not have the %s checksum %q", part.Number, reference.Checksum.Algorithm, reference.Checksum.Value)
		}
		selected, unused, parts = append(selected, part), append(unused, parts[:index]...), parts[index+1:]
		if part.Size < minPartSize && len(selected) < len(references) {
			return nil, nil, s3error.EntityTooSmall.Errorf("part %d has %d bytes; every part but the last needs at least %d", part.Number, part.Size, minPartSize)
		}
	}
	return selected, append(unused, parts...), nil
}

// verifyContent compares the stated size and checksum with those of parts, and returns the object's checksum, if any.
func (c Completion) verifyContent(upload Upload, parts []Part) (checksum.Checksum, error) {
	size, sums := sumSizes(parts), make([]checksum.Part, len(parts))
	for index, part := range parts {
		sums[index] = checksum.Part{Checksum: part.Checksum, Size: part.Size}
	}
	if c.Size >= 0 && c.Size != size {
		return checksum.Checksum{}, s3error.InvalidRequest.Errorf("the parts have %d bytes, but x-amz-mp-object-size is %d", size, c.Size)
	}
	algorithm := cmp.Or(c.Checksum.Algorithm, upload.ChecksumAlgorithm)
	if algorithm == "" {
		return checksum.Checksum{}, nil
	}
	sum, err := checksum.Combine(algorithm, cmp.Or(c.ChecksumType, upload.ChecksumType), sums)
	if err == nil && c.Checksum.Algorithm != "" {
		err = sum.Verify(c.Checksum.Value)
	}
	return sum, err
}

// computeMultipartETag returns the MD5 of the parts' MD5s, and their count. Clients check it.
func computeMultipartETag(parts []PartReference) string {
	var sums []byte
	for _, part := range parts {
		sums, _ = hex.AppendDecode(sums, []byte(part.ETag)) // an invalid ETag matches no part
	}
	return fmt.Sprintf("%x-%d", md5.Sum(sums), len(parts))
}

package gateway

import (
	"cmp"
	"io"
	"net/http"
	"strconv"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/payload"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

// uploadElements describe an upload in a listing of uploads or of parts.
type uploadElements struct {
	Key                     string
	UploadID                string `xml:"UploadId"`
	Initiated, StorageClass string
	Initiator, Owner        ownerElement
	ChecksumAlgorithm       checksum.Algorithm `xml:",omitempty"`
	ChecksumType            checksum.Type      `xml:",omitempty"`
}

func encodeUpload(upload objectstore.Upload) uploadElements {
	return uploadElements{
		Key: upload.Key, UploadID: upload.ID, Initiated: formatTime(upload.StartTime), StorageClass: storageClass,
		Initiator: gatewayOwner, Owner: gatewayOwner, ChecksumAlgorithm: upload.ChecksumAlgorithm, ChecksumType: upload.ChecksumType,
	}
}

func (c *call) getUpload() (objectstore.Upload, error) {
	return c.store.GetUpload(c.ctx, c.name, c.query.Get("uploadId"))
}

func (c *call) getChecksumType() checksum.Type {
	return checksum.Type(c.request.Header.Get(checksum.TypeHeader))
}

func (c *call) createUpload() (err error) {
	upload := objectstore.Upload{Name: c.name}
	if upload.Headers, err = parseStoredHeaders(c.request.Header); err != nil {
		return err
	}
	if upload.ChecksumAlgorithm, err = c.parseChecksumAlgorithm(); err != nil {
		return err
	}
	if upload.ChecksumAlgorithm != "" {
		if upload.ChecksumType, err = upload.ChecksumAlgorithm.ResolveType(c.getChecksumType()); err != nil {
			return err
		}
		c.response.header.Set(checksum.AlgorithmHeader, string(upload.ChecksumAlgorithm))
		c.response.header.Set(checksum.TypeHeader, string(upload.ChecksumType))
	}
	uploadID, err := c.store.CreateUpload(c.ctx, upload)
	if err != nil {
		return err
	}
	return c.response.sendDocument("InitiateMultipartUploadResult", struct {
		objectstore.Name
		UploadID string `xml:"UploadId"`
	}{c.name, uploadID})
}

func (c *call) putPart() error {
	number, err := strconv.Atoi(c.query.Get("partNumber"))
	if err != nil || number < 1 || number > objectstore.MaxPartNumber {
		return s3error.InvalidArgument.Errorf("partNumber is %q, expected 1 to %d", c.query.Get("partNumber"), objectstore.MaxPartNumber)
	}
	upload, err := c.getUpload()
	if err != nil {
		return err
	}
	if c.isCopy() {
		return c.copyPart(upload, number)
	}
	content, err := c.openContent()
	if err != nil {
		return err
	}
	saved, err := c.store.PutPart(c.ctx, upload, number, content)
	if err == nil {
		c.describeSavedContent(saved)
	}
	return err
}

func (c *call) copyPart(upload objectstore.Upload, number int) error {
	source, err := c.openCopySource()
	if err != nil {
		return err
	}
	text := c.request.Header.Get(copySourceHeader + "-Range")
	byteRange := objectstore.Range{Length: source.Size}
	if text != "" {
		if byteRange = predictRange(text); text != "bytes="+formatBounds(byteRange) || byteRange.Length == 0 {
			return s3error.InvalidArgument.Errorf("x-amz-copy-source-range is %q, expected bytes=FIRST-LAST", text)
		} else if byteRange.Offset+byteRange.Length > source.Size {
			return s3error.InvalidRange.Errorf("x-amz-copy-source-range is %q, but the source has %d bytes", text, source.Size)
		}
	}
	return c.response.sendSlowDocument("CopyPartResult", func() (any, error) {
		saved, err := c.store.CopyPart(c.ctx, upload, number, source, byteRange, text != "")
		return encodeProperties(saved), err
	})
}

func (c *call) listParts() error {
	limit, limitErr := c.parsePageSize("max-parts")
	startAfter, err := parseCount("part-number-marker", c.query.Get("part-number-marker"), 0)
	if err := cmp.Or(limitErr, err); err != nil {
		return err
	}
	upload, err := c.getUpload()
	if err != nil {
		return err
	}
	parts, err := c.store.ListParts(c.ctx, upload, startAfter, limit+1)
	if err != nil {
		return err
	}
	type partElement struct {
		PartNumber int
		Size       int64
		propertyElements
	}
	document := struct {
		Bucket string
		uploadElements
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		Part                                             []partElement
	}{Bucket: upload.Bucket, uploadElements: encodeUpload(upload), PartNumberMarker: startAfter, MaxParts: limit, IsTruncated: limit > 0 && len(parts) > limit}
	for _, part := range parts[:min(limit, len(parts))] {
		document.Part = append(document.Part, partElement{part.Number, part.Size, encodeProperties(part.Properties)})
		document.NextPartNumberMarker = part.Number
	}
	return c.response.sendDocument("ListPartsResult", document)
}

func (c *call) abortUpload() error {
	upload, err := c.getUpload()
	if err != nil {
		return err
	}
	if err := c.store.AbortUpload(c.ctx, upload); err != nil {
		return err
	}
	c.response.sendStatus(http.StatusNoContent)
	return nil
}

func (c *call) completeUpload() error {
	completion, err := c.readCompletion()
	if err != nil {
		return err
	}
	scheme := "http://"
	if c.request.TLS != nil {
		scheme = "https://"
	}
	return c.response.sendSlowDocument("CompleteMultipartUploadResult", func() (any, error) {
		saved, err := c.store.CompleteUpload(c.ctx, completion)
		return struct {
			Location string
			objectstore.Name
			propertyElements
			ChecksumType checksum.Type `xml:",omitempty"`
		}{scheme + c.request.Host + sigv4.EscapePath(c.request.URL.Path), c.name, encodeProperties(saved), saved.Checksum.Type()}, err
	})
}

func (c *call) readCompletion() (objectstore.Completion, error) {
	// In this request, the checksum header describes the object and not the body.
	objectChecksum, checksumErr := checksum.ParseHeader(c.request.Header)
	size, sizeErr := parseCount("x-amz-mp-object-size", c.request.Header.Get("X-Amz-Mp-Object-Size"), -1)
	content, err := payload.NewRequestReader(c.request, c.chain, checksum.Checksum{})
	if err := cmp.Or(checksumErr, sizeErr, err); err != nil {
		return objectstore.Completion{}, err
	}
	parts, err := decodePartReferences(content)
	return objectstore.Completion{
		Destination: c.getDestination(), UploadID: c.query.Get("uploadId"), Parts: parts,
		Checksum: objectChecksum, ChecksumType: c.getChecksumType(), Size: int64(size), OnSelfCopy: c.recordSelfCopy,
	}, err
}

func decodePartReferences(content io.Reader) ([]objectstore.PartReference, error) {
	var document struct {
		Part []struct {
			PartNumber int
			ETag       string
			Others     []namedElement `xml:",any"`
		}
	}
	if err := decodeDocument(content, &document); err != nil {
		return nil, err
	}
	references := make([]objectstore.PartReference, len(document.Part))
	for index, part := range document.Part {
		sum, err := findChecksum(part.Others)
		if err != nil {
			return nil, err
		}
		references[index] = objectstore.PartReference{Number: part.PartNumber, ETag: unquoteETag(part.ETag), Checksum: sum}
	}
	return references, nil
}

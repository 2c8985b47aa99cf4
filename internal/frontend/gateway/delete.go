package gateway

import (
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const maxDeletionCount = 1000

func (c *call) deleteObject() error {
	header := c.request.Header
	precondition, err := deletionConditions{
		ETag: header.Get("If-Match"), Size: header.Get("X-Amz-If-Match-Size"), LastModifiedTime: header.Get("X-Amz-If-Match-Last-Modified-Time"),
		ifNoneMatch: header.Get("If-None-Match"), ifUnmodifiedSince: parseConditions(header, "").ifUnmodifiedSince,
	}.newPrecondition()
	if err != nil {
		return err
	}
	if err := c.checkNotSelfMove(c.name.Key); err != nil {
		return err
	}
	deletion := objectstore.Deletion{Key: c.name.Key, Precondition: precondition}
	results, err := c.store.DeleteObjects(c.ctx, c.name.Bucket, []objectstore.Deletion{deletion})
	if err != nil {
		return err
	}
	if results[0] == nil {
		c.response.sendStatus(http.StatusNoContent)
	}
	return results[0]
}

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Object  []struct {
		Key       string
		VersionID string `xml:"VersionId"`
		deletionConditions
		Unknown []struct{ XMLName xml.Name } `xml:",any"`
	}
}

// deletionConditions must all hold for an object to be deleted. An empty field is absent.
type deletionConditions struct {
	ETag, Size, LastModifiedTime string
	ifNoneMatch                  string
	ifUnmodifiedSince            time.Time
}

// newPrecondition returns nil if there is no condition. As in S3, the deletion of an absent key succeeds under any condition.
func (d deletionConditions) newPrecondition() (precondition objectstore.Precondition, err error) {
	if d == (deletionConditions{}) {
		return precondition, nil
	}
	size, hasSize := parsePosition(strings.TrimSpace(d.Size))
	if d.Size != "" && !hasSize {
		return nil, s3error.InvalidArgument.Errorf("the size condition is %q, expected a non-negative integer", d.Size)
	}
	modTime, err := http.ParseTime(d.LastModifiedTime)
	if err != nil && d.LastModifiedTime != "" {
		if modTime, err = time.Parse(time.RFC3339, d.LastModifiedTime); err != nil {
			return nil, s3error.InvalidArgument.Errorf("the modification time condition is %q, expected an HTTP or RFC 3339 date", d.LastModifiedTime)
		}
	}
	return func(current *objectstore.Object) error {
		switch {
		case current == nil:
			return nil
		case hasSize && current.Size != size:
			return s3error.PreconditionFailed.Errorf("key %q has %d bytes, but the condition is %d", current.Key, current.Size, size)
		case d.LastModifiedTime != "" && current.ModTime.Unix() != modTime.Unix():
			return s3error.PreconditionFailed.Errorf("key %q was modified at %s, but the condition is %s", current.Key, formatTime(current.ModTime), d.LastModifiedTime)
		}
		return conditions{ifMatch: d.ETag, ifNoneMatch: d.ifNoneMatch, ifUnmodifiedSince: d.ifUnmodifiedSince}.checkObject(*current, s3error.PreconditionFailed)
	}, nil
}

func (d deleteDocument) listDeletions() ([]objectstore.Deletion, error) {
	if len(d.Object) == 0 || len(d.Object) > maxDeletionCount {
		return nil, s3error.MalformedXML.Errorf("the request lists %d objects, expected 1 to %d", len(d.Object), maxDeletionCount)
	}
	deletions := make([]objectstore.Deletion, len(d.Object))
	for index, object := range d.Object {
		if object.VersionID != "" && object.VersionID != "null" {
			return nil, s3error.NotImplemented.Errorf("key %q has a VersionId, but versions are not implemented", object.Key)
		}
		if len(object.Unknown) > 0 { // it may be a condition
			return nil, s3error.MalformedXML.Errorf("key %q has the unknown element %s", object.Key, object.Unknown[0].XMLName.Local)
		}
		precondition, err := object.newPrecondition()
		if err != nil {
			return nil, err
		}
		deletions[index] = objectstore.Deletion{Key: object.Key, Precondition: precondition}
	}
	return deletions, nil
}

func (c *call) deleteObjects() error {
	content, err := c.openContent()
	if err != nil {
		return err
	}
	var request deleteDocument
	if err := decodeDocument(content, &request); err != nil {
		return err
	}
	deletions, err := request.listDeletions()
	if len(deletions) == 1 { // s5cmd moves with this operation
		err = c.checkNotSelfMove(deletions[0].Key)
	}
	if err != nil {
		return err
	}
	results, err := c.store.DeleteObjects(c.ctx, c.name.Bucket, deletions)
	if err != nil {
		return err
	}
	type deletedElement struct{ Key string }
	var document struct {
		Deleted []deletedElement
		Error   []errorDocument
	}
	for index, err := range results {
		if key := deletions[index].Key; err != nil {
			failure := convertError(err)
			document.Error = append(document.Error, errorDocument{Key: key, Code: failure.Code.Name, Message: failure.Message})
		} else if !request.Quiet {
			document.Deleted = append(document.Deleted, deletedElement{key})
		}
	}
	return c.response.sendDocument("DeleteResult", document)
}

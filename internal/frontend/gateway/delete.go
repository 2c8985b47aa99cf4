package gateway

import (
	"encoding/xml"
	"net/http"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const maxDeletionCount = 1000

func (c *call) deleteObject() error {
	deletion := objectstore.Deletion{Key: c.name.Key, Precondition: c.getDestination().Precondition}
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
		Key, ETag string
		VersionID string `xml:"VersionId"`
	}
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
		deletions[index] = objectstore.Deletion{Key: object.Key, Precondition: newPrecondition(object.ETag, "")}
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

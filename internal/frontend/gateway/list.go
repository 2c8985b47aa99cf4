package gateway

import (
	"encoding/base64"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

// maxPageSize is the default and the maximum number of keys, uploads or parts in a response.
const maxPageSize = 1000

// The gateway remembers up to maxListPositions positions of listings, each for maxPageInterval.
const (
	maxListPositions = 1 << 15
	maxPageInterval  = 24 * time.Hour
)

// lacksMarkerSuffix follows the key in the continuation token of a listing that has had no unfinished marker. No key has that byte.
const lacksMarkerSuffix = "\x00"

// listPosition is the start of a page.
type listPosition struct{ bucket, prefix, delimiter, startAfter string }

// keyEncoder applies the encoding-type parameter of a listing.
type keyEncoder struct {
	encodingType string
	err          error // set if a key could not be encoded
}

func (e *keyEncoder) encodeKey(key string) string {
	if e.encodingType != "" {
		return sigv4.EscapePath(key)
	}
	// Package xml would replace these characters, and so list a key that does not exist.
	if !utf8.ValidString(key) || strings.ContainsFunc(key, isInvalidInXML) {
		e.err = s3error.InvalidArgument.Errorf("key %q cannot be written in XML; list with encoding-type=url", key)
	}
	return key
}

func isInvalidInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
}

// listRequest has the parameters that all listings of keys share.
type listRequest struct {
	objectstore.ListQuery
	keyEncoder
}

func (c *call) parseListRequest(startParameter, limitParameter string) (*listRequest, error) {
	encodingType := c.query.Get("encoding-type")
	if encodingType != "" && encodingType != "url" {
		return nil, s3error.InvalidArgument.Errorf(`encoding-type is %q, expected "url"`, encodingType)
	}
	limit, err := c.parsePageSize(limitParameter)
	query := objectstore.ListQuery{Prefix: c.query.Get("prefix"), Delimiter: c.query.Get("delimiter"), StartAfter: c.query.Get(startParameter), Limit: limit}
	return &listRequest{query, keyEncoder{encodingType: encodingType}}, err
}

func (c *call) parsePageSize(parameter string) (int, error) {
	size, err := parseCount(parameter, c.query.Get(parameter), maxPageSize)
	return min(size, maxPageSize), err
}

type prefixElement struct{ Prefix string }

// listElements are the elements that all listings of keys share.
type listElements struct {
	Prefix         string
	Delimiter      string `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []prefixElement
}

func encodeListElements[T any](request *listRequest, page objectstore.Page[T]) listElements {
	elements := listElements{
		Prefix: request.encodeKey(request.Prefix), Delimiter: request.encodeKey(request.Delimiter),
		EncodingType: request.encodingType, IsTruncated: page.IsTruncated,
	}
	for _, prefix := range page.CommonPrefixes {
		elements.CommonPrefixes = append(elements.CommonPrefixes, prefixElement{request.encodeKey(prefix)})
	}
	return elements
}

func (c *call) sendListing(request *listRequest, rootName string, document any) error {
	if request.err != nil {
		return request.err
	}
	return c.response.sendDocument(rootName, document)
}

type objectElement struct {
	Key, ETag, LastModified string
	Size                    int64
	StorageClass            string
	Owner                   *ownerElement
}

// objectListElements are the elements that both versions of ListObjects share.
type objectListElements struct {
	Name    string
	MaxKeys int
	listElements
	Contents []objectElement
}

// listObjects returns a page, and the start key of the next one if there is one. It sets request.LacksMarker for that one.
func (c *call) listObjects(request *listRequest, includeOwner bool) (elements objectListElements, nextStart string, err error) {
	position := listPosition{c.name.Bucket, request.Prefix, request.Delimiter, request.StartAfter}
	if c.query.Get("continuation-token") == "" {
		request.LacksMarker = request.StartAfter != "" && !c.server.markedListings.Contains(position)
	}
	page, err := c.store.ListObjects(c.ctx, c.name.Bucket, request.ListQuery)
	if err != nil {
		return elements, "", err
	}
	elements = objectListElements{Name: c.name.Bucket, MaxKeys: request.Limit, listElements: encodeListElements(request, page)}
	for _, object := range page.Items {
		c.forgetSelfCopy(object.Key)
		element := objectElement{
			Key: request.encodeKey(object.Key), ETag: quoteETag(object.ETag), LastModified: formatTime(object.ModTime),
			Size: object.Size, StorageClass: storageClass,
		}
		if includeOwner {
			element.Owner = &gatewayOwner
		}
		elements.Contents = append(elements.Contents, element)
	}
	if page.IsTruncated {
		nextStart, position.startAfter = page.LastKey, page.LastKey
		if request.LacksMarker = !page.HasMarker && (request.LacksMarker || request.StartAfter == ""); !request.LacksMarker {
			c.server.markedListings.Add(position, struct{}{})
		}
	}
	return elements, nextStart, nil
}

func (c *call) listObjectsV1() error {
	request, err := c.parseListRequest("marker", "max-keys")
	if err != nil {
		return err
	}
	elements, nextStart, err := c.listObjects(request, true)
	if err != nil {
		return err
	}
	return c.sendListing(request, "ListBucketResult", struct {
		Marker     string
		NextMarker string `xml:",omitempty"`
		objectListElements
	}{request.encodeKey(request.StartAfter), request.encodeKey(nextStart), elements})
}

func (c *call) listObjectsV2() error {
	request, err := c.parseListRequest("start-after", "max-keys")
	if err != nil {
		return err
	}
	startAfter, token := request.encodeKey(request.StartAfter), c.query.Get("continuation-token")
	if token != "" {
		key, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return s3error.InvalidArgument.Errorf("continuation-token %q is not from a listing", token)
		}
		request.StartAfter, request.LacksMarker = strings.CutSuffix(string(key), lacksMarkerSuffix)
	}
	elements, nextStart, err := c.listObjects(request, c.query.Get("fetch-owner") == "true")
	if err != nil {
		return err
	}
	if elements.IsTruncated && request.LacksMarker {
		nextStart += lacksMarkerSuffix
	}
	return c.sendListing(request, "ListBucketResult", struct {
		StartAfter, NextContinuationToken string   `xml:",omitempty"`
		ContinuationToken                 []string // as in the request, even if it is empty
		KeyCount                          int
		objectListElements
	}{startAfter, base64.RawURLEncoding.EncodeToString([]byte(nextStart)), c.query["continuation-token"], len(elements.Contents) + len(elements.CommonPrefixes), elements})
}

func (c *call) listUploads() error {
	request, err := c.parseListRequest("key-marker", "max-uploads")
	if err != nil {
		return err
	}
	startAfterID := c.query.Get("upload-id-marker")
	page, err := c.store.ListUploads(c.ctx, c.name.Bucket, request.ListQuery, startAfterID)
	if err != nil {
		return err
	}
	document := struct {
		Bucket, KeyMarker, NextKeyMarker string
		UploadIDMarker                   string `xml:"UploadIdMarker"`
		NextUploadIDMarker               string `xml:"NextUploadIdMarker"`
		MaxUploads                       int
		listElements
		Upload []uploadElements
	}{
		Bucket: c.name.Bucket, KeyMarker: request.encodeKey(request.StartAfter), NextKeyMarker: request.encodeKey(page.LastKey),
		UploadIDMarker: startAfterID, MaxUploads: request.Limit, listElements: encodeListElements(request, page),
	}
	for _, upload := range page.Items {
		if upload.Key == page.LastKey {
			document.NextUploadIDMarker = upload.ID
		}
		upload.Key = request.encodeKey(upload.Key)
		document.Upload = append(document.Upload, encodeUpload(upload))
	}
	return c.sendListing(request, "ListMultipartUploadsResult", document)
}

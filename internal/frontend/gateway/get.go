package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// maxReadAttempts bounds how often a GET or HEAD starts over because its object was replaced before the first byte.
const maxReadAttempts = 5

func (c *call) headObject() error { return c.retryIfReplaced(c.sendHeaders) }

func (c *call) sendHeaders() error {
	object, err := c.store.HeadObject(c.ctx, c.name)
	// pyarrow compares no checksum. Its SDK aborts a HEAD after 3 s, whatever interim responses it gets.
	if err == nil && !c.server.config.SkipMD5 && !strings.Contains(c.request.UserAgent(), "aws-sdk-cpp/") {
		object, err = c.server.md5s.AddMD5(c.ctx, object, c.response.sendContinue)
	}
	if err != nil {
		return err
	}
	if _, err := c.describeObject(object); err != nil {
		return err
	}
	c.response.sendStatus(c.response.status)
	return nil
}

func (c *call) getObject() error { return c.retryIfReplaced(c.sendObject) }

func (c *call) retryIfReplaced(sendResponse func() error) error {
	for attempt := 1; ; attempt++ {
		err := sendResponse()
		if err == nil || convertError(err).Code != s3error.OperationAborted || c.response.state != stateUnsent || attempt == maxReadAttempts {
			return err
		}
		c.response.reset(http.StatusOK)
	}
}

func (c *call) sendObject() error {
	object, err := c.store.OpenObject(c.ctx, c.name, predictRange(c.request.Header.Get("Range")))
	if err != nil {
		return err
	}
	byteRange, err := c.describeObject(object)
	if err != nil {
		return err
	}
	return c.store.WriteRange(c.ctx, c.response, object, byteRange)
}

// describeObject sets the status and headers of a GET or HEAD response, and returns the range that they describe.
func (c *call) describeObject(object objectstore.Object) (objectstore.Range, error) {
	header := c.response.header
	header.Set("ETag", quoteETag(object.ETag))
	header.Set("Last-Modified", object.ModTime.Format(http.TimeFormat))
	c.setStoredHeaders(object.GetHeadersWithMD5())
	if err := parseConditions(c.request.Header, "").checkObject(object, s3error.NotModified); err != nil {
		return objectstore.Range{}, err
	}
	byteRange, isPartial, err := c.selectRange(object)
	if err != nil {
		return objectstore.Range{}, err
	}
	header.Set("Accept-Ranges", "bytes")
	header.Set("Content-Length", strconv.FormatInt(byteRange.Length, 10))
	if isPartial {
		c.response.status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %s/%d", formatBounds(byteRange), object.Size))
	} else if c.request.Header.Get(checksum.ModeHeader) == "ENABLED" {
		setChecksumHeaders(header, object.Checksum)
	}
	return byteRange, nil
}

func (c *call) selectRange(object objectstore.Object) (byteRange objectstore.Range, isPartial bool, err error) {
	text := c.request.Header.Get("Range")
	if number := c.query.Get("partNumber"); number != "" {
		// Part boundaries are not kept, so every object reads as one part.
		switch {
		case text != "":
			return byteRange, false, s3error.InvalidRequest.Errorf("the request has both Range and partNumber")
		case number != "1":
			return byteRange, false, s3error.InvalidPartNumber.Errorf("partNumber is %q, but the object has one part", number)
		}
		if strings.Contains(object.ETag, "-") {
			c.response.header.Set("X-Amz-Mp-Parts-Count", "1")
		}
		return objectstore.Range{Length: object.Size}, object.Size > 0, nil
	}
	// A date never matches: two contents can have the same modification time.
	if validator := c.request.Header.Get("If-Range"); validator != "" && !object.HasETag(unquoteETag(validator)) {
		text = ""
	}
	return parseRange(text, object.Size)
}

func formatBounds(byteRange objectstore.Range) string {
	return fmt.Sprintf("%d-%d", byteRange.Offset, byteRange.Offset+byteRange.Length-1)
}

// getObjectTagging answers that there are no tags. The AWS CLI asks before a multipart copy.
func (c *call) getObjectTagging() error {
	if _, err := c.store.HeadObject(c.ctx, c.name); err != nil {
		return err
	}
	return c.response.sendDocument("Tagging", struct{ TagSet struct{} }{})
}

package gateway

import (
	"net/url"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const copySourceHeader = "X-Amz-Copy-Source"

func (c *call) isCopy() bool { return c.request.Header[copySourceHeader] != nil }

func (c *call) putObject() error {
	headers, err := parseStoredHeaders(c.request.Header)
	if err != nil {
		return err
	}
	if c.isCopy() {
		return c.copyObject(headers)
	}
	content, err := c.openContent()
	if err != nil {
		return err
	}
	saved, err := c.store.PutObject(c.ctx, c.getDestination(), content, headers)
	if err == nil {
		c.describeSavedContent(saved)
	}
	return err
}

func (c *call) describeSavedContent(saved objectstore.Properties) {
	c.response.header.Set("ETag", quoteETag(saved.ETag))
	setChecksumHeaders(c.response.header, saved.Checksum)
}

func (c *call) copyObject(headers objectstore.Headers) error {
	algorithm, err := c.parseChecksumAlgorithm()
	if err != nil {
		return err
	}
	source, err := c.openCopySource()
	if err != nil {
		return err
	}
	setsHeaders := len(headers) > 0 // s5cmd sends REPLACE and no header with every move
	switch directive := c.request.Header.Get("X-Amz-Metadata-Directive"); directive {
	case "", "COPY":
		headers, setsHeaders = source.GetHeadersWithMD5(), false
	case "REPLACE":
	default:
		return s3error.InvalidArgument.Errorf("x-amz-metadata-directive is %q, expected COPY or REPLACE", directive)
	}
	if !setsHeaders {
		if err := c.getDestination().CheckPlainCopy(source, algorithm); err != nil {
			return err
		}
	}
	return c.response.sendSlowDocument("CopyObjectResult", func() (any, error) {
		saved, err := c.store.CopyObject(c.ctx, c.getDestination(), source, headers, algorithm)
		if err != nil {
			return nil, err
		}
		saved = c.store.LookUpArrivalTime(c.ctx, c.name, saved)
		if c.getDestination().IsNameOf(source) {
			c.recordSelfCopy()
		}
		return encodeProperties(saved), nil
	})
}

// parseChecksumAlgorithm returns the algorithm that the request asks the gateway to use, if any.
func (c *call) parseChecksumAlgorithm() (checksum.Algorithm, error) {
	if name := c.request.Header.Get(checksum.AlgorithmHeader); name != "" {
		return checksum.ParseAlgorithm(name)
	}
	return "", nil
}

func (c *call) openCopySource() (objectstore.Object, error) {
	name, err := parseCopySource(c.request.Header.Get(copySourceHeader))
	if err != nil {
		return objectstore.Object{}, err
	}
	source, err := c.store.OpenObject(c.ctx, name, predictRange(c.request.Header.Get(copySourceHeader+"-Range")))
	if err != nil {
		return objectstore.Object{}, err
	}
	return source, parseConditions(c.request.Header, copySourceHeader+"-").checkObject(source, s3error.PreconditionFailed)
}

func parseCopySource(text string) (objectstore.Name, error) {
	escapedPath, query, _ := strings.Cut(text, "?")
	if query != "" && query != "versionId=null" {
		return objectstore.Name{}, s3error.NotImplemented.Errorf("copy source %q has a query, but versions are not implemented", text)
	}
	sourcePath, err := url.QueryUnescape(escapedPath) // S3 decodes "+" as a space here
	if err != nil {
		return objectstore.Name{}, s3error.InvalidArgument.Errorf("copy source %q is not URL-encoded: %v", text, err)
	}
	name := objectstore.SplitName(sourcePath)
	return name, name.Validate()
}

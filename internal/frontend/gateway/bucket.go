package gateway

import (
	"math"
	"net/http"
	"strings"
)

func (c *call) listBuckets() error {
	limit, err := parseCount("max-buckets", c.query.Get("max-buckets"), math.MaxInt)
	if err != nil {
		return err
	}
	buckets, err := c.store.ListBuckets(c.ctx)
	if err != nil {
		return err
	}
	type bucketElement struct{ Name, CreationDate string }
	document := struct {
		Owner             ownerElement
		Buckets           struct{ Bucket []bucketElement }
		ContinuationToken string `xml:",omitempty"`
	}{Owner: gatewayOwner}
	lastName := c.query.Get("continuation-token")
	for _, bucket := range buckets {
		if bucket.Name <= lastName || !strings.HasPrefix(bucket.Name, c.query.Get("prefix")) {
			continue
		}
		if len(document.Buckets.Bucket) == limit {
			document.ContinuationToken = lastName
			break
		}
		document.Buckets.Bucket, lastName = append(document.Buckets.Bucket, bucketElement{bucket.Name, formatTime(bucket.ModTime)}), bucket.Name
	}
	return c.response.sendDocument("ListAllMyBucketsResult", document)
}

func (c *call) headBucket() error { return c.store.CheckBucket(c.ctx, c.name.Bucket) }

// createBucket ignores the body, which names a region.
func (c *call) createBucket() error {
	c.response.header.Set("Location", "/"+c.name.Bucket)
	return c.store.CreateBucket(c.ctx, c.name.Bucket)
}

func (c *call) deleteBucket() error {
	if err := c.store.DeleteBucket(c.ctx, c.name.Bucket); err != nil {
		return err
	}
	c.response.sendStatus(http.StatusNoContent)
	return nil
}

// getBucketLocation answers with the default region.
func (c *call) getBucketLocation() error { return c.sendEmptyConfiguration("LocationConstraint") }

// getBucketVersioning answers that versioning was never enabled.
func (c *call) getBucketVersioning() error {
	return c.sendEmptyConfiguration("VersioningConfiguration")
}

func (c *call) sendEmptyConfiguration(rootName string) error {
	if err := c.headBucket(); err != nil {
		return err
	}
	return c.response.sendDocument(rootName, struct{}{})
}

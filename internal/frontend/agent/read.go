package agent

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"syscall"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// handleFormat has a cluster ID, a content ID and a size. A handle names one version of a file to any
// agent of the cluster, wherever the file is moved. It grants nothing: the managers check the reader.
const handleFormat = "v1-%x-%d-%d"

func (c *call) formatHandle(entry client.Entry) string {
	if entry.Type != exnode.TypeFile {
		return ""
	}
	return fmt.Sprintf(handleFormat, c.ClusterID, uint64(entry.Content), entry.Size)
}

func (c *call) parseHandle(handle string) (entry client.Entry, _ error) {
	var clusterID uint64
	if _, err := fmt.Sscanf(handle, handleFormat, &clusterID, &entry.Content, &entry.Size); err != nil || clusterID != c.ClusterID {
		return entry, errnoError{syscall.ESTALE, fmt.Errorf("%q: handle %q is not of this cluster", c.path, handle)}
	}
	entry.Path, entry.Type = c.path, exnode.TypeFile
	return entry, nil
}

func (c *call) parseRange() (offset, length int64, err error) {
	if _, err := fmt.Sscanf(c.query.Get("range"), "%d,%d", &offset, &length); err != nil {
		return 0, 0, fmt.Errorf("%w: range %q: %w", client.ErrInvalid, c.query.Get("range"), err)
	}
	return offset, length, nil
}

// openFile describes a file that the caller may read. The range is the one that it expects to read first.
// With "content", the reply includes a file of at most one block, which any read would fetch whole.
func (c *call) openFile() error {
	offset, length, err := c.parseRange()
	if err != nil {
		return err
	}
	entry, err := c.findFile(offset, length)
	if err != nil {
		return err
	}
	if err := c.checkReadable(entry); err != nil {
		return err
	}
	reply := c.describeEntry(entry)
	reply.ResolvedPath = []byte(entry.Path)
	if c.query.Has("content") && entry.Size <= exnode.BlockSize {
		var content bytes.Buffer
		if _, err := c.copyRange(&content, entry, 0, entry.Size); err != nil {
			return err
		}
		reply.Content = content.Bytes()
	}
	return c.sendJSON(reply)
}

// findFile asks a name cache, which can answer for a regular file, or for a name that a directory lacks.
func (c *call) findFile(offset, length int64) (client.Entry, error) {
	if exnode.ValidatePath(c.path) == nil {
		if cache := c.names.recordLookup(c.path); cache != nil {
			entry, err := cache.Stat(c.ctx, c.path)
			if entry.Type == exnode.TypeFile && !entry.IsPlaceholder() || errors.Is(err, client.ErrUnavailable) {
				return entry, err
			}
			if errors.Is(err, client.ErrNotFound) {
				if parent, _ := cache.Stat(c.ctx, path.Dir(c.path)); parent.Type == exnode.TypeDirectory {
					return entry, err
				}
			}
		}
	}
	return c.findEntry(c.path, client.LookupOptions{
		FollowLast: true, IncludeMarkers: !c.query.Has("partial"), IncludeExtents: true, Offset: offset, Length: length,
	})
}

// checkReadable opens the entry, which also leaves its extents in the read cache.
func (c *call) checkReadable(entry client.Entry) error {
	if entry.Type == exnode.TypeDirectory {
		return newPathError(c.path, syscall.EISDIR)
	}
	file, err := c.Client.OpenEntry(c.ctx, entry)
	if err != nil {
		return cmp.Or(c.checkFinished(entry), err)
	}
	return file.Close()
}

func (c *call) checkFinished(entry client.Entry) error {
	if err := client.CheckFinished(entry); err != nil && !c.query.Has("partial") {
		return fmt.Errorf("%w; partial=True reads what is saved", err)
	}
	return nil
}

// readRange sends a range, which must lie within the file. A failure after the first
// byte cuts the response short. The caller then asks for the rest, and so gets the error.
func (c *call) readRange() error {
	offset, length, err := c.parseRange()
	if err != nil {
		return err
	}
	entry, err := c.parseHandle(c.query.Get("handle"))
	if err != nil {
		return err
	}
	c.response.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	written, err := c.copyRange(c.response, entry, offset, length)
	if err != nil && written > 0 {
		_ = http.NewResponseController(c.response).Flush() // the caller needs the progress
		panic(http.ErrAbortHandler)
	}
	return err
}

func (c *call) copyRange(output io.Writer, entry client.Entry, offset, length int64) (written int64, _ error) {
	file, err := c.Client.OpenEntry(c.ctx, entry)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	written, err = file.WriteRange(output, offset, length)
	return written, refineError(err, client.ErrNotFound, syscall.ESTALE) // zarr would take ENOENT for a chunk of zeros
}

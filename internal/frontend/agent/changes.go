package agent

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	// maxBufferedWriteBytes bounds a body that is kept in memory, so that it can be saved again at another path.
	maxBufferedWriteBytes = 4 << 20
	// unclosedNameTrailer, if it ends a body, has the percent-encoded name under which that is saved instead of at the request's path.
	unclosedNameTrailer = "Unclosed-Name"
)

var (
	errPathHasSymlink      = errors.New("the path has a symlink")
	errDestinationIsSource = errors.New("the destination is the source")
)

// writeFile saves the body, if that arrives whole. A short one is sent to depots while its path is being
// resolved, which saves two round trips. It is committed at that path only if there is no symlink in it.
func (c *call) writeFile() error {
	resolve := sync.OnceValues(func() (string, error) { return c.resolveDestination(c.path, c.query.Get("mode") != "xb") })
	saveAt := func(destination string, input io.Reader) error {
		return c.saveStream(destination, input, func() (exnode.Attributes, error) {
			if resolved, err := resolve(); resolved != destination {
				return exnode.Attributes{}, cmp.Or(err, errPathHasSymlink)
			}
			attributes := exnode.Attributes{Mode: 0o600 | c.getPermissions()&0o044, ModTime: time.Now()}
			if name, _ := url.PathUnescape(c.trailer.Get(unclosedNameTrailer)); name != "" {
				return attributes, c.divertUnclosed(name)
			}
			return attributes, nil
		})
	}
	input := c.body
	if size := c.getSizeHint(); size > 0 && size <= maxBufferedWriteBytes {
		var consumed bytes.Buffer
		go func() { _, _ = resolve() }() // later calls get the result
		err := saveAt(path.Clean(c.path), io.TeeReader(input, &consumed))
		if resolved, _ := resolve(); resolved == path.Clean(c.path) {
			return err
		}
		input = io.MultiReader(&consumed, input)
	}
	destination, err := resolve()
	if err != nil {
		return err
	}
	return saveAt(destination, input)
}

// divertUnclosed has the body saved beside the request's path. It is private, because the file that it would have replaced may be.
func (c *call) divertUnclosed(name string) error {
	destination, err := c.resolveDestination(c.path[:strings.LastIndexByte(c.path, '/')+1]+name, false)
	return cmp.Or[error](err, &client.Diversion{Path: destination, Attributes: exnode.Attributes{Mode: 0o600, ModTime: time.Now()}})
}

// getPermissions returns the query's octal "permissions", or 0777 if it has none.
func (c *call) getPermissions() fs.FileMode {
	permissions, _ := strconv.ParseUint(cmp.Or(c.query.Get("permissions"), "777"), 8, 32) // zero if it is malformed
	return fs.FileMode(permissions)
}

func (c *call) getSizeHint() int64 {
	size, _ := strconv.ParseInt(c.query.Get("size"), 10, 64) // zero if it is unknown
	return size
}

// saveStream applies the query's "mode", which is that of Python's open. An append requires
// the content that "handle" names, if the query has one, or no file if that is empty.
func (c *call) saveStream(destination string, input io.Reader, getAttributes func() (exnode.Attributes, error)) error {
	c.names.dropTree(destination)
	mode := c.query.Get("mode")
	options := client.PutStreamOptions{Options: client.PutOptions{KeepMode: true}, SizeHint: c.getSizeHint(), GetAttributes: getAttributes}
	if mode != "wb" {
		options.IfVersion = new(exnode.Version)
	}
	if mode == "ab" {
		handle := ""
		if file, err := c.Client.OpenPartial(c.ctx, destination); err == nil {
			defer file.Close()
			if err := c.checkFinished(file.Entry()); err != nil { // the result would lose the mark
				return err
			}
			input, options.IfVersion = io.MultiReader(file, input), new(file.Entry().Version)
			options.SizeHint += file.Entry().Size
			handle = c.formatHandle(file.Entry())
		} else if !errors.Is(err, client.ErrNotFound) {
			return c.explainTypeConflict(err, destination)
		}
		if c.query.Has("handle") && c.query.Get("handle") != handle {
			return fmt.Errorf("%w: %q has changed since it was opened for appending", client.ErrConflict, c.path)
		}
	}
	_, err := c.Client.PutStream(c.ctx, input, destination, options)
	if errors.As(err, new(*client.Diversion)) {
		return nil
	} else if mode == "xb" && (errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrPrecondition)) {
		if _, statErr := c.Client.Stat(c.ctx, destination); statErr == nil {
			return newPathError(c.path, syscall.EEXIST)
		}
	}
	return c.explainTypeConflict(err, destination)
}

// explainTypeConflict distinguishes a destination that is a directory from one that is, or lies below, a file.
func (c *call) explainTypeConflict(err error, destination string) error {
	if !errors.Is(err, client.ErrPrecondition) {
		return err
	}
	if entry, _ := c.Client.Stat(c.ctx, destination); entry.Type == exnode.TypeDirectory {
		return errnoError{syscall.EISDIR, err}
	}
	return errnoError{syscall.ENOTDIR, err}
}

func (c *call) copyFile() error {
	source, err := c.findListedEntry(c.path, true)
	if err != nil {
		return err
	}
	return c.copyEntry(source, c.query.Get("destination"))
}

// copyEntry copies from depot to depot. For a directory, it creates an empty one that is no more open.
func (c *call) copyEntry(source client.Entry, destination string) error {
	destination, err := c.resolveDestination(destination, true)
	if err != nil || destination == source.Path {
		return err
	}
	if source.Mode, err = c.Client.GetCopyMode(c.ctx, source, destination); err != nil {
		return err
	}
	if source.Type == exnode.TypeDirectory {
		_, err = c.createDirectory(destination, source.Mode)
	} else if err = c.checkReadable(source); err == nil {
		source.ModTime = time.Now()
		isPublic := source.Mode&0o004 != 0
		_, err = c.Client.Copy(c.ctx, source, destination, client.PutOptions{KeepMode: isPublic})
		err = refineError(err, client.ErrNotFound, syscall.ESTALE) // the source did exist
	}
	return c.explainTypeConflict(err, destination)
}

// moveEntry renames a file, symlink or tree. With "into", a destination that is a directory receives it under its own name.
func (c *call) moveEntry() error {
	source, err := c.findSavedEntry()
	if err != nil {
		return err
	}
	destination, _, err := c.Client.MoveToResolvedDestination(c.ctx, source.Path, func() (string, bool, error) {
		destination, isImplied, err := c.resolveMoveDestination(source.Path)
		if err == nil && destination == source.Path {
			err = errDestinationIsSource
		}
		return destination, isImplied, err
	})
	switch {
	case errors.Is(err, errDestinationIsSource):
		return nil
	case destination == "": // it was not resolved
		return err
	}
	return c.explainTypeConflict(err, destination)
}

// resolveMoveDestination returns the exact new path of source; see [client.Client.MoveToResolvedDestination].
func (c *call) resolveMoveDestination(source string) (destination string, isImplied bool, err error) {
	destination, err = c.resolveDestination(c.query.Get("destination"), false)
	if err != nil || destination == source {
		return destination, false, err
	}
	switch existing, err := c.findTarget(destination); {
	case err != nil || existing.Type != exnode.TypeDirectory:
		return destination, false, err
	case existing.Path != source && c.query.Has("into"):
		return path.Join(existing.Path, path.Base(source)), true, nil
	default:
		return existing.Path, false, nil
	}
}

// findSavedEntry returns the entry that a move or removal changes. A name that is only listed, as a result of glob may be, is unfinished.
func (c *call) findSavedEntry() (client.Entry, error) {
	entry, err := c.findEntry(c.path, client.LookupOptions{})
	if errors.Is(err, client.ErrNotFound) {
		if listed, _ := c.findListedEntry(c.path, false); listed.IsPlaceholder() {
			return entry, client.CheckFinished(listed)
		}
	}
	return entry, err
}

// removeEntry moves an entry to the trash. It is unlink(2), or with "directory" rmdir(2), or with "recursive" rm -r.
// With "restorable" it sends a [removalReply].
func (c *call) removeEntry() error {
	entry, err := c.findSavedEntry()
	switch isDirectory := entry.Type == exnode.TypeDirectory; {
	case err != nil:
		return err
	case !isDirectory && c.query.Has("directory"):
		return newPathError(c.path, syscall.ENOTDIR)
	case isDirectory && !c.query.Has("directory") && !c.query.Has("recursive"):
		return newPathError(c.path, syscall.EISDIR)
	}
	_, err = c.Client.Remove(c.ctx, entry.Path, client.RemoveOptions{Recursive: c.query.Has("recursive"), ExpectedType: entry.Type})
	if err == nil && c.query.Has("restorable") {
		return c.sendJSON(removalReply{Path: []byte(entry.Path), TrashID: c.findTrashID(entry)})
	}
	return refineError(err, client.ErrPrecondition, syscall.ENOTEMPTY)
}

// makeDirectory also creates missing parents. With "exclusive", the directory must be new.
// With "permissions", in octal, a new directory is no more open than that mode, and with "restrict" neither is an existing one.
func (c *call) makeDirectory() error {
	directory, err := c.resolveDestination(c.path, false)
	if err != nil {
		return err
	}
	permissions := c.getPermissions()
	_, err = c.Client.Stat(c.ctx, directory)
	if errors.Is(err, client.ErrNotFound) {
		if isNew, err := c.createDirectory(directory, permissions); isNew || err != nil {
			return refineError(err, client.ErrPrecondition, syscall.ENOTDIR)
		}
	} else if err != nil {
		return err
	}
	existing, err := c.findTarget(directory)
	if err == nil && (c.query.Has("exclusive") || existing.Type != exnode.TypeDirectory) {
		return newPathError(c.path, syscall.EEXIST)
	} else if err == nil && c.query.Has("restrict") && existing.Mode&0o055&^permissions != 0 {
		return c.restrictDirectory(existing.Path, permissions)
	}
	return err
}

func (c *call) createDirectory(directory string, permissions fs.FileMode) (isNew bool, err error) {
	if isNew, err = c.Client.MakeDirectory(c.ctx, directory, nil); isNew && err == nil && permissions&0o055 != 0o055 {
		err = c.restrictDirectory(directory, permissions)
	}
	return isNew, err
}

// restrictDirectory removes the read and search bits of the group and others that permissions lacks.
// It adds no bit, because a directory that is recreated can be more private than the default.
func (c *call) restrictDirectory(directory string, permissions fs.FileMode) error {
	var clauses []string
	for bit, clause := range map[fs.FileMode]string{0o040: "g-r", 0o010: "g-x", 0o004: "o-r", 0o001: "o-x"} {
		if permissions&bit == 0 {
			clauses = append(clauses, clause)
		}
	}
	_, err := c.Client.ChangeAccess(c.ctx, directory, client.AccessChange{Mode: strings.Join(clauses, ",")})
	return err
}

// findTarget returns the entry that remotePath leads to, or a zero one if it leads to none.
func (c *call) findTarget(remotePath string) (client.Entry, error) {
	entry, err := c.findEntry(remotePath, client.LookupOptions{FollowLast: true})
	if err != nil && (getErrno(err) == syscall.ENOENT || getErrno(err) == syscall.ELOOP) {
		return client.Entry{}, nil
	}
	return entry, err
}

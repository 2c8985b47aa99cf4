package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
)

// errorReply has the arguments of Python's OSError.
type errorReply struct {
	Errno   syscall.Errno `json:"errno"`
	Message string        `json:"message"`
}

// optionNames replaces the flags that the client's errors name by Python's arguments.
var optionNames = strings.NewReplacer(
	"add --follow-local-links", "pass follow_local_links=True", "--inplace", "inplace=True", "--partial", "partial=True",
)

func newErrorReply(errno syscall.Errno, err error) errorReply {
	return errorReply{errno, optionNames.Replace(err.Error())}
}

// errnoError is an error whose number is more exact than its kind implies.
type errnoError struct {
	errno syscall.Errno
	error
}

func newPathError(remotePath string, errno syscall.Errno) error {
	return errnoError{errno, fmt.Errorf("%q: %w", remotePath, errno)}
}

// refineError gives err the number errno if it is of the given kind.
func refineError(err, kind error, errno syscall.Errno) error {
	if errors.Is(errorkind.GetKind(err), kind) {
		return errnoError{errno, err}
	}
	return err
}

var errnosByKind = map[error]syscall.Errno{
	client.ErrInvalid: syscall.EINVAL, client.ErrNotFound: syscall.ENOENT, client.ErrPermission: syscall.EACCES,
	client.ErrRefused: syscall.ENOSPC, client.ErrConflict: syscall.ESTALE, client.ErrUnavailable: syscall.EHOSTUNREACH,
}

func getErrno(err error) syscall.Errno {
	if exact, ok := errors.AsType[errnoError](err); ok {
		return exact.errno
	}
	if errors.As(err, new(*client.UnfinishedError)) {
		return syscall.ENODATA
	}
	if errors.As(err, new(*client.MissingExtentsError)) {
		return syscall.EIO
	}
	return cmp.Or(errnosByKind[errorkind.GetKind(err)], syscall.EIO)
}

func (c *call) sendError(err error) {
	c.response.Header().Del("Content-Length")
	c.response.WriteHeader(http.StatusInternalServerError)
	_ = c.sendJSON(newErrorReply(getErrno(err), err)) // fails only if the caller is gone
}

package transport

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/suvela/depotfs/internal/rpc/messagesize"
)

// envelopePrefixBytes precede the message in every protocol but Connect's unary one.
const envelopePrefixBytes = 5

// checkedBody is the body of an RPC. It passes the whole body to check before it returns any of it.
type checkedBody struct {
	io.ReadCloser
	check   func(body []byte) error
	content *bytes.Reader
	err     error
}

func (b *checkedBody) Read(buffer []byte) (int, error) {
	if b.content == nil {
		var body []byte
		if body, b.err = io.ReadAll(io.LimitReader(b.ReadCloser, largestRequestBytes+envelopePrefixBytes)); b.err == nil {
			b.err = b.check(body)
		}
		b.content = bytes.NewReader(body)
	}
	if b.err != nil {
		return 0, b.err
	} else if b.content.Len() > 0 {
		return b.content.Read(buffer)
	}
	b.content.Reset(nil)
	return b.ReadCloser.Read(buffer) // the handler refuses a body that has more
}

// limitExpansion makes a member's RPC fail before it is decoded, unless the caller's share has room for any unusual decoded size.
func (g *overloadGuard) limitExpansion(request *http.Request, caller string) (release func()) {
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(request.URL.Path, "/"), "/", ".")))
	method, isRPC := descriptor.(protoreflect.MethodDescriptor)
	releaseExcess := func() {}
	if !isRPC || GetPeer(request.Context()).Role == "" {
		return releaseExcess
	}
	request.Body = &checkedBody{ReadCloser: request.Body, check: func(body []byte) error {
		excessBytes := estimateExcess(method.Input(), request.Header.Get("Content-Type"), body)
		if excessBytes <= smallRequestBytes {
			return nil
		} else if excessBytes > largestRequestBytes {
			return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request has too many elements for its %d bytes; split it", len(body)))
		}
		acquired := g.shares.bufferBytes.TryAcquire(caller, excessBytes)
		if acquired == nil {
			return g.newOverloadError("memory", caller)
		}
		releaseExcess = acquired
		return nil
	}}
	return func() { releaseExcess() }
}

func estimateExcess(input protoreflect.MessageDescriptor, contentType string, body []byte) int64 {
	switch mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";"); {
	case strings.Contains(mediaType, "json"):
		return messagesize.EstimateJSONExcess(body)
	case strings.Contains(mediaType, "/proto"):
		return messagesize.EstimateExcess(input, body)
	default:
		return messagesize.EstimateExcess(input, body[min(len(body), envelopePrefixBytes):])
	}
}

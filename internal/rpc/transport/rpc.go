package transport

import "connectrpc.com/connect"

// WithoutCompression is an option of every RPC client. Keys and digests do not compress.
func WithoutCompression() connect.ClientOption {
	return connect.WithAcceptCompression("gzip", nil, nil)
}

// NewHandlerOptions returns the options of every RPC handler: a limit on the request size, and no compression.
func NewHandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
}

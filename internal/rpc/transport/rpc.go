package transport

import "connectrpc.com/connect"

// RepeatedAttemptHeader marks a call that comes back to a manager because no other one has answered it.
const RepeatedAttemptHeader = "Depotfs-Repeated-Attempt"

// WithoutCompression is an option of every RPC client. Keys and digests do not compress.
func WithoutCompression() connect.ClientOption {
	return connect.WithAcceptCompression("gzip", nil, nil)
}

// NewHandlerOptions returns the options of every RPC handler: a limit on the request size, and no compression.
func NewHandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
}

// LeaderHeader has, in a manager's response, the address of the manager that it takes for the leader.
const LeaderHeader = "Depotfs-Leader"

// MemberHeader occurs in a manager's response once for each member of its group, with the address, a space and the site.
const MemberHeader = "Depotfs-Member"

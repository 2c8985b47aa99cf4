package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// The list of nodes is fetched when a request names an unknown address, and in the background once it is old.
const minNodeListAge, maxNodeListAge = time.Second, time.Minute

// relay connects clients that reach only their own site to the cluster's other nodes.
type relay struct {
	server    *Server
	ctx       context.Context // ends the tunnels, which the HTTP server does not track
	listNodes func() (*pb.ListNodesResponse, error)

	nodes                        atomic.Pointer[pb.ListNodesResponse]
	missRefresh, periodicRefresh rate.Sometimes
}

// EnableRelay makes the depot relay to the nodes that listNodes returns. Call it before Serve, with the same ctx.
func (s *Server) EnableRelay(ctx context.Context, listNodes func() (*pb.ListNodesResponse, error)) {
	r := &relay{server: s, ctx: ctx, listNodes: listNodes}
	r.missRefresh.Interval, r.periodicRefresh.Interval = minNodeListAge, maxNodeListAge
	s.mux.Handle("CONNECT "+transport.RelayPath, newHandler(r.serveTunnel))
}

// refreshNodes keeps the previous list while no manager answers.
func (r *relay) refreshNodes() {
	if nodes, err := r.listNodes(); err == nil {
		r.nodes.Store(nodes)
	}
}

func (r *relay) findNode(address string) *pb.ListNodesResponse_Node {
	nodes := r.nodes.Load().GetNodes()
	if index := slices.IndexFunc(nodes, func(node *pb.ListNodesResponse_Node) bool { return node.GetAddress() == address }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// authorizeTunnel admits a member to any node, and a caller with a ticket to the managers.
func (r *relay) authorizeTunnel(request *http.Request) (*pb.ListNodesResponse_Node, error) {
	isMember := transport.GetPeer(request.Context()).Role != ""
	if !isMember && !r.server.config.Dialer.Credentials.AcceptsRelayTicket(request.Header.Get(transport.RelayTicketHeader)) {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("a cluster certificate or a valid relay ticket is required"))
	}
	if r.findNode(request.Host) == nil {
		r.missRefresh.Do(r.refreshNodes)
	} else {
		r.periodicRefresh.Do(func() { go r.refreshNodes() })
	}
	switch node := r.findNode(request.Host); {
	case r.nodes.Load() == nil:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no manager has sent the list of nodes"))
	case node == nil || !isMember && !node.GetIsManager():
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%q is not a node that the caller may connect to", request.Host))
	default:
		return node, nil
	}
}

// dialNode connects only to an IP address and port at which a node has just answered. A lender can announce any address,
// only this host knows where a name or a loopback address leads from here, and another service may take a stopped node's port.
func (r *relay) dialNode(ctx context.Context, node *pb.ListNodesResponse_Node) (net.Conn, error) {
	dialer, role := r.server.config.Dialer, identity.RoleDepot
	if node.GetIsManager() {
		role = identity.RoleManager
	}
	conn, err := dialer.DialSocket(ctx, node.GetAddress(), node.GetIsManager())
	if err != nil {
		return nil, err
	}
	socketAddress := conn.RemoteAddr().String()
	if dialer.VerifyNode(ctx, conn, role) != nil { // the error may quote the reply of a foreign service
		return nil, fmt.Errorf("%q does not answer as a %s of this cluster", node.GetAddress(), role)
	}
	return dialer.DialSocket(ctx, socketAddress, node.GetIsManager())
}

func (r *relay) serveTunnel(writer http.ResponseWriter, request *http.Request) error {
	node, err := r.authorizeTunnel(request)
	if err != nil {
		return err
	}
	target, err := r.dialNode(request.Context(), node)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer target.Close()
	caller, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	defer caller.Close()
	_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n") // after a failure, the copies fail too
	ctx, cancel := context.WithCancel(r.ctx)
	copyBytes := func(destination io.Writer, source io.Reader) {
		defer cancel()
		_, _ = io.Copy(destination, io.TeeReader(source, progressWriter(func(byteCount int) error {
			traffic := &r.server.traffic
			return cmp.Or(traffic.inbound.waitForBytes(ctx, byteCount, func() {}), traffic.outbound.waitForBytes(ctx, byteCount, func() {}))
		})))
	}
	go copyBytes(target, buffered)
	go copyBytes(caller, target)
	<-ctx.Done()
	return nil
}

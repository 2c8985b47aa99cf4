package depot

import (
	"errors"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A hop watches only its successor, and relays the events of all later hops.
// If the successor fails or stalls, the hop says so and goes on with its own copy.

func (h *storeHop) openNextHop() {
	if len(h.options.Next) == 0 {
		return
	}
	options := h.options
	options.Hop, options.Next, options.Coordinator = options.Hop+1, options.Next[1:], exnode.Depot{}
	h.transfer.setActivity(depotclient.ActivityForwarding)
	var err error
	h.next, err = h.server.peers.OpenStream(h.transfer.ctx, depotclient.StreamRequest{
		Depot: h.options.Next[0], Options: options, BodySize: h.body.size, OnEvent: h.sendEvent,
	})
	if err != nil {
		h.sendFailure(options.Hop, err)
	}
}

func (h *storeHop) forwardBytes(data []byte) {
	if len(data) == 0 || h.next == nil {
		return
	}
	h.transfer.setActivity(depotclient.ActivityForwarding)
	if err := h.transfer.waitForBandwidth(h.transfer.shaper.outbound, len(data)); err != nil {
		h.abortNextHop() // the request has ended, and the next hop must not get a body with a gap
		h.next = nil
	} else if _, err := h.next.Write(data); err != nil {
		h.waitForNextHop()
	}
}

func (h *storeHop) waitForNextHop() {
	if h.next == nil {
		return
	}
	h.transfer.setActivity(depotclient.ActivityForwarding)
	if err := h.next.Wait(); err != nil {
		h.sendFailure(h.options.Hop+1, err)
	}
	h.next = nil
}

func (h *storeHop) abortNextHop() {
	if h.next != nil {
		h.next.Abort()
	}
}

func (h *storeHop) sendFailure(failedHop int, err error) {
	h.sendEvent(&pb.StoreEvent{Hop: uint32(failedHop), Failure: encodeFailure(err)})
}

func encodeFailure(err error) *pb.DepotFailure {
	return &pb.DepotFailure{Message: strings.ToValidUTF8(err.Error(), "?"), Stalled: errors.Is(err, depotclient.ErrStalled)}
}

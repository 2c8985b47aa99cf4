package download

import (
	"math/bits"
	"sync"
	"weak"
)

// windowRoundTrips is three times what a request on a new connection takes, so that the goodput can double meanwhile.
const windowRoundTrips = 32

// resizeBuffers makes the memory for buffers follow the bandwidth-delay product.
func (e *Engine) resizeBuffers() {
	e.buffers.SetDemand(int64(e.flow.GetGoodput() * e.flow.GetRoundTrip().Seconds() * windowRoundTrips))
}

// bufferPools holds buffers by the base 2 logarithm of their capacity. At
// gigabytes per second, clearing and collecting new buffers would cost as much as hashing.
// The pointers are weak, so that buffers of a size that is no longer in demand do not count as live heap.
var bufferPools [bits.UintSize]sync.Pool

// getBufferCapacity returns the memory that acquireBuffer takes for length > 0 bytes.
func getBufferCapacity(length int64) int64 { return 1 << bits.Len(uint(length-1)) }

// acquireBuffer returns a buffer of length > 0 bytes, with arbitrary content.
func acquireBuffer(length int64) []byte {
	sizeClass := bits.Len(uint(length - 1))
	for pooled := bufferPools[sizeClass].Get(); pooled != nil; pooled = bufferPools[sizeClass].Get() {
		if buffer := pooled.(weak.Pointer[[]byte]).Value(); buffer != nil {
			return (*buffer)[:length]
		}
	}
	return make([]byte, length, 1<<sizeClass)
}

func releaseBuffer(buffer []byte) {
	bufferPools[bits.Len(uint(cap(buffer)-1))].Put(weak.Make(&buffer)) //nolint:staticcheck // a weak.Pointer is pointer-shaped
}

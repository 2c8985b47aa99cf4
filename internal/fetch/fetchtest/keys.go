package fetchtest

import "github.com/suvela/depotfs/exnode"

// StoreAllocation makes every depot serve data under a key that the caller has chosen.
func (n *Network) StoreAllocation(key exnode.ReadKey, data []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.allocations[key] = allocation{data: data, corruptBlock: -1}
}

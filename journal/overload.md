# Sharing a node among clients

**Problem.** With a descriptor limit of 1,024, 3,300 idle clients took every descriptor, and managers exited when Pebble next opened a file.

| Option | Verdict |
|---|---|
| Lower the listener's limit | Files are safe, but peers and renewal wait in the same accept queue as the clients |
| A second port for nodes | Every firewall and every released depot would have to change |
| A fixed number of connections for each user | Too few for one fast client on a lossy path, or too many for 300 users |
| **Always accept, and evict from whoever holds the most** | Built; the others were only considered. No limit binds until the node is full |

The caller is known only after the handshake, so an eighth of the slots is kept for connections without a request. Evicting those at once would let
a burst of clients abort a manager's handshake again and again. They are safe for 0.5 s, during which the kernel's accept queue holds the rest.

Memory is charged by `Content-Length` before the body is read. Charging as it is read would let requests that each hold a part wait for one another.

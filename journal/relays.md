# Hosts that reach only their own site

A compute node could not save, because every command starts at a manager. Clients now tunnel through a depot of their site. Only the chosen
designs were built; the others were rejected by reasoning. Throughput through a relay has not been measured.

| Question | Chosen | Rejected |
|---|---|---|
| When to relay | Only while no manager at another site has accepted a TCP connection | After any slow dial: an ordinary host would relay under load, and for each dead depot |
| Where a depot may connect | A list that it fetches from a manager on demand | The list in heartbeat replies: 1,000 addresses to 1,000 depots at each change. A TLS handshake as proof: a member could forward it to a real node from any host |
| Login | A ticket in the token, signed by the authority | Relaying for anyone |
| Where clients keep the relays | A file beside the credentials | The configuration: released programs refuse unknown fields. Hints: a new host has none |
| A failing proxy | Try without it | Failing as curl does: many sites set a proxy that allows only port 443 |

The first version hid a proxy's 407 behind "no reply", because the direct attempt outlasted the command's timeout. The first failure is now logged at once.

A paused relay failed a `put` with exit 4 in 3 of 5 runs, although the site had another. Its kernel kept the pooled tunnels open, and each timeout was charged to the
depot at the far end. A client now probes a relay whose tunnels have been silent for a second after a write, and closes them all if that fails.
With that, 14 of 14 such puts of 100 MiB succeeded, in 5 to 10 s.

# Dashboard and cluster metrics

Figures are from a local cluster of 1,000 depots with a file of 450,000 extents and 200,000 small files, on a shared 32-core
machine at a load average of 60 to 115.

## Aggregating an exNode

The file has 1.35 million replicas, each with a read key that the browser must not get. The dashboard streams them into a grid of
128 columns and renders it with html/template. The page is under 100 kB and the process peaked at 57 MiB. Rendering in the browser
was not tried. The full map takes 3.1 to 6.4 s. Nearly all of that is reading the exNode, as the first row below shows.
Aggregating on the manager would save the transfer, but needs an RPC that only this page would use.

The first zoom selected extents by index, and read the exNode from its start to count them. The catalog seeks by offset, and
extents may differ in length, so each link now also carries its column's offset and the content ID that it is valid for.

| Zoom to the last column, same cluster | Six requests |
|---|---|
| Counting from the start | 3.9-6.8 s |
| Starting at the link's offset | 40-81 ms |

## Counting damage in a scrape

The under-replicated count comes from a survey whose cost grows with the damage. A scrape took 13-22 ms with no damage, and
84-111 ms with 11,318 damaged extents. With 650,000, a page that waited for the survey took 4.3 s. At that rate about 1.5 million
would exceed Prometheus's default timeout of 10 s, and every manager would appear to be down during a site failure.

A scrape therefore waits 2 s, and then returns the previous survey with its age. With 650,000 damaged extents, three consecutive
scrapes took 2.02 s (the old count), 1.54 s and 0.01 s (the new count).

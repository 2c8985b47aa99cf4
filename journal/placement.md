# Free placement or limited site combinations

**Problem.** With k = 3, any two sites can fail. When three fail together, past the promise, data is lost if some extent uses
exactly those three. Limiting the combinations in use makes that less likely, but leaves fewer sites to repair from.

`go run ./bench/copysets` places 3 million extents on 39 equal sites. These are simulated figures. The repair time is computed
for 50 TB, assuming that each source site spares 2 Gbit/s.

| Placement | Combinations | Chance that 3 failed sites lose data | Extents lost then | Source sites | Hours to repair |
|---|---|---|---|---|---|
| Free | 9,139 | 100% | 328 | 38 | 1.5 |
| 1 combination per site | 13 | 0.14% | 230,769 | 2 | 27.8 |
| 4 | 52 | 0.57% | 57,692 | 6 | 9.3 |
| 16 | 205 | 2.24% | 14,634 | 26 | 2.1 |
| 64 | 787 | 8.61% | 3,811 | 35 | 1.6 |

The expected number of lost extents is the same in every row. Sixteen combinations a site would still meet the 4-hour window, and
turn a certain small loss into an unlikely large one. For a run that is useless with any extent missing, that is the better deal.

**Choice: free placement.** The limited variant was only simulated, not built. Its gain lasts only while every extent stays in an
allowed combination, and three things break that. Repair replaces one site of three, so each site loss creates new combinations
unless two replicas move. Pinned sites are arbitrary. Sites differ twentyfold in depot count, so a combination is full when its smallest
member is, and admission's space rule would no longer hold. A file that must survive three sites can use `--replicas 4`.

**Nearly full pools.** Admission accepts B bytes if the sum over sites of min(free, B) is at least kB. Reaching that bound needs the
emptiest sites to be used every time, so `Request.RemainingBytes` switches to that rule when less than B/2 is to spare.
`TestUploadThatExactlyFitsIsPlaced` fills an uneven pool to the last byte.

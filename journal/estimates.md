# Estimating a release, and the memory that it needs

## The problem

The estimate is to be good to 25%. Over 147 simulated releases, of many sizes and at three points of a
superstep, 41 were not. There were three causes.

- **Supersteps.** On fast links the time is set by boundaries, which the formula took as an average. It now
  steps through them, starting from where the job is.
- **Uplinks.** A shallow release is mostly one save, and a save behind uplinks is slow. The coordinator now
  times its saves. A deep one has the opposite error: the rate learned from saves was half a link, which gave
  117 s for 72. With racks it now takes the best receiver's rate.
- **The release itself was erratic,** by a whole superstep. See [deep-shrink.md](deep-shrink.md).

A wrong guess: that a save's slowness is all faces, which a leaver would pay twice. A site with 6 TB has
hardly any faces, and its saves were just as slow.

## Real processes

An 8-core virtual machine, `--scale 0.5`, paced by sleeps. The rows for `deep` are from builds a little
before the last change to the order of tiles. The others ran with fewer supersteps after the release.

| Scenario | Runs | Released, s | Estimate, s | Peak, of `--memory` |
|---|---|---|---|---|
| `shrink` | 1 | 15.3 | 14.4 | |
| the same behind 2:1 | 1 | 16.8 | 17.5 | |
| `deep` | 3 | 74 to 75 | 79 to 80 | 90% |
| the same behind 2:1 | 1 | 72.4 | 82.5 | 91% |
| the same with skew | 1 | 75.2 | 82.1 | 89% |
| `lean` | 3 | **38 to 41** | **19 to 22** | 82% |

From 16 nodes to 4, memory for 1.6 shares peaked at 87%. With 1.5 the job suspended itself, as it should.

## Still wrong

**`lean` misses a boundary with real processes,** though never in the simulator. Its survivors must check every
shadow in one superstep of 18.4 s. Their logs showed them about a second late, with 3 to 14 shadows of 250 to
go when the barrier stopped waiting. We do not know what makes them late. Earlier builds made it in 21 to 25 s in
some runs, and before leavers held their tiles back two runs took 23 and 31 s. Waiting 0.75 s instead of 0.3 did
not help, and neither did running all owned tiles last. Either one stalled the superstep by over a second.
Committing with a few shadows unchecked would end it, at the price of not having tried every tile.

A trace then showed what made them late: 1.8 s of gaps between kernels, none as long as 0.15 s. A shadow that had
never run was taken for a long kernel, and so was not queued ahead. That run stalled 1.3 s and took 62 s. With the
owner's cost used instead, the gaps are 0.02 s, and three runs did not stall. They still took 41 s, as the commit
still missed the boundary. That has another cause, which is not found.

**Nodes that share a machine's link** were estimated 35 to 57% too low on 64 machines. The estimate gives each
node the best rate that it has had, and they cannot all have it at once.

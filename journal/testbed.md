# The testbed, and making MPI a fair rival

## The testbed
It has to hold 1,000 nodes, share a machine with other work, and leave nothing behind.

- **Namespaces have no names.** The driver holds them by descriptor, and each run is the first process
  of its own PID namespace. Named ones would need a clean-up that a SIGKILL skips.
- **Switches route.** A bridge has at most 1,024 ports and floods every address lookup to all of them.
  We did not measure a bridge. Building 1,000 nodes takes 8.9 s on a busy machine.
- **Congestion control is set on the routes,** so no setting of the host changes.

## MPI
The first version cut all three dimensions and computed a rim while halos travelled, as textbooks do.
Median superstep, 4 GiB on 16 ranks over loopback TCP, two runs each, with other work on the machine:

| Version | ms |
|---|---|
| 4 x 2 x 2 blocks, a rim of 16 cells at the ends of rows | 105, 116 |
| the same with a rim of 8 | 106, 111 |
| the same with slabs of 16 rows | 110, 122 |
| 4 x 4 x 1 blocks with whole rows | 96, 92 |

The rim at the ends of rows is a second pass over memory. Rows now stay whole on up to 32 ranks.
Against the first version, Bellows would have looked 15% better than it is.

For a grant in dribs, MPI is relaunched once, after the last. One relaunch loses about 2,300
node-seconds from 64 to 128. The whole of the dribs scenario lost 4,195, so a second relaunch would
cost more than the idle time that it saves.

A deep shrink is cheap in node-seconds for MPI: 1,129 from 64 to 14, with a stall of 47.6 s. Its
leavers write in parallel and go after 12 s, and only 14 nodes wait for the slow read.

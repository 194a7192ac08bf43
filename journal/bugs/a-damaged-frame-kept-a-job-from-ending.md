# A damaged frame kept a job from ending

**How it showed.** In 2 of 5,000 fresh seeds with frames, a scratch file was damaged, and only the job's last checkpoint read it. That checkpoint then failed for ever, and the warning blamed the shared disk.

**Cause.** A tile shares its frames with its saved copies, so saving again copied the damage. The cure was for the tile's next kernel to fail, and after the last superstep there is none. CI's 500 seeds of this mix never met it.

**Fix.** A job with frames that has finished its supersteps, and has a bad copy in its save, rolls back once for that save. The tile then comes from its keeper, or from the last checkpoint.

Seven more of those seeds failed only because the simulator called a node healthy whose scratch had damaged a frame. Retiring that node is right, and the check now knows so.

**Test.** Seeds 607001616 and 607003157 in `tests/sim/regressions-other-mixes.txt`.

# A new coordinator took a written part for lost, and rolled back

**How it showed.** In the simulator, a job rolled back though no node had been lost. Its coordinator had just handed over, and a leaver had just gone.

**Cause.** The leaver had written its part of a snapshot, and had been let off work. The successor counted that part as unwritten, since the leaver was still a member.
It released the leaver before its report came, and then took the part for lost.

**Fix.** A node is let off work only when it has nothing left to write. So a successor counts as unwritten only the parts of nodes that are still working.

**Test.** None of its own yet. It was met by `bellows-sim --weather rough --sick-nodes --failing-disk --snapshots --late-faces 0.02 --seed 5060170`, which tells another story now.

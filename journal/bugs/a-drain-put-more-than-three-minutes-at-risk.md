# An ordinary drain put more than three minutes of work at risk

**How it showed.** In the simulator, a job's saves took 22 s, and were costly enough to be spaced as widely as they may. A node was asked back just before one was done. 220 s of work were then at risk.

**Cause.** Saves were spaced so that the next would be whole at exactly three minutes. But a drain displaces the save under way, and its own counts only at its end.

**Fix.** The spacing leaves room for a drain of three saves' time on the wire, which is enough to halve the job. It does not if saves would then take more than half of the time: see [thin links](no-saves-on-thin-links.md).

**Test.** `Budget.NorWhenADrainDisplacesASave`.

**Cost.** Where the three minutes set the spacing, saves come more often: every 156 s and not 174 if one takes 6 s, and every 100 s and not 160 if it takes 20.

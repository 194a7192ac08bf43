# After two faults, status can show a save whose second copy is still being made

**Still open.** Found by the simulator, in three of 200,000 fresh seeds: 1000030724, 1100502106 and 1100828137.

**How it shows.** A firewall parted a job of two nodes. One went on alone, reported `exposed`, replaced its copy of the save by a later cut, and crashed. A newcomer took the role, and rightly brought the save back from the other node.
During that repair `status` gave its step as `saved_step`, where it should give 0 until there are two copies again. Nothing was lost.
Seed 1100828137, replayed at `9df7a67f`, tells the same story with a pause in place of the firewall. It passes now only because its faults fall otherwise.

**Cause.** That a save has been given up is noted only in the order, and the newcomer had heard none. It takes the repair for that of an ordinary loss.

**Not tried.** The history's summary could carry the `exposed` event. That changes a stored format.

**Test.** None shows it now. Seed 1000030724 passes only because its faults fall otherwise.

# On thin links, a job that grew and shrank made no save for minutes

**How it showed.** On links of 4 Mbit/s, with no fault, 227 s passed without a save. The job was still `exposed` 80 s after a release.

**Cause.** Not established. Saves give way to halos and to resizes, and on such links those may leave them nothing.

**Still open.** It was found too late to try a fix. Nothing that was reported is lost by it, but a loss then takes back more than the three minutes that are promised.

**Test.** A round of `tests/known/test_rounds.py`, which is expected to fail when its processes race as they did. It showed on a very busy machine, and not in one repeat on a quieter one.

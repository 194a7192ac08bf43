# Damage to the history was silent, and damage to the final status locked the job

**How it showed.** With one bit flipped in a file of events, `bellows events` left out some of the program's output and exited with 0. With one flipped in the final status,
`status`, `export`, `report` and `run` all failed.

**Cause.** Readers pass over bytes that fail their checksum, since a full disk leaves such bytes behind as a matter of course. The final status had no stand-in.

**Fix.** A writer marks each batch once it has read it back, so bad bytes with that mark after them are damage. So is a file that is shorter than its successor says.
`events` and `report` give what can be read, name the file, and exit with 1. A damaged final status is put together from the events that ended the job.
The lines that were damaged cannot be brought back: there is only one copy.

**Test.** `History.AnyFlippedBitThatCostsAnEventIsFound`, the three tests after it, and `tests/e2e/test_history.py`.

**Cost.** `events` and `report` read the history twice.

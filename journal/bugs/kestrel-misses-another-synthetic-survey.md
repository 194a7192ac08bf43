# Kestrel, amended with another synthetic survey, inverted the old one

**How it showed.** Found by a developer's reading of [the fix for recorded surveys](kestrel-inverted-the-old-shots.md). Without `--observed`, `amend` accepted another `--duration`, `--frequency` or `--shots`, though the tiles kept the spectra that were shot with the old.

**Cause.** Nothing in the job said what those spectra were made from.

**Fix.** A program may name that in one line, with `premise()`. The line is kept beside the job's copy of the program, and `amend` gives a checkpoint to no program with another. Kestrel names its shots, frequency, length of a pass, spacing, range of velocities and sponge.

**Not taken.** A fingerprint in the globals, as for recorded surveys, would change the digest of every synthetic run. A stored job would then no longer end with the digest of a fresh one.

**Cost.** One more call in the API. A job of format 3 or before has no premise, so [one is inferred](a-stored-kestrel-took-another-survey.md).

**Test.** `test_nor_with_another_synthetic_survey`, in `tests/e2e/test_kestrel_inputs.py`.

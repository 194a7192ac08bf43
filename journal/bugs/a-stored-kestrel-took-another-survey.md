# A stored Kestrel job took another survey when it was carried over

An independent tester of the operator's tools found it.

**How it showed.** The `amend` that carried a job of format 3 over accepted another `--frequency`, and the job inverted spectra that were shot with the old one.

**Cause.** Such a job has no premise, so its first amendment set one unchecked.

**Fix.** `amend` gives the new program the job's old arguments, and takes the premise that it then names for the job's. That `main()` is a later one, so it changes no file. If it fails, as when an option has been renamed, the amendment takes `--unchecked premise`.

**Cost.** One more run of `main()`, once in a job's life. A default that differs between the two programs is not noticed.

**Tests.** `test_a_stored_kestrel_keeps_its_survey` and the next, in `tests/e2e/test_old_formats.py`.

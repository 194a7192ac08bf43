# A damaged plan of an export was opened, though a field had no place in it

**How it showed.** Found by the fuzzer, with a plan whose checksum was true. No export was harmed: a writer refused such a plan later.

**Cause.** Once lists were written in shares, their tables' places were added to those of the fields, and the check of that number had to wait until the checkpoint was at hand.

**Fix.** The tables' places have a list of their own, and the check is back where the plan is opened.

**Test.** `tests/fuzz/regressions/export_plan/a-field-without-an-offset`.

**Cost.** The plan has a new field. It lasts only as long as its export.

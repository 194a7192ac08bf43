# `export` and `report` passed over damage, and exited with 0

**How it showed.** With one bit of the newest checkpoint flipped, `export` wrote the one before, warned, and succeeded. A script took an older step for the result. `report` did the like with a layout that it could not read.

**Cause.** Both treated damage as a warning if something could still be written.

**Fix.** Both still write what they can, and then exit with 1 and one line that names the file. Damage to a checkpoint that is older than the exported one takes nothing from the export, and stays a warning.

**Test.** `test_export_names_a_damaged_checkpoint_and_uses_the_older` in `tests/e2e/test_lifecycle.py`; `test_export_fails_only_for_damage_that_it_had_to_pass_over` and `test_a_report_that_lacks_a_layout_is_written_and_fails` in `tests/e2e/test_one_writer.py`.

**Cost.** An `export` that exits with 1 may have replaced its output. It then says which step that holds.

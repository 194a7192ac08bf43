# A checkpoint's part that was one byte short could look whole

**How it showed.** `test_status_and_amend_see_for_themselves_that_a_part_is_cut_short` failed now and then: `status` named a checkpoint that could not be read.

**Cause.** The quick check read only the index's length, in the part's last ten digits. Before them comes a checksum in hex. If that ends in a zero, a part without its last byte still ends in a plausible length.
We first blamed a busy disk, and gave the check more time. The test failed again. Cutting 24 jobs' parts by hand then showed the one whose checksum ended in zero.

**Fix.** The check reads each index, and tests its checksum. Restores always did.

**Test.** `Checkpoints.NoneLooksUsableWithoutAPartsLastByte`.

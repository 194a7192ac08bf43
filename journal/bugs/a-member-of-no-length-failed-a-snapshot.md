# A Python record with a member of no length failed its snapshot

**How it showed.** A list's items had an array of no tracers. The first snapshot failed with "zero-sized dimension specified". Found from a lead of an independent tester of the clients.

**Cause.** HDF5 has no type of no size.

**Fix.** Such a member is left out of the file's type.

**Test.** `test_a_record_may_have_a_member_of_no_length`, in `tests/e2e/test_python_values.py`.

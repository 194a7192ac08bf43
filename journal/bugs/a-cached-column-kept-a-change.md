# A cached column of pandas kept a kernel's change

**Who found it.** An independent tester of the changes since the last release.

**How it showed.** `rate = table["rate"]; rate /= 4` on integers was not refused, and the digest was wrong after a resume. Merely reading `times.dt` was refused.

**Cause.** pandas puts the new values into the series that the table has cached, and only the table's blocks were watched. The helper behind `.dt` was not known for a cache.

**Fix.** Each cached column must still have the table's cells, index, name and attributes. A frequency or a set of categories may not be replaced either. That costs a few microseconds a call for each column that has been read.

**Test.** `test_a_pandas_table_may_be_read` and `test_but_not_changed` in `tests/e2e/test_python_values.py`.

# A program that only reads a pandas table is refused

**Still open.** A tester of [the freeze](../the-freeze.md) found it. Nothing is lost.

**How it shows.** The loop computes `table.a.sum()`, for a table from before `run()`. The job stops, and says that the program has changed `table._mgr`.

**Cause.** The attributes of libraries' objects are frozen, and pandas fills caches in them when it is read. Nothing tells those from the attributes that hold the data.

**Not taken.** To leave pandas out would let a new column pass unseen. To compare the table's contents would cost a pass over it in every call.

**What to do.** Take NumPy arrays out of it before `run()`, or give `--unchecked table`, as the message says.

**Test.** `test_a_pandas_table_may_be_read`, in `tests/e2e/test_python_values.py`, is expected to fail.

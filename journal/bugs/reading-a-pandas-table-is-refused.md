# A program that only read a pandas table was refused

**How it showed.** The loop computed `table.a.sum()`, for a table from before `run()`. The job stopped, and said that the program had changed `table._mgr`. A tester of [the freeze](../the-freeze.md) found it.

**Cause.** The attributes of libraries' objects are frozen, and pandas fills caches in them when it is read.

**Fix.** A table, a series or an index is watched by what holds its data: its arrays, which become read-only, its axes, its name and the attributes that a program may set. Its blocks are consolidated at `run()`, since a reading would otherwise replace them. That uses private names of pandas, and has been run with 1.5.3 only.

**Not taken.** To leave pandas out would let a new column pass unseen. To compare the table's contents would cost a pass over it in every call.

**Test.** `test_a_pandas_table_may_be_read` and `test_but_not_changed`, in `tests/e2e/test_python_values.py`.

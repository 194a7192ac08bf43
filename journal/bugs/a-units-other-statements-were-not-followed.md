# After a handover, `ENDFILE`, `REWIND` and `FLUSH` went wrong

An independent tester of programs found these.

| How it showed | Cause | Fix |
|---|---|---|
| `ENDFILE` cut off all lines of earlier processes | Until its first `WRITE`, a process cut at its own stale position | It counts as a first record, of no bytes |
| On a unit that only the first iteration opens, `REWIND` did nothing, so a restart file began with the old state | Only a `WRITE` opens such a unit again, since no other statement tells its form | The `REWIND` waits for that `WRITE` |
| `FLUSH`, or `ENDFILE` with `BACKSPACE`, failed the job on such a unit | The same | They are left out until then |

**Cost.** Fortran programs are linked with a wrap for `FLUSH`.

**Still open,** as another independent tester found. A `REWIND` in an earlier iteration is forgotten, so the next process adds its record to the old one. And `REWIND` with `ENDFILE` does not empty a unit that this process has yet to open. Rewind just before the `WRITE`. No fix was tried.

**Tests.** `test_a_unit_goes_on_as_it_was_left` and `test_an_endfile_spares_what_others_have_added`, in `tests/e2e/test_next_process.py`.
`test_also_if_an_earlier_iteration_has_rewound_it` is expected to fail.

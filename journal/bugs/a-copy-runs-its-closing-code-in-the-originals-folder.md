# A copied job's code after `run()` could overwrite the original's files

**How it showed.** A copy of a job keeps the original's arguments and working folder. When it finished, its code after `run()` ran there with no fence, and wrote over what the original's had made. Format 4 had refused that, by the guessing that is now gone.

**Fix.** When a copy becomes a job of its own while the original still exists, that is noted beside its program. Its closing process then keeps the fence up, and may write only in the copy's `files`. `amend` gives the job a new program, which has no such note.

| Option | Verdict |
|---|---|
| Do not run that code in a copy | Most programs have none, or only print. Every copy of Kestrel would end in an error |
| Run it in another folder | An absolute name, as from an argument, would still be the original's |
| Keep the fence up | Chosen. It stops only what would do harm |

A copy that is amended in the original's folder is like a second job there: that is the user's word.

**Test.** `test_in_a_copy_it_spares_the_originals_files_until_the_copy_is_amended` and the two after it, in `tests/e2e/test_after_run.py`.

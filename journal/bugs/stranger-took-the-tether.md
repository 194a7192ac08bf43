# Another user could keep a job from being resumed on a machine

**How it showed.** While a job was suspended, another user opened a local socket with the name that its `bellows run` uses. From then on
`run` said that the job was still running.

**Cause.** The name followed from JOB alone, anyone may take such a name, and `run` did not ask whose it was.

**Fix.** If a stranger has the name, `run` adds a random ending. Other commands look through all names that begin so, and believe only a
socket of the same user's. `run` also takes a bounded number of connections at a time, so that a flood cannot hold off Ctrl-C.

**Test.** `test_a_stranger_who_takes_the_tethers_name_stops_no_resume` in `tests/e2e/test_strangers.py`.

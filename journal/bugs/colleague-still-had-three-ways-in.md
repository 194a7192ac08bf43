# A colleague could still have code run, and files replaced or renamed, as the job's owner

**How it showed.** All in a project's folder. If the job's program was a script, `ps` showed the secret name of its folder in JOB. A colleague who then swapped JOB had their library loaded by the script's next command.
Under Slurm, a link in place of the leader's lease had a batch script rename a file in any folder of the owner's. And in a folder with the sticky bit, which is what we advise, `report` wrote through a colleague's link.
The other way round, `report` replaced the user's own link, or tried to replace `/dev/stdout`, if that led into a project's folder.

**Cause.** The kernel puts a script's path among its arguments. The lease and two other marks were still reached by JOB's name. `report` asked who could rename a link or its target, and not who had laid it.

**Fix.** Such a script is started as `/proc/self/fd/47/NAME`, so the folder's name stays secret. The lease and the marks go by JOB's descriptor. `report` follows links one at a time, and only those of the user's or root's that nobody else could replace.

**Test.** `test_a_colleague_learns_from_ps_no_place_to_lay_a_library` and the two before it, in `tests/e2e/test_strangers.py`; `test_a_colleagues_link_in_place_of_the_lease_moves_no_file` in `tests/e2e/test_slurm.py`.

**Cost.** In a project's folder a script sees that path as its `$0`.

# `create` and `amend` preloaded no runtime, or an old one

Found by independent testers of programs and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `LD_PRELOAD=/path/libbellows.so bellows create` failed, with a false message about a deck | `bellows` has a runtime too, and started again with the variable cut in the middle of that path | It drops the whole entry, and gives the program the variable as it was |
| After an upgrade, `amend` of a Python job behind a launch script died of an undefined symbol | It preloaded the earlier computation's runtime into the new module | It does not, if that is of another format or has gone |

An older job has no marks for the launch script's guard, so its first amendment lets the script write over nothing but the inputs that JOB keeps.

**Cost.** That amendment does not make an intermediate file anew.

**Tests.** The last three in `tests/e2e/test_launch_scripts.py`. None has two releases side by side, which only the tester's script had.

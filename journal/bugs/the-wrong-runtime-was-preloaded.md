# `create` and `amend` preloaded no runtime, or an old one

Found by independent testers of programs and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `LD_PRELOAD=/path/libbellows.so bellows create` failed, with a false message about a deck | `bellows` has a runtime too, and started again with the variable cut in the middle of that path | It drops the whole entry, and gives the program the variable as it was |
| After an upgrade, `amend` of a Python job behind a launch script died of an undefined symbol | It preloaded the earlier computation's runtime into the new module | It does not, if that is of another format or has gone |

**Tests.** `test_a_python_job_follows_its_script_to_another_installation` and `test_create_hands_a_preloaded_runtime_on`, in `tests/e2e/test_launch_scripts.py`. Neither has two releases side by side, which only the tester's script had.

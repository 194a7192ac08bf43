# How a job's program is started

A job starts its program many times: several times at `create`, once on each node, and again for each resume. Whatever surrounds the program is repeated with it.

## No launch scripts

**The problem.** A job's command could be any script. A preloaded library of 279 lines guessed which of its file calls were meant once, and faked the rest. Three of its bugs were still open, and [a rewrite made it worse](bugs/a-launch-script-runs-many-times.md#a-rewrite-that-failed): a script's lines are meant once for the job or once for each node, and no call shows which.

**The rule.** The program has the runtime in it from its first instruction. Anything else is refused unrun.

| How to tell | Verdict |
|---|---|
| Run it, and see whether it describes itself, as before | The script has then done its harm |
| The binary needs `libseccomp`, as the guard asked | So do `systemd-run` and some container tools |
| An ELF note | Older releases lack it, and `amend` must judge their programs too |
| The binary holds the name `BELLOWS_DESCRIBE`, or needs `libbellows.so` | Chosen. Every release has it, stripped or not |

Python used to start itself a second time, with the runtime preloaded, when it reached `import bellows`. The lines before that ran unwatched. Now `bellows` asks the interpreter, with `-c`, where the module and NumPy's C++ library lie, and preloads them at once. The same answer resolves a pyenv shim. A `#!` line is followed by `bellows`, since `env` would otherwise have the runtime in it and be the program. The price is that a script can no longer find the module by changing `sys.path`.

`amend` has the earlier program repeat the audits that it owes. If that is a launch script, it is not started, and the audit counts as one that cannot be repeated.

## Wrapping a node

Sites need `numactl`, containers and profilers around each node. Some of these fork, pass on no signal, or exit with a code of their own.

| Design | Verdict |
|---|---|
| Put the tool around the program, with a socket at descriptor 3 that the runtime serves, as before | The tool could change the program's environment and close its descriptors. Docker passes on no descriptor 3 |
| Put it around `bellows node`, and do no more | `kill -9` of `run` leaves the node behind `perf` or `time` running. A scheduler's SIGTERM kills the tool, and Slurm then ends the step in mid-drain |
| Signal the node by the process id that a socket gives | No exit code, since the node is not our child, and no id across containers |
| A `bellows` on each side of the tool, which talk over its standard input | Chosen. The runtime knows nothing of it |

The tool no longer starts with SIGTERM ignored, which [hung its monitors](bugs/a-scripts-monitor-ignores-sigterm.md). It may die of the scheduler's signal, since the outer side waits for the inner one and not for the tool. A tool that kills its child as it dies, as `bwrap --die-with-parent` does, turns that drain into a crash.

**Not tried:** Docker and Apptainer themselves. The tests use shells, pipes, `timeout`, `taskset` and a namespace of process ids. `perf stat`, `perf record`, `time` and `strace -f` each ran a job once, by hand.

## One environment

**The problem.** Each node's program inherited the variables of whatever started it. A resume from another shell [mixed two computations](bugs/a-result-can-depend-on-the-environment.md), and no check sees a variable that matters only on the third day.

| Option | Verdict |
|---|---|
| Compare the variables, and refuse a node that differs | Every node differs: in `SLURM_*`, `HOSTNAME`, `SSH_*` |
| Compare those that the program reads | Python reads all of them, and `environ` cannot be watched |
| Give every node the record | Chosen. Nothing is refused, and nothing can differ |

- The record is a file of its own, and not in the settings, which travel in messages and show in reports. It has a checksum and mode 0600.
- `--unchecked` matches a variable only by its whole name. A pattern such as `'*'` is meant for files, and would otherwise free every variable.
- `amend` names the variables that differ, without their values. An amendment from a shell that lacks a setting is the one way left to change the result by accident, so it counts as a change even if only `OLDPWD` differs. A list of harmless names would be a guess.
- What the runtime itself reads, such as `BELLOWS_SKEW`, comes in the node's options, and is set only after `main()` has reached `run()`.

The tests make one node sick by some thirty variables. The harness names them all for every job, and `test_environment.py` turns that off.

## The code after run()

**The problem.** Every process ran that code, and all but one only "rehearsed" it, with their changes faked. Lines that a rehearsal wrote were sorted into records and footers by their shape. To run it again, the last iteration was replayed for the sake of the variables that it had set.

**The rule.** `run()` returns in one process, which is new.

| Option | Verdict |
|---|---|
| Let it return on the finishing node | A seccomp filter cannot be lifted, so its commands would die. It would also see what only that node has in memory |
| Let the node `exec` itself | Nobody is left to see how the code ends. Exit handlers [miss `_exit`](bugs/a-bare-exit-counted-as-cut-off.md) and [`exec`](bugs/exec-after-run-counts-as-cut-off.md) |
| Let `bellows` start it | `bellows node` has become the program, and is gone |
| The node starts it as a child, from a thread older than the filter, and waits | Chosen. The wait status is the verdict |

Each attempt takes a number by creating a file exclusively, so the node and a `bellows run` cannot both make the first. A process shows that it is at work as nodes do, by a lock and a beat. `run` makes the first attempt itself if no node has. It makes a later one only when asked again, since the code may have done half of its work.

Other processes end by `_Exit`, since a destructor that writes a summary is code after `run()` too. They call the hooks of gcov, gprof and the leak checker first. A preloaded profiler that writes at exit loses its output there, so use one that works from outside, by `--wrap`.

**Alone, there is no new process.** A restart would read a piped deck twice, double a long `main()`, and kill a notebook or a test runner that calls `run()`.

**Cost.** Every job runs `main()` once more at its end, even if nothing follows `run()`. Nobody can know that beforehand. These are the seconds from the event `finished` to the exit of `run`, on one node, in five alternate runs on a machine with a load of 70:

| Program | e699a4ad | With a closing process |
|---|---|---|
| `heat` | 0.11 to 0.14 | 0.16 to 0.32 |
| `heat.py` | 0.12 to 0.18 | 0.48 to 0.56 |

## What became of the tests

| Old test | Now |
|---|---|
| All of `test_launch_scripts.py`; `test_a_launch_script_*` and `test_nor_does_*` of `test_own_files.py`; `test_a_launch_script_spares_what_a_command_has_written` | Refused with no file changed: `test_a_launch_script_is_refused_before_it_has_run`. The refusal reads only a script's first line, so seven kinds of command stand for all |
| `test_a_script_takes_no_project_folder_for_its_own`, `test_a_colleague_learns_from_ps_no_place_to_lay_a_library` | The same. No script is copied or started |
| `test_a_script_that_finds_the_module_by_itself_clears_nothing_away` | Refused: `test_a_python_without_the_module_runs_no_line_of_the_script` |
| `test_a_python_wrapper_*`, `test_a_program_that_would_be_confined_is_refused` | Python is admitted, and the command that it starts is refused like any other |
| `test_create_hands_a_preloaded_runtime_on` | Refused with the remedy: `test_a_runtime_that_is_preloaded_into_the_command_is_refused`. That remedy is a case of `test_a_python_program_may_be_started_in_any_usual_way` |
| `test_wrappers.py`, `test_script_monitor.py`, `test_run_waits_for_a_program_behind_a_wrapper` | Ported to `--wrap`, with the same results. The monitor's test now passes. The tool's last line is demanded only if the tool was not itself sent SIGTERM |
| Scripts that failed, hung or killed a node, in `test_slurm.py`, `test_slurm_faults.py` and `test_commands_end.py` | The same shell, given to `--wrap` |
| Scripts that held a program up, in `test_one_writer.py`, `test_exits.py` and `test_lifecycle.py` | The same shell, run in the program by `tests/programs/prelude.cpp` |
| The Python case of `test_a_colleague_who_has_read_the_settings_has_no_code_run` | A Python program in place of a Python wrapper |
| `test_environment.py`: a resume without the variable was refused, or was wrong | It now finishes, with the digest of a run alone |
| `test_closing_work.py` | Ported to `test_after_run.py`, with `closer` in place of `steward`, and the same results |
| `test_closing_code_that_is_run_again_has_the_loops_last_value` | Ported to the final globals: `test_what_was_cut_off_is_reported_and_can_be_run_again` |
| `test_stopping_run_leaves_no_process_and_a_job_to_resume` | After SIGINT or SIGTERM it now demands a suspended job |
| `test_a_leaver_*` and `test_what_may_be_a_footer_is_kept_beside_the_file`, of `test_output_habits.py` | The loop's own buffer is a change to the program's memory, and is refused. No leaver runs the code after `run()`: `test_it_does_not_run_at_create_nor_for_a_release_or_a_suspension` |
| `test_or_without_a_log_that_may_go` | Its check is gone. The door rebuilds a log that has been moved away |
| The case `closes` of `test_so_does_one_made_before_the_first_write` | It was lost for a while, and [is back](bugs/a-copy-runs-its-closing-code-in-the-originals-folder.md) |

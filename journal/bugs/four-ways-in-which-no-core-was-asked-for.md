# Under Slurm, a core was not asked for again in four cases

Found by an independent tester of the operator's tools. Nothing was lost, but the job stopped for good, or stayed short of a machine. Each test was seen to fail without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The core was preempted as its nodes started | They exited at once, and left no status. A new job was taken for one that would only fail again | The leader asks as it leaves. That counts as a renewal in vain | `test_a_core_that_is_preempted_as_its_nodes_start_is_replaced` |
| The only node died while the controller was away for 100 s | The last script tried for only 30 s | It tries for ten minutes, unless the job goes on without it | `test_the_last_script_goes_on_asking_for_its_replacement` |
| A core was packed on one machine, whose prolog failed | An array had no sentry, since some script was counted on to start | It has one unless it takes whole machines | `test_a_core_that_may_share_one_machine_has_a_sentry` |
| `--together --nodelist` lost a machine | sbatch refused the whole list for one machine | A request for a part of the core excludes the others | `test_one_allocation_with_a_list_of_nodes_is_topped_up` |

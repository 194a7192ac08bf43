# Under Slurm, a suspension whose last node had died held a machine

**How it showed.** Found by an independent tester of the operator's tools. The only node was killed during `bellows suspend`. Its script stayed until the time limit, and `submit` refused the job meanwhile.

**Cause.** A leader stays to see a suspension through, and tried again for ever.

**Fix.** A leader without a node leaves once a try has failed and no coordinator answers. Any other script can take over.

**Test.** `test_a_machine_is_given_back_if_the_only_node_dies_in_a_suspension`. It was seen to fail without the fix.

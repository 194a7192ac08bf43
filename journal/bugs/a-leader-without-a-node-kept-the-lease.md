# A leader without a node kept the lease for ten minutes

**How it showed.** Found by an independent tester who read the latest fixes. sbatch was refused, and the leader's node died while no coordinator answered. The job recovered, but its output was not logged, and it was not suspended ahead of its time limit.

**Cause.** Since [a fix](four-ways-in-which-no-core-was-asked-for.md), the script tries sbatch for ten minutes unless the job goes on without it. It judged that only once.

**Fix.** After 30 s it judges before each try. It also clears up if the job has ended meanwhile.

**Test.** `test_a_leader_without_a_node_hands_over_once_the_job_has_recovered`. It was seen to fail without the fix.

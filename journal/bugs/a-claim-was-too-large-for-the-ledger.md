# After a handover on a full disk, a claim to be coordinator could be too large for the ledger

**How it showed.** In the simulator, once it had been told that etcd takes no more than 1.5 MiB. A program had printed megabytes while the disk was full.
The coordinator handed over, and its successor died at once. The other nodes then tried to write a record of 2.5 MB. A real ledger would refuse that each time, and the job would stay without a coordinator.

**Cause.** A coordinator that leaves puts all events that the disk has refused into the record that it hands on. The successor sent that very record to every node, and a node makes its claim from the newest record that it knows.

**Fix.** The successor keeps the events, and sends a record with no more of them than it would write to the ledger itself. The other nodes [hold them anyway](output-on-a-full-disk-stops-saves.md).

**Test.** `Arrears.TheyOutliveASuccessorThatDiesAsItTakesOver`. Every simulated run now fails on a record that etcd might refuse.

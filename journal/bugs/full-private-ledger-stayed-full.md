# A private ledger that had once been full took no write again

**How it showed.** Once etcd's file passed its quota, it refused every write, also after a restart. No node could then be released, and the job could neither recover nor end.

**Cause.** etcd raises an alarm that only a client can lift. Age alone does not bring that about: the record is written only when something changes, and etcd drops old versions every five minutes.
It takes 2 GB of records between two such times. That is within reach while JOB's disk fails, when each record carries up to 512 KiB of the program's output.

**Fix.** Whoever is refused for that reason has etcd drop the old versions, shrink each member's file and lift the alarm. The next try then succeeds. A site's etcd is left alone.

**Test.** `EtcdTest.APrivateLedgerThatOutgrewItsQuotaTakesWritesAgain`, with a quota of 4 MB.

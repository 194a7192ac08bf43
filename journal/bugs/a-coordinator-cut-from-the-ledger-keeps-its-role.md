# A coordinator that alone is cut from the ledger keeps its role

**Still open,** and it has no test here yet.

It resigns only if its disk is bad too. No node is then released, and after a loss the job stands while `status` says `running`.

**Way out.** Mend the link.

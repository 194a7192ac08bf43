# A detour to the ledger

**The problem.** A coordinator that alone could not reach etcd [held the job](bugs/a-coordinator-cut-from-the-ledger-keeps-its-role.md) until somebody mended the link.

| Option | Costs | Verdict |
|---|---|---|
| It resigns, as it did when its disk was bad too | A node and a rollback. It must first learn that the others do reach the ledger, or an outage would eat one coordinator after another | Not built |
| It hands over | A handover is a write to the ledger. The successor would have to claim the role, and then be given the order | Not built |
| **A member makes its calls** | One more hop for each write | Chosen |

A compare-and-swap is as safe whoever sends it, and the protocol already allows for one that takes effect long after its caller gave up. So the detour adds no case to the rules for terms.

After a call has failed, the coordinator asks one member at a time to read the ledger. It takes the detour only if a call of its own, begun after that member's answer, fails too. So the end of an outage starts none. It tries its own link at each audit, and goes back to it.

The resignation of a coordinator with a bad disk and no ledger is deleted, with its field in the order: that one now writes its retirement through a member.

# Probation

**The problem.** A link that was down for 15 s in every minute cost two thirds of a job. Its node was given tiles each time that it rejoined, so each flap cost a timeout and a rollback.

**The rule.** A node that has cost a rollback stays a spare for 6 failure timeouts, three times as long after each further loss, and 60 at most. It is computed from the record's departures when the node joins, so it outlives the coordinator and needs no table of its own.

- **It begins with the first loss.** One flap costs about 30 s, which is all that 5% of ten minutes allows. The price is an idle minute for each node after a partition that never recurs.
- **One restart is forgiven,** since whoever restarted the node may have mended it. A process counts as restarted if it began after its old self fell silent.
- **Safety comes first.** A job that has no second node, or would not fit, takes the node at once.

**The figure.** Kestrel on 16 paced nodes, with a share of 7.5 s of link, and one link down for 15 s in each of ten minutes. The node was lost ten times, and cost one rollback. The job lost 5.5% against the 15 that remained, where it had lost 61 to 67%. The target is 5%, and all of the loss is the first flap. That is one run, with a first probation of 12 timeouts. We then halved it, since a single pause should not idle a node for two minutes.

## Wrong guesses

- We expected a spare to be lost at each flap, which would lengthen its probation. It was not: a newcomer is given two timeouts, and the flap lasted one and a half. It then passed its probation, and cost a second rollback. A node on probation is now judged as a working one is.
- We first counted every loss of a newcomer too. One whose links never work is sent away at its fourth, and probation only put that off by ten minutes. So losses count from the first that cost a rollback, and that older rule stays.

The simulator's check on progress now excuses a node for the probation that its own losses earn, and so do [the fault tests](eased-checks.md#after-e699a4ad) that wait for every node to work. It never gave a rejoining node its process's age, and now does.

## Not covered

A link that crawls and a wrong MTU cost time without any loss, so this rule never sees them. Their pages stay open. The short waits of a newcomer that holds up a resize (`resize/laggards`) are still a rule of their own.

# Four versions of etcd, and logging in

Bellows had only ever met Debian 12's etcd 3.4.23. etcd's own change logs said that newer ones would fail, and they did. The ledger now works with 3.4 to 3.7,
and with a site's etcd that has users. This still stands.

## What failed

| etcd | Build | The ledger's tests at 7a1920bd |
|---|---|---|
| 3.5.30 | Debian's, from unstable | A ledger that had outgrown its quota stayed full |
| 3.6.18 | From source, with Debian's Go libraries | The same |
| 3.7.5 | The same | It did not start: `flag provided but not defined` |

We expected a current etcd on conda-forge, but the newest that we could get there was 3.4.16. We also expected the new form of errors only from 3.6.
Debian builds 3.5 with the newer gateway library, so it has it too. That is the case against going by the version: **errors go by their gRPC codes.**

Codes are coarser than the words were. "No space" shares one with "too many requests", so the ledger asks for etcd's alarms before it compacts and defragments.

## The flag

The flag that lets a member dial from any of its addresses lost its `experimental-` prefix: 3.6 takes either name, and 3.7 only the new one.
Giving both names as environment variables, which etcd ignores if it does not know them, would need no detection. But 3.6's source refuses the two together.
So Bellows runs `etcd --version`, and can also refuse one that is too old.

## Logging in

etcd's gateway does not take a certificate's name for a user, so it takes a password and a token.

- **Where the password is.** Arguments and URLs show in `ps` and in logs, and Slurm stores the environment. A path to the user's own file may not exist on the nodes. So `create` copies it into JOB.
- **When it is read.** Once, as JOB's disk may hang while the ledger is needed; and again if etcd refuses it, so that it can be changed under a running job.
- **When to log in again.** A token that has expired gives code 16. One from before any change of users, or none at all, gives a code that other errors have too. So each of those gets one new login and one more try.
- **Not too often.** etcd checks a password with bcrypt, and hundreds of nodes retry several times a second. A refused password is tried every 30 s. A login that is only slow is waited for. That load was not measured.
- **Keys are under `/bellows/USER/`,** or a site could not keep its groups apart.

`create` used to test only a read. A user who may only read passed, and the job then never started. It now sends a transaction whose branch not taken would write.

## Why etcd stopped

Bellows quoted the last line of etcd's log: the end of its help, or a register. It had one special case, for a backtrace that ends in a tab.
We made three versions fail by a bad flag, a bad address, a bad folder, and limits on memory and stacks. Whenever etcd gave a cause, that was the **first** line that was
a fatal entry, or no entry of the log at all. That is now the rule, and earlier runs' lines do not count.

One match on words is left, "address already in use", since etcd exits with 1 for everything.

## TLS keys

Between nodes, one AES-GCM key served a connection for its whole life. RFC 8446, section 5.5, allows 2^24.5 full records, about 390 GB, which a 25 Gbit/s link carries in two minutes.
Nothing fails beyond that, so there was nothing to see but the lack of a `KeyUpdate`. Each end now renews its sending key after 2^23 records, for 27 bytes.
It does not ask the peer to renew too, so a connection that only receives never has to send.

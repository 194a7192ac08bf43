# A command acts with the owner's rights

**The problem.** An operator gives `release`, `suspend` and `cancel` as root, on jobs whose owners choose every name in JOB and every address in its settings. An independent tester used that three ways in an hour: [a write through a link](bugs/root-wrote-as-root-in-a-users-job.md), [a secret read through one](bugs/a-callers-secret-went-to-a-jobs-etcd.md), and [a child that had root's environment](bugs/limit-gave-away-roots-environment.md).

| Option | Why, or why not |
|---|---|
| Open every name with `O_NOFOLLOW` | Users link `files`, `snapshots` and `checkpoints` to other disks, and each new call would be a new chance to forget |
| Look for links when JOB is opened | The owner can lay one a moment later |
| Landlock | It needs Linux 5.13, which many clusters lack |
| Stay root in a parent that relays the streams | `status --watch` would need a terminal of its own |
| **Become the owner, before the command begins** | The kernel then judges every call, also those of code that is not written yet |

**What becoming the owner leaves to do.** The process keeps root's terminal, which is safe since a process that has changed its ids cannot be traced. A program that it starts can, so that gets no stream and no session of root's. The owner can swap the folder between the look at its owner and its opening, so `Job::open()` also refuses to go on as root in any other user's folder. That same check turns away the commands that start nodes, which would run the user's code at root's terminal.

`top` reads many users' folders, each in a thread of its own, so there the thread takes the owner's id for files.

**A colleague cannot become the owner.** Two rules stand in for that. They may write nothing in JOB, so a write of theirs could succeed only through a link, and their `Disk` refuses all. And a key or password is used only if the opened file is the owner's. What a link lets them read otherwise goes only to their own screen.

**What a second tester found in this.** Each was a place where the kernel's judgement was not enough, or not asked.

| Find | Mend |
|---|---|
| A colleague's `cancel` deleted their own files, through a link named `runners`. The lookout tidies without the `Disk` | It writes only in a job of the caller's. The rule for colleagues is only as good as the list of writers, which is why root does not rely on one |
| `etcd-password` was a link to `/dev/tty`, which is root's terminal whatever the process's id | A secret is never read from a device |
| Root's relative paths led from `/`, once the command had left a folder that the owner cannot enter | They are made absolute |
| A resume closed `JOB/ledger` to colleagues again, so their `cancel` failed | It is closed only when it is made |
| A colleague's dry run failed on `slurm.json` | It does without the line that needs that file |
| A job of an earlier format still opened to watchers | `amend` closes its parts, unless JOB is open to others already |

**What it costs.** Root's `export` and `report` must name a place that the owner can write. Root's `SLURM_JWT` and `ETCDCTL_KEY` are not used.

**Not covered.** A colleague's `ETCDCTL_CERT` is still shown to the etcd that the job names, since that is how they reach a site's ledger. TLS does not give away its key.

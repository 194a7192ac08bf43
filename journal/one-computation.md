# One computation, or a refusal

Only the binary used to be checked, so a rebuilt library, an edited deck or an older processor could change an answer
halfway through a job. Now each node compares itself with `settings.json` before it meets the protocol, and the job keeps
copies of whatever is small enough. The check takes about 25 ms a node (14 for the arithmetic, 9 for eleven libraries), which is
what decided for checking everything at every start. Creating a job went from 0.03 to 0.18 s. It still stands.

## Where the door is

The coordinator used to compare a hash in `Join`. That misses the first coordinator, and every node after a resume. So the check
is the node's own, against the job's folder, and the protocol knows only a count of amendments. A node that fails it tells the
coordinator as a client would. Without that, a job that waits for four nodes would wait for ever for the one that was refused.

## Arithmetic

glibc's versions with and without fused multiply-add differed in 737, 705 and 719 of a million results of `sin`, `exp` and `pow`.

| Option | For | Against |
|---|---|---|
| Refuse by processor flags | Simple | Refuses better processors too, and misses another libm |
| Pin every job to the oldest version | All nodes agree | The job no longer equals a plain run, or the MPI code that it was ported from |
| Pin to the creator's version, and probe | Equals a plain run; better processors agree | Worse ones are refused, unless `--portable-math` |

We took the third. The probe hashes 8,192 results of each of 14 functions, in both precisions. With the old version forced, 10 of
the 14 differed. We had expected all: the other four have one version, or differ too rarely. The real mix of processors is still
untested; `GLIBC_TUNABLES` stands in for it.

## Input files

- **Tracing** the describing run with `ptrace` would see everything, but sites forbid it, and it could not redirect on nodes.
- **Defining `open` and `fopen` in the program** sees C, C++, Fortran and HDF5, since all of them call through the dynamic linker.
- **Refusing** a changed deck is the least that is safe. But people edit a deck for the next run, and under Slurm that would have
  ended this one at its next renewal. So small inputs are copied, and the calls are redirected. `stat` and `access` have to be
  redirected too, or a program that sizes an array by `file_size` would mix two files.
- **Hashing** a terabyte on each node is out of the question, so large files go by size, time and 64 KiB of samples. The sample alone
  would miss an edit of one cell. The time alone refuses a harmless `touch`, which `amend` then settles.

Fortran opens every file for reading and writing, so the flags do not tell a deck from a log. A file that is empty when it is
opened so, or that has changed by the time the describing process has exited, is output.

## Libraries

Kestrel loads 47, most of them for libcurl. Checking all would let any patch to Kerberos strand a job. Walking `DT_NEEDED` from the
program, without entering the runtime's own libraries, leaves 11. Preloaded libraries count only if they export a name that one of
those does, other than the C library's services. That keeps profilers and the tests' shims legal, and catches another `sin`.

Copies are found through `LD_LIBRARY_PATH`. Preloading them would also beat an `RPATH`, but changes the order in which symbols resolve.

## A copy of JOB

Device numbers differ between NFS clients, paths between mounts, and inodes on some FUSE file systems. To mistake the original for a
copy would be far worse than the reverse, since a copy gets new credentials. So it takes both another path and another inode, and
commands that only look never change anything.

# What the three rules cost, against e699a4ad

**The question.** Whether the door, the fence, the freeze, protection keys and Kestrel's new physics slow a job at rest. **The answer.** Not on four nodes, nor with tiny supersteps. **Kestrel on one node took about 14% longer,** and the cause is not traced.

e699a4ad and 3c85aea5 ran in turn, three times each, on an otherwise idle machine with 32 cores of AMD EPYC. Times are of the whole `bellows run`, with its start and its last checkpoint. Every digest was the same in both.

| Seconds | e699a4ad | 3c85aea5 |
|---|---|---|
| `kestrel --state-mib 2048 --steps 400`, 1 node of 32 threads | 17.76, 10.71, 10.76 | 12.29, 12.55, 11.91 |
| The same, 4 nodes of 8 | 14.42, 13.60, 12.67 | 15.01, 13.59, 13.40 |
| `heat 256 8000`, 4 nodes of 1 | 5.92, 5.60, 5.12 | 5.20, 5.39, 5.34 |

The host withheld cores during the very first run, whose 17.76 s says nothing.

**What is not known.** Whether the 1.5 s is paid once or in each superstep. The closing process now runs `main()` again, which would cost the same on four nodes, where it does not show clearly.
The other suspects are the freeze's comparison, on which 32 threads meet, the keys, and the inner loop, which alone had measured 3% slower. No change was timed by itself. Two lengths of run would tell the first from the rest.

## The reproductions of old bugs

Of 68 scripts on lost saves, labels and the new finds, run on da7eb963 beside a whole test run, 65 showed no bug and two could not set their scenes. One of those needs sshfs. The other slows some nodes by a variable, and shows no bug once `--unchecked` names that.
One shows a refusal that is now meant: a SEG-Y model with lines numbered from zero, whose header counts no traces, needs `--grid`. The case "lines from zero" of `test_segy_inputs.py` reads such lines from a file that counts them.

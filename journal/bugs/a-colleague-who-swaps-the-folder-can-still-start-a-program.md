# A colleague who can swap a job's folder can still have a program started

**How it showed.** By reading the code; neither case has been staged. Both need a project folder, without the sticky bit, in which a colleague may rename JOB.

**Cause.** The program is loaded by name, from a folder in JOB whose name is secret. A colleague whom the owner lets read `settings.json` learns that name, and could put code of their own there.
And Slurm starts a batch script's program by name, so a colleague could make it another of the owner's programs with mode 0700.

**Still open.** No fix has been tried. `chmod +t` on the project folder closes both.

**Test.** None yet.

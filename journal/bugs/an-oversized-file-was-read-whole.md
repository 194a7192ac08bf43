# A file that had grown to gigabytes was read whole

**How it showed.** The newest manifest had grown to 20 GiB of zeros. Under a limit of 1 GiB, `verify` and `export` died for lack of memory, named no file, and did not use the sound older checkpoint.

**Cause.** A record was read to its end before its checksum was looked at.

**Fix.** `read_file` calls a file of over 256 MiB damaged, unread, so each caller does what it does for any damage. A key or a certificate may have 64 KiB.
The history and a movie have no bound, but hold no zero byte. So the history's reader keeps nothing from before one, and looks at stray bytes in blocks. A huge movie is read up to its first zero.

**What remains.** The zeros after a history are still read, a few times over, which takes some seconds for each GiB.

**Tests.** `tests/e2e/test_oversized.py`.

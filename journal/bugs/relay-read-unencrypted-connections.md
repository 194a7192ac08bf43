# With `--no-encryption`, a relay could read the grid and cancel the job

**How it showed.** Another user had nodes dial ports of their own, and passed the bytes on. They read 102,857 cells and slipped in a
`cancel`, without tapping the network.

**Cause.** The handshake proved who was at each end, but not that nobody was in between. After it the connection went plain.

**Fix.** Each end says, while still encrypted, which two addresses it sees. The connection goes plain only if they agree, and otherwise
stays encrypted. Addresses in a site's etcd can also no longer be changed.

**Test.** `SecurityTest.ARelayReadsNothingEvenWithoutEncryption` and `ADirectConnectionGoesPlainWithoutEncryption`, in `tests/unit/net`.

**Cost.** One more field in a connection's first message. Across address translation, `--no-encryption` now saves nothing.

# An aged harness cluster fails if another cluster has taken its ports

`TestRetainedClaimsChangeNoExpectedVerdictOrBalance` failed once with "another cluster uses the ports from 19200", while other tests ran on the machine.

**Cause.** The harness stops a cluster, ages its state, and starts it again on the ports of its genesis file. Meanwhile any other cluster can reserve them.

**Fix.** It waits for the ports, as the test kit already did. Both now use `devnet.StartWhenPortsAreFree`. No test forces the collision.

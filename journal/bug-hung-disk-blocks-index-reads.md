# A read of a local index has no timeout (not changed)

A model found this by reading the code. It was not reproduced, which would need a disk that hangs.

**Cause.** A query reads memory-mapped segments. A page fault on a hung disk blocks its thread in the kernel, where no context reaches it. The Go runtime
cannot preempt that thread, so the next garbage collection stops the whole process, including any goroutine that would enforce a timeout.

**Effect.** The process stops, as if it were paused. No count is returned, so no claim is passed, and the other designated watchers continue.

**Why it stays.** A timeout needs the reads in another process. That exists: with `bcr index serve` and its URL as `--index`, each of a watcher's queries ends after 5 s.

package segment

import "golang.org/x/sys/unix"

// mappingAdvice makes a fault read one huge page. Small pages would cost later queries more faults and TLB misses.
const mappingAdvice = unix.MADV_HUGEPAGE

// loadingAdvice reads pages as faults would, so they are huge and mapped, but blocks no processor of the Go scheduler.
const loadingAdvice = unix.MADV_POPULATE_READ

package segment

import "golang.org/x/sys/unix"

// mappingAdvice makes a fault read one huge page. Small pages would cost later queries more faults and TLB misses.
const mappingAdvice = unix.MADV_HUGEPAGE

# A flipped bit in a table's footer crashed the replica at every start

Found by independent testers, which were models. Reproduction: `flipped-bit-in-table-footer-crashes-replica`.

**Symptom.** Every start ended with Pebble's panic "unknown key schema".

**Cause.** The footer of a table with row blocks has no checksum. The changed version selected columnar blocks, and Pebble panicked on a
background goroutine.

**Fix.** The guarded file system checks the version when Pebble opens a table. It must be the one with row blocks, or one whose footer has a
checksum. Any other is corruption, which the replica repairs as usual. That covers the body index too.

**Test.** `TestDamagedTableVersionDiscardsTheState`.

**Cost.** One small read for each opened table; not measured. No attempt failed.

# Base's receipt type 0x79 stalled a source

**Found by.** Independent testers, which were models.

**Symptom.** Through an endpoint without `debug_getRawReceipts`, a block with such a receipt never matched its receipts root.

**Cause.** The type has a fifth consensus field, `committedPhases`: an integer after the logs, and a hex quantity in JSON. The source is `crates/common/consensus/src/receipts/base_tx.rs`
of base/base at 7f94f84. `phaseStatuses` is derived, and not hashed.

**Fix.** The encoder appends it. The receipts root still decides, so a wrong guess can only stall.

**Tests.** `TestBaseReceiptEndsWithItsCommittedPhases` has an encoding derived from that definition. No real block with this type was available.

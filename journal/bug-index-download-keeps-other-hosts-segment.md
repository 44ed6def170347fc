# A download kept a segment of another chain

**Found by.** Independent testers, which were models. Reproductions: `index-download-keeps-other-hosts-segment`.

**Symptom.** A second download, from a correct host, exited 0 and kept the first host's segment, which lacked a liquidation.

**Cause.** A local segment was kept if it had the listed name and valid checksums. Readers likewise reused a mapping by its name.

**Fix.** A host lists the SHA-256 of each segment's page checksums and footer, and a download keeps only a segment with that digest. Sizes and event counts would not do,
since forks can agree in both. A reader maps a file again once it has been replaced or written.

**Tests.** `TestDownloadReplacesASegmentOfTheSameHeightsFromAnotherChain`. The reproduction waits for an unattested block to be indexed, so it was rerun with attestors
that sign the fork.

**Cost.** One new API field. Every segment is copied again from a host of an earlier release. Each listing of a directory takes a `stat` for each segment, which was not
measured.

**Failed attempts.** None.

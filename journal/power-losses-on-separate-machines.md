# Power losses on separate machines

## Question

Packs, the file-mapped tables, the append-only files, snapshots of changes, the suspension of a voter and the archive have met only simulated power losses. The simulation
covers what passes through the product's file interface, and keeps the order of the writes to one file. Do the promises hold when a real kernel loses its unsynced pages, on one machine or on all five at once?
One machine cannot answer that, because its processes share a page cache that a kill does not drop.

A replica repairs a damaged state from its peers, which would hide a missing fsync from the clients. So the logs must also show no repair after a power loss.

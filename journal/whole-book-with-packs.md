# The whole book with packs and state format 5

## Question

The [baseline](whole-book-on-separate-machines.md) waited for the apply thread. With that thread redesigned and the bodies in packs, how long does the whole book take by each route of a pack, and which stage sets
that time? One machine has neither the links nor the cores to say. By the baseline's CPU times, 40,000 claims a second need about 16 sources, 10 gateways, 10 generators and 8 machines of watchers
if none of them is to be over half busy, so that is the smallest cluster in which five replicas can be the limit.

# The whole book on separate machines

## Question

How long does the whole book take on the full chain when each role has its own machines, and which stage sets that time? One machine cannot say:
its roles compete for the same cores, and it has no links. The smallest cluster that answers it has five replicas, and just enough sources, gateways, watchers and generators
that none of them is the limit at 15,000 claims a second.

# Chain ids and stale contract lists

## Problem

The built-in policies list contracts of Ethereum mainnet. On any other chain they match nothing, so every wallet was `CLEAN`. No header,
checkpoint or genesis of v0.2.0 names a chain, and its clients send a built-in policy as a bare filter.

## Where the id lives

| Option | Result |
|---|---|
| In headers or checkpoints | Attested, but it changes every header hash, so no existing source verifies. Not built. |
| In the replicated settings, from genesis | A replica that replays its log from an edited genesis gets another state hash than one that upgraded in place. Not built. |
| In the replicated settings, by an operator's command | Safe, but a new command and RPC for one use, and no built-in verdicts until the last replica is upgraded. Not built. |
| In each replica's genesis file, outside the state | Chosen. An upgrade edits one replica at a time, and no hash changes. Nothing checks that the replicas' files agree. |

## A registry without an id

Assuming mainnet needs no upgrade step, but leaves the wrong `CLEAN` on exactly the registries that have it. So such a registry refuses any
filter with a listed mainnet contract. That also covers old clients, and files that include a built-in policy.

The first version took every such filter for a mainnet policy. That refused Base's own `never-liquidated` when it was sent as a bare filter,
because Morpho Blue has one address on both chains. A contract that is listed for the registry's chain is now exempt.

An upgrade of `bcr dev` directories first assumed mainnet too, relying on the source to stop relaying. On a v0.2.0 registry over a Base block,
the released client then still got `CLEAN` from the checkpoints already committed. It now copies the id that the source finds.

A new genesis does assume mainnet if its source has followed no chain yet, which keeps the documented order of `source init` and `init`
working. The source then refuses to relay if its chain turns out to be another, so that registry never has a checkpoint.

## Imports

A block file has no chain id. Requiring a flag breaks the documented import, and assuming mainnet repeats the bug. The source compares the
block's height and timestamp with seven mainnet blocks up to the Merge, and with 12 s slots after it. That classifies all 32 real test
blocks correctly: 27 of mainnet, of which those seven are part, and 5 of Base, Mode, Polygon and Sepolia. A chain that shares mainnet's schedule, such as an early fork of
it, needs `--chain-id`.

## Deployment heights

The simulated chain emits events of mainnet contracts from height 0. A first plan gave it its own chain id, so that deployment heights would
not apply to it, and a first height for each term. The rule that was built waives only heights below the source's first height, and only if
every contract is younger. The simulated chain starts at 0, so nothing is waived, and the evaluator keeps one first height. The cost: on a
source from height 0, a claim must still start at 0.

## Unlisted emitters

The index is keyed by contract, so it cannot list the emitters of a signature. The source checks each block as it indexes it, and
`bcr policy check` scans recent blocks. The metric is not stored: after a restart a contract reappears with its next event. Forks of Aave
and Compound emit the same events, so the alert has one series for each contract, which an operator can silence. How many there are on
mainnet was not measured.

# The challenge game and the absence proof

## Problem

A claim says that a sorted set of events is complete. Two things had to be chosen before any code: how a
dispute about it is decided, and how "this event is not in the set" is shown. The target that constrains both
is a refutation committed within 2 s of the seal, a leader crash included. Nothing here was built and timed:
the numbers are read from the sources at the end, or are arithmetic.

## Dispute games

| System | What is disputed | How it is decided | Time | Challenger's stake |
|---|---|---|---|---|
| OP Stack fault dispute game | An L2 output root | Bisection over output roots, then over one block's execution trace, then one VM instruction run on chain | A chess clock per team, with an extension when it runs low | A bond on moves |
| Arbitrum BoLD | A rollup assertion | An all-against-all interactive game; an edge is confirmed by the time that it accumulates | Bounded; 7 days plus 48 hours of grace are the recommended settings | Bonds, confiscated from the loser |
| UMA Optimistic Oracle v3 | Any statement | One dispute transaction, then arbitration outside the contract (the DVM or an escalation manager) | A liveness period on the chain's time, then the arbitration | A bond equal to the asserter's |
| One step | Completeness of a set | One omitted event with its proof, checked when the entry is applied | One commit | None |

The rollups bisect because their witness, a whole execution, is too large to check. Ours is one leaf and two
Merkle paths: about 7 hashes in a block of 75 events and 26 in a log of 40M headers. Bisecting 40M heights
by counts would take 26 rounds, or 52 commits, each waiting for a borrower who gains by delay, and would end
in the same single proof. So the game has one step.

UMA also has one step, but cannot check the dispute, so it needs a disputer's bond and a vote. A refutation
here proves itself. A false one changes nothing, so spam is a matter for admission control and not for bonds.

Three ideas carry over:

- UMA burns part of the loser's bond, half by default. Without that, a borrower could refute their own claim
  at no cost. Lenders are therefore shown `burn_if_refuted`, not the bond.
- Both rollup games count only time that a party could have used. The challenge clock does the same for
  outages: it runs only while a quorum accepts refutations.
- OP Stack's "freeloader" claims show that the right result does not imply the right payee. Here a replica or
  source that sees a proof could send it under its own payee. That changes who is paid, never the verdict, and
  we accept it instead of adding a commit-and-reveal round.

All three assume one honest party online in time. The sweep quorum removes the timing from that assumption.

## Absence proofs

| Scheme | Proof | Fit |
|---|---|---|
| ICS-23 | Existence proofs of the left and right neighbors. Adjacency is inferred from the prefix and suffix lengths of each step, under a configurable tree specification | The right idea. The generality is the risk: the prover supplies the bytes from which the position is inferred |
| Namespaced Merkle tree | Every node carries the least and greatest key below it, so one path shows absence, and a range proof shows completeness | Two 16-byte positions would double every node, and inner nodes would no longer be 64 bytes, which vectorized SHA-256 needs |
| Indexed Merkle tree | Each leaf names the next larger key; one "low" leaf shows absence | Made for insertion, which a sealed set never needs. Member leaves would differ from event leaves, so each member would be hashed twice |
| Positions in replicated state | None: binary search | About 4 bytes a member in the log |

A namespaced tree would make the whole game unnecessary if the source sorted each block by wallet. It does
not, an event has several subjects, and an empty history would still need one proof for each of 40M blocks.

With any of the three trees a refuter needs the members to build the proof, so whoever can withhold a body can
run out the window. We keep the positions in replicated state, and a refutation carries no absence proof.

For offline checks `GetAbsenceProof` returns the two neighbors, as ICS-23 does, but with explicit indexes and a
root that binds the member count. Adjacency is then `successor = predecessor + 1`. For 10,000 members that is
at most 28 hashes, 896 bytes, plus the two members.

## Sources opened

- ethereum-optimism/specs at 1e206e0, `specs/fault-proof/stage-one/fault-dispute-game.md`, through the section Step.
- OffchainLabs/bold at 1018c74, `README.md`; excerpts of the BoLD configuration parameters at docs.arbitrum.io.
- UMAprotocol/protocol at 05a473e, `OptimisticOracleV3.sol`: constructor, `disputeAssertion`, `settleAssertion`.
- cosmos/ics23 at 048493a, `go/proof.go`.
- celestiaorg/nmt at 1f97958, `docs/spec/nmt.md`.
- docs.aztec.network: the reference of `get_low_nullifier_membership_witness`, and the start of "Indexed Merkle Tree".

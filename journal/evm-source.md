# The EVM source

## Receipts

go-ethereum's `types.Receipts.EncodeIndex` writes only the type byte for a type that it does not know, so an OP Stack
deposit would show up as an unexplained root mismatch. The source therefore has its own receipt type with the consensus
fields alone, and uses go-ethereum for the header hash, RLP and the trie.

There is no per-chain configuration. A last receipt from and to the zero address is dropped only if the root does not match
with it and does match without it. Those two fields are unverified, so dropping on their word alone would let an endpoint
stall the source. All 32 real blocks verified at the first attempt: 18,275 logs, and one left out.

## Assumptions about JSON-RPC

Read against go-ethereum v1.17.10 (`internal/ethapi/api.go`, `eth/api_backend.go`, `rpc/errors.go`,
`core/types/receipt.go`) and ethereum/execution-apis (`src/eth/block.yaml` at 1bde1b8, `src/schemas/receipt.yaml` at 0d6b1aa).

| Assumption | Finding | Result |
|---|---|---|
| A missing block or receipt list is `null` | True. Pruned history is error 4444 instead. | Both stall. `null` receipts pass only for a block whose root is that of no receipts. |
| `finalized` always names a block | go-ethereum answers "finalized block not found" until it has one. | Stalls, and is retried. |
| A receipt has `root` or `status`, and may lack `type` | True: the schema requires none of them. | A missing type is 0. |
| A timeout is an HTTP or network error | **False.** go-ethereum sends JSON-RPC error -32002. | Now retried. |
| Polygon's state sync is always outside the root | **False** since PIP-74 (0xPolygon/erigon pull request 42): it is a typed transaction under the root, `0x7f` according to vicnaum/shinode issue 4. | The type is now accepted with the standard encoding. No real block was available to test it; a wrong guess stalls the source and admits nothing. |

Go's HTTP client puts the URL in its errors, providers put API keys in URLs, and the source publishes its stall reason. The
URL is therefore removed from those errors.

## Finality

Blocks are fetched by number, eight at a time. A batch that reaches the finalized height must end in the finalized hash,
which authenticates all of it. A batch that ends earlier, in a backlog or at a failure, rests on the endpoint's word.
Fetching backwards by hash would close that gap, but it is sequential and could store nothing until it reached the first
height. Independent attestors are the defense instead.

## Attestors: pull, not push

Attestors that push their heads sign different heights and may never form a threshold. Here the source asks for its own
head, learns each attestor's, and asks again at the highest height that the threshold has reached. An attestor then
needs no registry client and no notion of the current epoch.

`PrepareClaim` first required the source's own checkpoint. After a restart with the attestors down, it refused claims
that the registry could have sealed. It now depends only on the header log.

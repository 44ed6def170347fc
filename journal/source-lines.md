# Source lines since v0.5.0

These are the lines of Go files, with comments and blank lines and without generated protobuf code, at a05afb7 (v0.5.0) and e58de0c9. `git grep -c '' COMMIT -- '*.go'` counts them, and *tests* are the `_test.go` files.

| Packages | Source before | After | Tests before | After | Deleted or moved |
|---|---|---|---|---|---|
| `internal/node` | 13,881 | 21,182 | 10,381 | 15,012 | The store and the copier of single bodies (2,775 lines), for [packs](packs.md) |
| `internal/registry`, `internal/migration` | 12,269 | 20,357 | 9,074 | 13,327 | The layout of [state format 4](format-5.md), apart from its migration |
| `cmd` | 9,712 | 13,002 | 3,949 | 4,458 | Policy upgrades and revocations moved to `internal/ops` |
| `internal/source` | 6,494 | 9,105 | 4,654 | 6,208 |  |
| `internal/consensus` | 7,691 | 8,959 | 1,691 | 1,869 | The leader's latency and commit-delay checks (200), for [credited time](leader-credit.md); batches by entries (37) |
| `internal/index` | 6,984 | 7,891 | 3,006 | 3,423 |  |
| `client`, `internal/urllist` | 3,752 | 6,666 | 3,242 | 5,077 | The client's own planning (280), for [`PlanClaims`](planning.md) |
| `internal/rpc` | 4,452 | 4,739 | 3,150 | 3,338 |  |
| `internal/watcher`, `internal/keeper` | 4,051 | 4,569 | 3,324 | 3,888 |  |
| `internal/ops` | 1,987 | 3,561 | 367 | 766 |  |
| `internal/base`, `internal/encoding` | 2,748 | 3,752 | 725 | 1,117 |  |
| The other public packages | 6,838 | 8,260 | 2,753 | 3,483 |  |
| Test tools: `internal/testkit`, `test`, `bench`, `typescript` | 17,924 | 23,431 | 6,627 | 11,595 |  |
| **All** | 98,783 | 135,474 | 52,943 | 73,561 |  |

**The source grew by a third, although the aim was to leave less to read.** It gained 50,824 lines and lost 14,133 (`git diff -M --shortstat`), which include lines that moved between files. The tests gained 23,820 and lost 3,202.
The last column names only the larger deletions.

## What could still be deleted

The guess was that so much new code had left thousands of dead or repeated lines. Five searches found about 55.

| Search | Result |
|---|---|
| `deadcode`, with and without `-test` | Seven functions. Three wrappers that only tests called are gone. Four are public API, and the one without a test now has one. |
| Names and struct fields that the source never reads or never sets, by the type checker | The outcome of each source's last head challenge, which no link or metric read; two getters, two configuration fields and one more wrapper. All are gone. |
| Runs of 55 or more tokens that differ only in local names | 47. The longest is the four signing methods of a claim, a transfer and a watermark, which have one line each. The two loaders of genesis files are merged. |
| Protobuf fields, TypeScript exports, scripts and workloads without a user | None |
| Metrics and flags that no page or test names | 18 metrics and 13 flags. They stay, because their help text defines them. |

The probing loops of `addresstable` and `hashindex` stay apart, because both are on the path of apply, and a shared one would compare keys through a function value.

A repetition after the last changes found the same four public functions, no repeated run in the source, and one rule without an effect, in [the choice of endpoints](source-failover.md#one-rank).

## Migrations

They were first in four packages, because I expected that one package would import every daemon's storage. It need not: the owner of the data finds the earlier format, and passes its own writer.
`internal/migration` now reads the registry's states and commands, an EVM source's block database, a watcher's cursor and zstd bodies. The released fixtures open unchanged. These parts stay with their owners:

| Part | Why |
|---|---|
| Index segments of format 2 | They are an input format of the merger, and share six of its private types. The registry, which imports `migration`, is also a layer below the index. |
| The derivation of indexes in `registry/upgrade.go` | It runs the private transactions of apply, so that both give one state. |
| The branches on a rules version | A replica must replay an earlier log exactly. |
| Bodies from before packs | They are not converted: each is a pack of its own. |
| The genesis file of an old `bcr dev` directory | The command runs the operator's upgrade steps, through `provision`. |

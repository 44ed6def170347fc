# Groups of wallets, and the explanation of a refusal

## `--group-by`

A borrower with several wallets had no verdict of their own. A group's row is that of its worst wallet, in the book's usual columns, so no second output format exists.

The danger is a borrower who is split into two groups, of which one is `CLEAN`.

| Input | Decision |
|---|---|
| `Acme Ltd` and `ACME  Ltd` | One group: the key ignores case, white space, control characters and Unicode normalization. The variants of a sample book found the NUL of a fixed-width export. |
| `A-1` and `A1`, or a name inside HTML | Two groups. Dropping punctuation would merge the ids `1.5` and `15`. |
| An empty cell | The book is refused. A spreadsheet saves a merged cell in its first row only, and a guess could be wrong either way. |

## Amounts

A table gives, for each built-in event, the data word of each amount and the slot of its asset. Naming the parameters in the declarations would not say which asset an amount is in.
A test checks the table against the declarations' layouts, which cannot show that two amounts are swapped. The positions for Aave v4 and Morpho Midnight were compared with published declarations; the others,
and the addresses of the seven tokens, were written from memory, and the addresses pass their EIP-55 checksums. An event that names only a market, as in Morpho Blue and Compound v2, gets base units.

The explorer and the TypeScript package get that table as JSON, and each has a decoder of about 15 lines. A call that returns decoded events would need none, but the borrower's page shows events that no registry has yet.

## A proof of any event

`bcr evidence event` reuses the refutation's bundle with a scope in place of the claim. The file's author chooses that scope, and could name the liquidator's slot. So `verify` says separately whether the wallet
is the borrower of a built-in protocol's event.

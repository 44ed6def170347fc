# The second `--genesis` silently replaced the first

**Found by.** Independent testers, which were models.

**Symptom.** `--genesis a.json --genesis b.json` gave the verdict of `b.json`.

**Cause.** The [earlier fix](bug-repeated-flag-keeps-last-value.md) protected seven flags by name.

**Fix.** `cliflag.EnforceSyntax` wraps every flag that is not a list or a map. It compares the texts, because a `Func` flag such as `--covers` cannot print its value.
The same text twice is accepted, since nothing is dropped.

**Cost.** `--source-arg` and `BCR_NODE_ARGS` can no longer override an earlier argument. Two test fixtures did.

**Tests.** `TestEveryFlagOfOneValueRefusesASecond` walks the command tree.

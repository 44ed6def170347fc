# Listing claims by status

## Problem

`ListClaims` read at most 10,000 claims a call, in sequence order. Keepers alone seal that many in three hours. After that,
the explorer's Refuted and Open lists began with empty pages, and so did its overview, which excludes series claims.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The explorer follows empty pages | One call for each 10,000 claims, at every refresh: about 3,000 calls after a year of keepers. |
| An index key for each claim and status | Adds a write to every seal, and a delete to every settlement. |
| An index of refuted, void and disproved claims, and a scan of the settlement table for open ones | One claim with a long window makes that scan read every settlement since. It does not help `exclude_series`. |
| A cache of ranges without a match | The first calls after each restart still return empty pages. |
| **Counts by status for aligned ranges of 2^8, 2^16 and 2^24 sequences** | Chosen. |

## Design

A bucket stores its number of series claims, and its settled claims by status, inside and outside series. The other counts
follow from the bucket's size, so a seal outside a series writes nothing. A batch of entries writes each changed bucket once.
To find the next match, a list reads at most 256 buckets at each level in each direction, and then 256 claims.

The counts are replicated state under rules version 3. The migration that moves spans into wallet records already reads every
old claim, so it also counts them. A bucket that it has not passed is scanned as before.

## Limits

A list by `subject` or `account` uses the address index, and not the counts. `series_id` does not distinguish between series.

## Cost

`BenchmarkSealAndFinalize` with 300,000 claims, three alternating runs on a busy shared machine, in µs for each claim:

| | Seal | Tick |
|---|---|---|
| Without the counts | 16.2, 16.1, 16.0 | 2.06, 2.17, 2.00 |
| With them | 17.6, 15.8, 15.3 | 2.34, 2.14, 2.12 |

The difference in seals is noise. A tick may cost 0.1 µs more for each claim. The disk holds 1,154 bytes a claim in both.

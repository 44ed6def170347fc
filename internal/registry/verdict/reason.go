package verdict

import bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"

// explanations is indexed by bcrv1.VerdictReason.
var explanations = [...]struct {
	kind   bcrv1.VerdictKind
	remedy string
}{
	bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN: {kind: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND},
	bcrv1.VerdictReason_VERDICT_REASON_FROZEN: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the registry is frozen until its operator replaces the attestors, so no coverage counts",
	},
	bcrv1.VerdictReason_VERDICT_REASON_AWAITING_CHECKPOINT: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the relay must commit a new checkpoint, the first since genesis, a restore or an unfreeze",
	},
	bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "no quorum confirmed this replica's head within max_lag: repeat the read as a linearizable one",
	},
	bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN,
		"too few attestors confirmed the head to this replica in the last 30 s: ask another replica, or have the operator check the sources, attestors and endpoints",
	},
	bcrv1.VerdictReason_VERDICT_REASON_HEAD_IN_FUTURE: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the latest block is dated in the future: check your clock, or have the operator check the attestors' endpoints",
	},
	bcrv1.VerdictReason_VERDICT_REASON_HEAD_TOO_OLD: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the attested head is older than max_head_age: the source, attestors and relay must commit a newer checkpoint",
	},
	bcrv1.VerdictReason_VERDICT_REASON_LOOKBACK_PRECEDES_SOURCE: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the lookback starts before the source's first block: shorten it, or set it to off",
	},
	bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "the replica is more than 5 s behind with this wallet's coverage: wait, or read its verdict directly",
	},
	bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, "claim the gaps under this policy, with its bond and window (bcr claim submit)",
	},
	bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED: {
		bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN,
		"claim the gaps (bcr claim submit). New blocks stay covered only by a series with these terms and a keeper (bcr series list)",
	},
	bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN: {
		bcrv1.VerdictKind_VERDICT_KIND_PENDING, "wait until the open claims are final",
	},
	bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT: {
		bcrv1.VerdictKind_VERDICT_KIND_PENDING, "wait until watchers have swept the claims on the latest blocks",
	},
}

// outcome is the part of a verdict that a lender acts on. Neither its zero value nor any result of explainReason is clean.
type outcome struct {
	kind   bcrv1.VerdictKind
	reason bcrv1.VerdictReason
	remedy string
	// needsWalletClaim is that of bcrv1.VerdictChange. Only a Monitor sets it.
	needsWalletClaim bool
}

// explainReason returns the outcome of a verdict that is not clean for reason.
func explainReason(reason bcrv1.VerdictReason) outcome {
	return outcome{kind: explanations[reason].kind, reason: reason, remedy: explanations[reason].remedy}
}

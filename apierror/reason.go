package apierror

import bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"

// Reason is the machine-readable cause of an Error.
type Reason = bcrv1.Reason

const (
	// OutcomeUnknown means that the write may or may not be applied. Resend the same request.
	OutcomeUnknown = bcrv1.Reason_REASON_OUTCOME_UNKNOWN
	// NoQuorum means that the replica has no leader with a quorum. Retry on another replica.
	NoQuorum = bcrv1.Reason_REASON_NO_QUORUM
	// Recovering means that the replica is catching up after a start. Retry on another replica.
	Recovering = bcrv1.Reason_REASON_RECOVERING
	// Overloaded means that an admission limit is reached. Retry after a backoff.
	Overloaded = bcrv1.Reason_REASON_OVERLOADED
	// StorageFailure means that a disk is full or failing. Retry on another replica.
	StorageFailure = bcrv1.Reason_REASON_STORAGE_FAILURE
	// Frozen means that conflicting checkpoints or a restore froze the registry. Retry after the operator unfreezes it.
	Frozen = bcrv1.Reason_REASON_FROZEN
	// HeadersMissing means that the replica's header table lacks a height. Retry.
	HeadersMissing = bcrv1.Reason_REASON_HEADERS_MISSING
	// StaleSeal means that the body's retention, term or configuration ended before the seal was applied. Retry.
	StaleSeal = bcrv1.Reason_REASON_STALE_SEAL
	// RangeNotCovered means that the index or source lacks heights of the range. Retry, or use another one.
	RangeNotCovered = bcrv1.Reason_REASON_RANGE_NOT_COVERED
	// Unavailable means that the server or one of its dependencies cannot be reached. Retry.
	Unavailable = bcrv1.Reason_REASON_UNAVAILABLE
	// InvalidArgument means that a field is missing or malformed.
	InvalidArgument = bcrv1.Reason_REASON_INVALID_ARGUMENT
	// LimitExceeded means that a size or count is past its limit. Split the request.
	LimitExceeded = bcrv1.Reason_REASON_LIMIT_EXCEEDED
	// InvalidSignature means that the signature is not that of the named signer.
	InvalidSignature = bcrv1.Reason_REASON_INVALID_SIGNATURE
	// WrongRegistry means that the request names another registry.
	WrongRegistry = bcrv1.Reason_REASON_WRONG_REGISTRY
	// WrongEpoch means that the request or cursor belongs to another epoch. Read the current epoch and start again.
	WrongEpoch = bcrv1.Reason_REASON_WRONG_EPOCH
	// WrongSource means that the request names another source.
	WrongSource = bcrv1.Reason_REASON_WRONG_SOURCE
	// InvalidScope means that the scope's range, subject or filter is not admissible.
	InvalidScope = bcrv1.Reason_REASON_INVALID_SCOPE
	// InvalidProof means that a proof does not verify.
	InvalidProof = bcrv1.Reason_REASON_INVALID_PROOF
	// MemberUnordered means that a member precedes the one before it.
	MemberUnordered = bcrv1.Reason_REASON_MEMBER_UNORDERED
	// MemberDuplicate means that a member repeats the one before it.
	MemberDuplicate = bcrv1.Reason_REASON_MEMBER_DUPLICATE
	// OutOfScope means that an event does not match the scope.
	OutOfScope = bcrv1.Reason_REASON_OUT_OF_SCOPE
	// TooManyMembers means that the claim is past the member limit. Split its range.
	TooManyMembers = bcrv1.Reason_REASON_TOO_MANY_MEMBERS
	// MembersMismatch means that the members differ from the signed count or root.
	MembersMismatch = bcrv1.Reason_REASON_MEMBERS_MISMATCH
	// TooFewAttestors means that fewer than the threshold of distinct attestors signed.
	TooFewAttestors = bcrv1.Reason_REASON_TOO_FEW_ATTESTORS
	// Expired means that the challenge clock is past the request's expiry. Sign a new request.
	Expired = bcrv1.Reason_REASON_EXPIRED
	// RangeNotAttested means that the range is outside the heights of the committed checkpoint.
	RangeNotAttested = bcrv1.Reason_REASON_RANGE_NOT_ATTESTED
	// BondOutOfRange means that the bond is outside the registry's limits.
	BondOutOfRange = bcrv1.Reason_REASON_BOND_OUT_OF_RANGE
	// WindowOutOfRange means that the window is outside the registry's limits.
	WindowOutOfRange = bcrv1.Reason_REASON_WINDOW_OUT_OF_RANGE
	// InsufficientFunds means that the balance is too small. Fund the account, and resend the same request. Sign a new one
	// only if the refusal is Stored, because an earlier copy of the request can otherwise still be applied.
	InsufficientFunds = bcrv1.Reason_REASON_INSUFFICIENT_FUNDS
	// EventIsMember means that the event is a member of the claim, so it is not an omission.
	EventIsMember = bcrv1.Reason_REASON_EVENT_IS_MEMBER
	// ClaimSettled means that the claim is no longer open. Submit the omission as evidence.
	ClaimSettled = bcrv1.Reason_REASON_CLAIM_SETTLED
	// CheckpointMismatch means that the checkpoint does not extend the committed one. Read that one and prove again.
	CheckpointMismatch = bcrv1.Reason_REASON_CHECKPOINT_MISMATCH
	// FailedPrecondition means that the current state does not allow the operation.
	FailedPrecondition = bcrv1.Reason_REASON_FAILED_PRECONDITION
	// Superseded means that another command of the operator was applied after this one was issued. Check the state, and issue it again.
	Superseded = bcrv1.Reason_REASON_SUPERSEDED
	// NotFound means that the named object does not exist.
	NotFound = bcrv1.Reason_REASON_NOT_FOUND
	// PermissionDenied means that the caller lacks the required credential or role.
	PermissionDenied = bcrv1.Reason_REASON_PERMISSION_DENIED
	// Internal means that the server failed unexpectedly. A write's outcome is unknown.
	Internal = bcrv1.Reason_REASON_INTERNAL
)

// Package quorummodel searches every bounded history of a model of Raft, recovery and the suspension of a voter for a lost entry
// or a second leader of one term. It shares no code with internal/consensus, which internal/testkit/simulation tests.
//
// The model has terms, pre-votes, configurations that take effect when they are applied, fences, rejoins with vote exclusions, and old
// and empty disks. An append, an acknowledgement, a vote, a fence and an exclusion can take any time or be lost, and can arrive after
// its sender's restart. The first probe of a recovery is one step. A replica that is down or partitioned takes no step. A leader
// may suspend any voter at any time, so no result depends on a timeout. Damaged records, snapshots, reads and the operator's changes are not modeled.
// Nor is core/candidates.go, which only withholds votes, so two campaigns with two restarts can show a violation that the product prevents.
//
// The default bounds take seconds. For larger ones, which journal/suspension.md lists:
//
//	GOGC=3 go test ./internal/testkit/quorummodel -timeout 0 -v -run Bounded -replicas 5 -suspended=false -entries 3 -slots 100000000
package quorummodel

// Package commandid identifies an operator's command across its attempts.
package commandid

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// Header is the HTTP header that holds ID.String().
const Header = "Bcr-Command-Id"

// ID is equal in all attempts of one command.
type ID struct {
	// AfterIndex is the commit index of a linearizable read that preceded the first attempt.
	AfterIndex uint64
	// Nonce is random, and not 0.
	Nonce uint64
}

// New returns an ID with a random nonce.
func New(afterIndex uint64) ID { return ID{afterIndex, max(1, rand.Uint64())} }

// String returns the two numbers in decimal, with a hyphen between them.
func (id ID) String() string { return fmt.Sprintf("%d-%d", id.AfterIndex, id.Nonce) }

// Parse is the inverse of ID.String.
func Parse(text string) (id ID, err error) {
	if _, err := fmt.Sscanf(text, "%d-%d", &id.AfterIndex, &id.Nonce); err != nil || id.Nonce == 0 || id.String() != text {
		return ID{}, fmt.Errorf("header %s is %.50q; expected COMMIT_INDEX-NONCE in decimal, with a nonce above 0", Header, text)
	}
	return id, nil
}

type contextKey struct{}

// NewContext returns a context whose command has id. Its caller builds the command from the read at id.AfterIndex, and so must
// build it again after SUPERSEDED.
func NewContext(ctx context.Context, id ID) context.Context {
	return context.WithValue(ctx, contextKey{}, id)
}

// FromContext returns the id of NewContext.
func FromContext(ctx context.Context) (id ID, isSet bool) {
	id, isSet = ctx.Value(contextKey{}).(ID)
	return id, isSet
}

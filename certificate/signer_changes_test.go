package certificate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiredSignersCertifyNoLaterBlockAndNameNoOtherSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		changeTimestamp uint64
		edit            func(*vectorBuilder)
		expected        error
	}{
		"block before the change": {sweptTimestamp, func(*vectorBuilder) {}, nil},
		"block after the change":  {sweptTimestamp - 1, func(*vectorBuilder) {}, ErrSignerSet},
		"later set":               {sweptTimestamp - 1, (*vectorBuilder).addTwoSuccessions, nil},
		"other successor":         {sweptTimestamp, func(b *vectorBuilder) { b.addSuccession(b.makeSet(1, 7, 8, 9)) }, ErrSignerSet},
		"successor of another successor": {sweptTimestamp, func(b *vectorBuilder) {
			b.addSuccession(b.makeSet(1, 7, 8, 9))
			b.addSuccession(b.makeSet(2, 7, 8, 9))
		}, ErrSignatures},
	} {
		t.Run(name, func(t *testing.T) {
			b := newVectorBuilder(t)
			test.edit(b)
			required := Requirements{
				RegistryID: b.RegistryID, ChainID: b.ChainID, SignerSet: b.trusted, PolicyHash: b.Policy.Hash(), Now: time.Unix(sweptTimestamp, 0),
				SignerChanges: []SignerChange{{b.makeSet(1, 1, 2, 3, 4, 5, 6), test.changeTimestamp}},
			}
			require.ErrorIs(t, b.Verify(required, b.Verdict.Wallet), test.expected)
			b.signBook()
			require.ErrorIs(t, b.VerifyBook(required, makeVerdicts(11)), test.expected)
		})
	}
}

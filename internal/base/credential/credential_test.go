package credential

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

func newIssuer(t *testing.T) *Issuer {
	key, err := crypto.ToECDSA(crypto.Keccak256([]byte("watcher")))
	require.NoError(t, err)
	return &Issuer{Key: key, Audience: common.Hash{1}}
}

func issueAndParse(t *testing.T, issuer *Issuer, audience common.Hash) Credential {
	token, err := issuer.GetToken()
	require.NoError(t, err)
	parsed, err := Parse(token, audience)
	require.NoError(t, err)
	return parsed
}

func TestTokenNamesItsAccountOnlyOnItsRegistry(t *testing.T) {
	issuer := newIssuer(t)
	account := crypto.PubkeyToAddress(issuer.Key.PublicKey)
	require.Equal(t, account, issueAndParse(t, issuer, issuer.Audience).Account)
	require.NotEqual(t, account, issueAndParse(t, issuer, common.Hash{2}).Account)
}

func TestTokenExpiresAndIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := newIssuer(t)
		first := issueAndParse(t, issuer, issuer.Audience)
		time.Sleep(renewalInterval)
		require.True(t, first.IsCurrent())
		time.Sleep(renewalInterval)
		require.False(t, first.IsCurrent())
		require.True(t, issueAndParse(t, issuer, issuer.Audience).IsCurrent())
		require.False(t, Credential{expiry: time.Now().Add(maxLifetime + time.Second)}.IsCurrent())
	})
}

func TestMalformedTokenIsAnError(t *testing.T) {
	for _, token := range []string{"", ".", "1", "1.", "1.zz", "-1.00", "1.00", "99999999999999999999.00"} {
		_, err := Parse(token, common.Hash{1})
		require.Error(t, err, token)
	}
}

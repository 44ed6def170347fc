package api

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestPackedWalletsMustBeWholeAddressesWithinTheLimit(t *testing.T) {
	first, second := common.Address{1}, common.Address{19: 2}
	wallets, err := parseBatchWallets(&bcrv1.BatchGetVerdictsRequest{PackedWallets: append(first.Bytes(), second[:]...)})
	require.NoError(t, err)
	require.Equal(t, []common.Address{first, second}, wallets)
	for request, expected := range map[*bcrv1.BatchGetVerdictsRequest]apierror.Reason{
		{PackedWallets: first[1:]}:                                              apierror.InvalidArgument,
		{PackedWallets: first[:], Wallets: []string{second.Hex()}}:              apierror.InvalidArgument,
		{PackedWallets: make([]byte, (maxBatchWallets+1)*common.AddressLength)}: apierror.LimitExceeded,
	} {
		_, err := parseBatchWallets(request)
		require.Equal(t, expected, apierror.ReasonOf(err))
	}
}

package api

import (
	"slices"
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
		{PackedWallets: first[1:]}:                                                               apierror.InvalidArgument,
		{PackedWallets: first[:], Wallets: []string{second.Hex()}}:                               apierror.InvalidArgument,
		{PackedWallets: make([]byte, (maxBatchWallets+1)*common.AddressLength)}:                  apierror.LimitExceeded,
		{PackedWallets: make([]byte, (maxPackedOutlines+1)*common.AddressLength), Outline: true}: apierror.LimitExceeded,
		{PackedWallets: first[:], PackedChecksums: make([]byte, checksumLength-1)}:               apierror.InvalidArgument,
		{Wallets: []string{first.Hex()}, PackedChecksums: make([]byte, checksumLength)}:          apierror.InvalidArgument,
	} {
		_, err := parseBatchWallets(request)
		require.Equal(t, expected, apierror.ReasonOf(err))
	}
}

func TestPackedChecksumWithAnyWrongBitIsRefused(t *testing.T) {
	wallet := common.HexToAddress("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed")
	request := &bcrv1.BatchGetVerdictsRequest{
		PackedWallets: slices.Concat(wallet[:], wallet[:]), PackedChecksums: []byte{0, 0, 0, 0, 0, 0x20, 0x52, 0x20, 0x02, 0x94},
	}
	_, err := parseBatchWallets(request)
	require.NoError(t, err)
	for bit := range 8 * len(request.GetPackedChecksums()) {
		request.PackedChecksums[bit/8] ^= 1 << (bit % 8)
		_, err := parseBatchWallets(request)
		require.ErrorContains(t, err, "invalid EIP-55 checksum")
		request.PackedChecksums[bit/8] ^= 1 << (bit % 8)
	}
}

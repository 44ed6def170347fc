package api

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxBatchWallets = 10_000
	// maxPackedOutlines wallets with their checksums and the largest filter fit in admission.MaxMessageBytes, and an index among them in 2 bytes.
	maxPackedOutlines = 32_000
	// checksumLength bytes have a bit for each hex digit of an address.
	checksumLength = 2 * common.AddressLength / 8
)

func parseBatchWallets(request *bcrv1.BatchGetVerdictsRequest) ([]common.Address, error) {
	packed, checksums := request.GetPackedWallets(), request.GetPackedChecksums()
	walletCount, maxWalletCount := len(packed)/common.AddressLength, maxBatchWallets
	if len(checksums) > 0 && len(checksums) != walletCount*checksumLength {
		return nil, apierror.New(apierror.InvalidArgument, "packed_checksums has %d bytes, expected 0 or %d", len(checksums), walletCount*checksumLength)
	}
	if len(packed) == 0 {
		return parseWallets(request.GetWallets())
	}
	if len(request.GetWallets()) > 0 || len(packed)%common.AddressLength != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "packed_wallets excludes wallets, and its %d bytes must be a multiple of %d", len(packed), common.AddressLength)
	}
	if request.GetOutline() {
		maxWalletCount = maxPackedOutlines
	}
	if err := checkWalletCount(walletCount, maxWalletCount); err != nil {
		return nil, err
	}
	wallets := make([]common.Address, walletCount)
	for i := range wallets {
		wallets[i] = common.Address(packed[i*common.AddressLength:])
		if len(checksums) > 0 && !isValidChecksum(wallets[i], [checksumLength]byte(checksums[i*checksumLength:])) {
			return nil, apierror.New(apierror.InvalidArgument, "packed_checksums[%d]: address %s has an invalid EIP-55 checksum", i, hexfield.FormatAddress(wallets[i]))
		}
	}
	return wallets, nil
}

// isValidChecksum reports whether checksum is zero, or has the uppercase digits of wallet's EIP-55 form.
func isValidChecksum(wallet common.Address, checksum [checksumLength]byte) bool {
	var expected [checksumLength]byte
	if checksum == expected {
		return true
	}
	for i, digit := range []byte(wallet.Hex()[2:]) {
		if 'A' <= digit && digit <= 'F' {
			expected[i/8] |= 0x80 >> (i % 8)
		}
	}
	return checksum == expected
}

func checkWalletCount(walletCount, maxWalletCount int) error {
	if walletCount > maxWalletCount {
		return apierror.New(apierror.LimitExceeded, "%d wallets exceed the limit of %d a request", walletCount, maxWalletCount)
	}
	return nil
}

func parseWallets(texts []string) (wallets []common.Address, err error) {
	if err := checkWalletCount(len(texts), maxBatchWallets); err != nil {
		return nil, err
	}
	wallets = make([]common.Address, len(texts))
	for i, text := range texts {
		if wallets[i], err = hexfield.ParseAddress("wallet", text); err != nil {
			return nil, fmt.Errorf("wallets[%d]: %w", i, err)
		}
	}
	return wallets, nil
}

package book

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	addressDigitCount = 2 * common.AddressLength
	wordDigitCount    = 2 * common.HashLength
	// wordPadding extends an address to a 32-byte word.
	wordPadding = "000000000000000000000000"
	// minEncodedLength is the number of letters and digits that 160 bits need in base 62, the densest alphanumeric notation.
	minEncodedLength = 27
	base64Length     = 28
)

// chainsByShortName has the EIP-3770 names of the chains with built-in policies.
var chainsByShortName = map[string]policy.Chain{"eth": policy.Mainnet, "oeth": policy.OPMainnet, "base": policy.Base, "arb1": policy.Arbitrum}

// roundedAddressPattern matches what a spreadsheet makes of an address in decimal.
var roundedAddressPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+4\d$`)

// splitAddress returns the chain prefix of cell, with its colon, and the rest without the notations \x and wordPadding.
func splitAddress(cell string) (prefix, address string) {
	start := strings.LastIndexByte(cell, ':') + 1
	prefix, address = cell[:start], cell[start:]
	if !hasHexPrefix(address) {
		return "", cell
	}
	switch digits := address[2:]; {
	case len(digits) == wordDigitCount && strings.HasPrefix(digits, wordPadding):
		address = "0x" + digits[len(wordPadding):]
	case address[0] == '\\':
		address = "0x" + digits
	}
	return prefix, address
}

// parseWallet returns the address in cell. A chain prefix must name one of chainIDs.
func parseWallet(cell string, chainIDs []uint64) (common.Address, error) {
	prefix, text := splitAddress(cell)
	address, err := hexfield.ParseAddress("wallet", text)
	if err != nil || prefix == "" {
		return address, err
	}
	name, expected := strings.ToLower(strings.TrimSuffix(prefix, ":")), make([]string, len(chainIDs))
	for i, chainID := range chainIDs {
		expected[i] = "eip155:" + strconv.FormatUint(chainID, 10)
		if chain, isKnown := chainsByShortName[name]; name == expected[i] || isKnown && uint64(chain) == chainID {
			return address, nil
		}
	}
	return common.Address{}, fmt.Errorf("wallet: the prefix %.40q does not name the registry's chain, %s", name, strings.Join(expected, " or "))
}

// hasAddressSyntax reports whether cell is in a notation of parseWallet, whatever its chain and checksum.
func hasAddressSyntax(cell string) bool {
	_, address := splitAddress(cell)
	return len(address) == 2+addressDigitCount && hasHexPrefix(address) && isHex(address[2:])
}

// mayHoldAddress reports whether cell can identify a wallet. It accepts far more than parseWallet does, because a cell that it
// overlooks lets another column be chosen: any text with a token that is long enough for 160 bits and is no hash, a damaged or
// abbreviated address, and an ENS name.
func mayHoldAddress(cell string) bool {
	if _, address := splitAddress(cell); hasHexPrefix(address) && len(address) < 2+wordDigitCount {
		return true
	}
	if len(cell) > len(".eth") && strings.EqualFold(cell[len(cell)-len(".eth"):], ".eth") ||
		len(cell) == base64Length && cell[base64Length-1] == '=' ||
		strings.Contains(cell, "+4") && roundedAddressPattern.MatchString(cell) {
		return true
	}
	if len(cell) < minEncodedLength {
		return false
	}
	for token := range strings.FieldsFuncSeq(cell, isTokenSeparator) {
		if len(token) >= minEncodedLength && strings.ContainsAny(token, "0123456789") && !isHash(token) {
			return true
		}
	}
	return false
}

// isWalletLike is mayHoldAddress without sentences, such as a title that mentions an address.
func isWalletLike(cell string) bool {
	return mayHoldAddress(cell) && !strings.ContainsFunc(cell, unicode.IsSpace)
}

// isHash reports whether token is a 32-byte word in hex that is no padded address.
func isHash(token string) bool {
	digits := token[max(0, len(token)-wordDigitCount):]
	return len(digits) == wordDigitCount && len(token) <= 2+wordDigitCount && isHex(digits) &&
		!strings.HasPrefix(digits, wordPadding) && !strings.HasSuffix(digits, wordPadding)
}

// hasHexPrefix reports whether text starts with 0x or \x, and a hex digit.
func hasHexPrefix(text string) bool {
	return len(text) > 2 && (text[0] == '0' || text[0] == '\\') && (text[1] == 'x' || text[1] == 'X') && isHex(text[2:3])
}

func isHex(text string) bool { return strings.Trim(text, "0123456789abcdefABCDEF") == "" }

func isTokenSeparator(character rune) bool {
	return character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

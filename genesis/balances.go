package genesis

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
)

// extractBalances decodes the balances of content, and returns content without them. It accepts only the layout that Encode writes,
// and returns a nil map for any other. For millions of balances it is three times as fast as encoding/json, which matters because a
// replica reads them at each start.
func extractBalances(content []byte) (balances map[common.Address]uint64, remainder []byte) {
	const opening, closing, accountPrefix, separator = "\n  \"balances\": {\n", "\n  }", `    "0x`, `": `
	const amountOffset = len(accountPrefix) + 2*common.AddressLength + len(separator)
	head, tail, hasOpening := bytes.Cut(content, []byte(opening))
	body, tail, hasClosing := bytes.Cut(tail, []byte(closing))
	if !hasOpening || !hasClosing {
		return nil, nil
	}
	balances = make(map[common.Address]uint64, len(body)/(amountOffset+len("0,\n"))+1)
	for line := range bytes.SplitSeq(body, []byte(",\n")) {
		if len(line) <= amountOffset || !bytes.HasPrefix(line, []byte(accountPrefix)) || !bytes.HasSuffix(line[:amountOffset], []byte(separator)) {
			return nil, nil
		}
		var account common.Address
		_, accountErr := hex.Decode(account[:], line[len(accountPrefix):amountOffset-len(separator)])
		digits := line[amountOffset:]
		amount, amountErr := strconv.ParseUint(string(digits), 10, 64)
		if accountErr != nil || amountErr != nil || digits[0] == '0' && len(digits) > 1 {
			return nil, nil
		}
		balances[account] = amount
	}
	return balances, slices.Concat(head, []byte(opening+closing), tail)
}

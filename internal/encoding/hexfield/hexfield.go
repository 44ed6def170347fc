// Package hexfield parses and formats the hexadecimal fields of API messages and files.
package hexfield

import (
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
)

// MaxProofHashes bounds a list of hashes. The longest list is a consistency proof, at most two per level.
const MaxProofHashes = 128

const maxQuotedLength = 140

// stackValueSize is the size of the largest value that FormatHex encodes on the stack: the data prefix of an event.
const stackValueSize = 256

// privateKeyPattern matches a private key, also one that lacks a few digits. An error never quotes it.
var privateKeyPattern = regexp.MustCompile(`[[:xdigit:]]{48,}`)

// ParseHex decodes text, which must be 0x and exactly len(dst) bytes in hex, into dst. Here and in the other
// parsers, field names the value in the error.
func ParseHex(field, text string, dst []byte) error {
	if len(text) == 2+2*len(dst) && strings.EqualFold(text[:2], "0x") {
		if _, err := hex.Decode(dst, []byte(text[2:])); err == nil {
			return nil
		}
	}
	quoted := text[:min(len(text), maxQuotedLength)]
	if match := privateKeyPattern.FindStringIndex(quoted); match != nil {
		digitCount := len(text) - match[0] - len(strings.TrimLeft(text[match[0]:], "0123456789abcdefABCDEF"))
		return apierror.New(apierror.InvalidArgument, "%s: expected 0x and %d hex digits, got a value with %d (not shown, since it could be a private key)", field, 2*len(dst), digitCount)
	}
	return apierror.New(apierror.InvalidArgument, "%s: expected 0x and %d hex digits, got %q", field, 2*len(dst), quoted)
}

// ParseAddress decodes an address. One in mixed case must have a valid EIP-55 checksum.
func ParseAddress(field, text string) (common.Address, error) {
	var address common.Address
	if err := ParseHex(field, text, address[:]); err != nil {
		return common.Address{}, err
	}
	digits := text[2:]
	if strings.ContainsAny(digits, "ABCDEF") && strings.ContainsAny(digits, "abcdef") && digits != address.Hex()[2:] {
		return common.Address{}, apierror.New(apierror.InvalidArgument, "%s: address %s has an invalid EIP-55 checksum", field, text)
	}
	return address, nil
}

// ParseHash decodes a 32-byte value.
func ParseHash(field, text string) (common.Hash, error) {
	var hash common.Hash
	err := ParseHex(field, text, hash[:])
	return hash, err
}

// ParseHashes decodes the hashes of a proof.
func ParseHashes(field string, texts []string) ([]common.Hash, error) {
	if len(texts) > MaxProofHashes {
		return nil, apierror.New(apierror.InvalidProof, "%s has %d hashes; the limit is %d", field, len(texts), MaxProofHashes)
	}
	if len(texts) == 0 {
		return nil, nil
	}
	var parser FieldParser
	hashes := make([]common.Hash, len(texts))
	for i, text := range texts {
		hashes[i] = parser.ParseHash(field, text)
	}
	return hashes, parser.Err()
}

// FormatAddress returns an address in lower case. Unlike Address.Hex, it computes no checksum.
func FormatAddress(address common.Address) string {
	return FormatHex(address[:])
}

// FormatHex is hexutil.Encode with one allocation instead of two.
func FormatHex(value []byte) string {
	return string(hex.AppendEncode(append(make([]byte, 0, 2+2*stackValueSize), "0x"...), value))
}

// FormatHashes is the inverse of ParseHashes.
func FormatHashes(hashes []common.Hash) []string {
	texts := make([]string, len(hashes))
	for i, hash := range hashes {
		texts[i] = FormatHex(hash[:])
	}
	return texts
}

// FieldParser parses the hex fields of one message and keeps the first error.
type FieldParser struct {
	err error
}

// ParseAddress decodes an address, unless an earlier field failed.
func (p *FieldParser) ParseAddress(field, text string) (address common.Address) {
	if p.err == nil {
		address, p.err = ParseAddress(field, text)
	}
	return address
}

// ParseHash decodes a 32-byte value, unless an earlier field failed.
func (p *FieldParser) ParseHash(field, text string) (hash common.Hash) {
	if p.err == nil {
		hash, p.err = ParseHash(field, text)
	}
	return hash
}

// ParseBytes decodes exactly size bytes, unless an earlier field failed.
func (p *FieldParser) ParseBytes(field, text string, size int) []byte {
	value := make([]byte, size)
	if p.err == nil {
		p.err = ParseHex(field, text, value)
	}
	return value
}

// Err returns the first error.
func (p *FieldParser) Err() error { return p.err }

// Package eip712 hashes and signs typed data in the domain of bcr.
package eip712

import (
	"encoding/binary"
	"encoding/json"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Type is an EIP-712 struct type. A value is one 32-byte word per field,
// and both the digest and the JSON derive from those words.
type Type struct {
	name   string
	fields []structField
	hash   common.Hash
}

type structField struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// The domain has no chain id, so a wallet signs on whichever chain it is connected to. Each message names
// its registry instead.
const (
	domainName    = "bcr"
	domainVersion = "1"
)

var (
	domainType      = NewType("EIP712Domain", "string name,string version")
	domainSeparator = domainType.HashStruct([]common.Hash{
		crypto.Keccak256Hash([]byte(domainName)),
		crypto.Keccak256Hash([]byte(domainVersion)),
	})
)

// NewType returns the type name(fieldList).
func NewType(name, fieldList string) *Type {
	result := &Type{name: name, hash: crypto.Keccak256Hash([]byte(name + "(" + fieldList + ")"))}
	for field := range strings.SplitSeq(fieldList, ",") {
		fieldType, fieldName, _ := strings.Cut(field, " ")
		result.fields = append(result.fields, structField{Name: fieldName, Type: fieldType})
	}
	return result
}

// HashStruct returns the hashStruct of a value.
func (t *Type) HashStruct(words []common.Hash) common.Hash {
	encoded := append(make([]byte, 0, (1+len(words))*common.HashLength), t.hash[:]...)
	for i := range words {
		encoded = append(encoded, words[i][:]...)
	}
	return crypto.Keccak256Hash(encoded)
}

// ComputeDigest returns the hash that is signed.
func (t *Type) ComputeDigest(words []common.Hash) common.Hash {
	structHash := t.HashStruct(words)
	return crypto.Keccak256Hash([]byte("\x19\x01"), domainSeparator[:], structHash[:])
}

// FormatJSON returns the argument of eth_signTypedData_v4, for a type whose fields are all atomic. Integers are decimal
// strings, because a JSON number loses precision above 2^53.
func (t *Type) FormatJSON(words []common.Hash) string {
	message := make(map[string]any, len(words))
	for i, field := range t.fields {
		switch field.Type {
		case "address":
			message[field.Name] = common.BytesToAddress(words[i][:])
		case "bytes32":
			message[field.Name] = words[i]
		case "bool":
			message[field.Name] = words[i] != common.Hash{}
		default:
			message[field.Name] = words[i].Big().String()
		}
	}
	encoded, _ := json.Marshal(map[string]any{ // Every value here has a JSON form.
		"types":       map[string][]structField{domainType.name: domainType.fields, t.name: t.fields},
		"primaryType": t.name,
		"domain":      map[string]string{"name": domainName, "version": domainVersion},
		"message":     message,
	})
	return string(encoded)
}

// EncodeUint returns the word of an unsigned integer.
func EncodeUint(value uint64) (word common.Hash) {
	binary.BigEndian.PutUint64(word[common.HashLength-8:], value)
	return word
}

// EncodeAddress returns the word of an address.
func EncodeAddress(address common.Address) common.Hash { return common.BytesToHash(address[:]) }

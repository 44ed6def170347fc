package policy

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
)

const (
	maxSignatureLength = 4096
	maxParameterCount  = 32
	maxIndexedCount    = int(claim.Topic3)
	// maxWordCount caps the size of a static array, far past the last slot.
	maxWordCount = 1 << 16
)

var (
	tokenPattern      = regexp.MustCompile(`[\w$]+|\[\d*\]|\S`)
	identifierPattern = regexp.MustCompile(`^[A-Za-z_$][\w$]*$`)
	arrayPattern      = regexp.MustCompile(`^\[([1-9]\d{0,3})?\]$`)
	elementaryTypes   = listElementaryTypes()
)

// listElementaryTypes maps each spelling of an elementary ABI type to its canonical name.
func listElementaryTypes() map[string]string {
	names := []string{"address", "bool", "string", "bytes", "function"}
	for size := 1; size <= common.HashLength; size++ {
		names = append(names, fmt.Sprint("bytes", size), fmt.Sprint("uint", 8*size), fmt.Sprint("int", 8*size))
	}
	types := map[string]string{"uint": "uint256", "int": "int256"}
	for _, name := range names {
		types[name] = name
	}
	return types
}

// abiType is a type with its layout in an event's data.
type abiType struct {
	canonical string
	dynamic   bool
	// wordCount is the number of words that the type takes in place. A dynamic type takes one, its offset.
	wordCount int
	// addressWords has bit i set if word i is an address.
	addressWords uint64
}

type parameter struct {
	abiType
	name    string
	indexed bool
}

// signature is a parsed Solidity event.
type signature struct {
	name       string
	parameters []parameter
}

// parseSignature parses a canonical signature, or a declaration with parameter names and "indexed".
func parseSignature(text string) (signature, error) {
	if len(text) > maxSignatureLength {
		return signature{}, fmt.Errorf("the signature has %d bytes; the limit is %d", len(text), maxSignatureLength)
	}
	parser := signatureParser{tokens: tokenPattern.FindAllString(text, -1)}
	parser.acceptToken("event")
	name := parser.acceptPattern(identifierPattern)
	if name == "" || !parser.acceptToken("(") {
		return signature{}, errors.New(`expected a signature such as "Transfer(address indexed from, address indexed to, uint256 value)"`)
	}
	parameters, err := parser.parseParameters()
	if err != nil {
		return signature{}, err
	}
	if parser.acceptToken(";"); len(parser.tokens) > 0 {
		return signature{}, fmt.Errorf("unexpected %q after the parameters", parser.peekToken())
	}
	if len(parameters) > maxParameterCount {
		return signature{}, fmt.Errorf("the signature has %d parameters; the limit is %d", len(parameters), maxParameterCount)
	}
	parsed := signature{name: name, parameters: parameters}
	if indexedCount := parsed.computeLayout().TopicCount - 1; indexedCount > maxIndexedCount {
		return signature{}, fmt.Errorf("%d parameters are indexed; the limit is %d", indexedCount, maxIndexedCount)
	}
	return parsed, nil
}

type signatureParser struct {
	tokens []string
}

func (p *signatureParser) peekToken() string {
	if len(p.tokens) == 0 {
		return ""
	}
	return p.tokens[0]
}

func (p *signatureParser) acceptToken(token string) bool {
	if p.peekToken() != token {
		return false
	}
	p.tokens = p.tokens[1:]
	return true
}

// acceptPattern consumes and returns the next token if it matches pattern, and otherwise returns "".
func (p *signatureParser) acceptPattern(pattern *regexp.Regexp) string {
	if token := p.peekToken(); pattern.MatchString(token) && p.acceptToken(token) {
		return token
	}
	return ""
}

// parseParameters parses a list after its opening parenthesis.
func (p *signatureParser) parseParameters() ([]parameter, error) {
	var parameters []parameter
	for !p.acceptToken(")") {
		if len(parameters) > 0 && !p.acceptToken(",") {
			return nil, fmt.Errorf(`expected "," or ")", got %q`, p.peekToken())
		}
		parsedType, err := p.parseBaseType()
		if err != nil {
			return nil, err
		}
		for arrayPattern.MatchString(p.peekToken()) {
			parsedType = newArrayType(parsedType, p.acceptPattern(arrayPattern))
		}
		indexed := p.acceptToken("indexed")
		parameters = append(parameters, parameter{abiType: parsedType, indexed: indexed, name: p.acceptPattern(identifierPattern)})
	}
	return parameters, nil
}

func (p *signatureParser) parseBaseType() (abiType, error) {
	if p.acceptToken("tuple"); p.acceptToken("(") {
		components, err := p.parseParameters()
		return newTupleType(components), err
	}
	canonical, known := elementaryTypes[p.peekToken()]
	if !known {
		return abiType{}, fmt.Errorf("expected an ABI type, got %q", p.peekToken())
	}
	p.tokens = p.tokens[1:]
	switch canonical {
	case "string", "bytes":
		return newDynamicType(canonical), nil
	case "address":
		p.acceptToken("payable")
		return abiType{canonical: canonical, wordCount: 1, addressWords: 1}, nil
	}
	return abiType{canonical: canonical, wordCount: 1}, nil
}

func newDynamicType(canonical string) abiType {
	return abiType{canonical: canonical, dynamic: true, wordCount: 1}
}

func newTupleType(components []parameter) abiType {
	names, types := make([]string, len(components)), make([]abiType, len(components))
	for i, component := range components {
		names[i], types[i] = component.canonical, component.abiType
	}
	return concatenateTypes("("+strings.Join(names, ",")+")", types)
}

func newArrayType(element abiType, suffix string) abiType {
	length, err := strconv.Atoi(strings.Trim(suffix, "[]"))
	if err != nil {
		return newDynamicType(element.canonical + suffix)
	}
	return concatenateTypes(element.canonical+suffix, slices.Repeat([]abiType{element}, length))
}

func concatenateTypes(canonical string, components []abiType) abiType {
	result := abiType{canonical: canonical}
	for _, component := range components {
		if component.dynamic {
			return newDynamicType(canonical)
		}
		result.addressWords |= component.addressWords << result.wordCount
		result.wordCount = min(result.wordCount+component.wordCount, maxWordCount)
	}
	return result
}

// isDeclaration reports whether the text says which parameters are indexed. A canonical signature does not.
func (s signature) isDeclaration() bool {
	return slices.ContainsFunc(s.parameters, func(p parameter) bool { return p.indexed || p.name != "" })
}

// computeLayout returns the layout in which exactly the parameters marked "indexed" are topics.
func (s signature) computeLayout() EventLayout {
	canonical := s.name + newTupleType(s.parameters).canonical
	layout := EventLayout{
		Signature:  canonical,
		Topic0:     crypto.Keccak256Hash([]byte(canonical)),
		TopicCount: 1,
		namedSlots: make(map[string]claim.Slot),
	}
	for _, parameter := range s.parameters {
		var slots claim.SlotMask
		if parameter.indexed {
			slots = parameter.locateInTopics(layout.TopicCount)
			layout.TopicCount++
		} else {
			slots = parameter.locateInData(layout.DataWordCount)
			layout.DataWordCount += parameter.wordCount
		}
		layout.AddressSlots |= slots
		if parameter.name != "" && parameter.canonical == "address" {
			for slot := range slots.All() {
				layout.namedSlots[parameter.name] = slot
			}
		}
	}
	return layout
}

// findPossibleSlots returns the slots that hold an address under some choice of indexed parameters.
func findPossibleSlots(parameters []parameter, topic, word int) claim.SlotMask {
	if len(parameters) == 0 {
		return 0
	}
	first, rest := parameters[0], parameters[1:]
	slots := first.locateInTopics(topic) | first.locateInData(word) | findPossibleSlots(rest, topic, word+first.wordCount)
	if topic <= maxIndexedCount {
		slots |= findPossibleSlots(rest, topic+1, word)
	}
	return slots
}

// locateInTopics returns the slot with an address, if any, when a value of the type is the given topic.
func (t abiType) locateInTopics(topic int) claim.SlotMask {
	if t.canonical != "address" || topic > maxIndexedCount {
		return 0
	}
	return claim.Slot(topic).Mask()
}

// locateInData returns the slots with an address when a value of the type starts at the given data word.
func (t abiType) locateInData(word int) claim.SlotMask {
	return claim.SlotMask(uint8(t.addressWords<<word)) << claim.Data0
}

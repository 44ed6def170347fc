// Package certificatefile reads and writes certificate files. A file is a bcr.v1.Certificate in JSON. That of a whole book
// continues with one line for each leaf: [wallet, kind, final height, swept height, swept timestamp], all as strings.
//
// For several chains, the file starts with a bcr.v1.CombinedCertificate instead. The leaves of each part then follow those of the
// part before it, and all parts have the same number.
package certificatefile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	fastjson "github.com/segmentio/encoding/json"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	leafFieldCount = 5
	// maxCertificateBytes fits thousands of successions.
	maxCertificateBytes = 8 << 20
)

var errUnknownFormat = errors.New("expected a file that bcr verdict --certificate wrote")

// File is the content of a certificate file.
type File struct {
	// Combined has one part unless IsCombined is set.
	certificate.Combined
	IsCombined bool
	// Verdicts has the signed verdicts of each part: the leaves of a whole book, none for a summary, or else one.
	Verdicts [][]certificate.Verdict
}

// Write writes message on one line, and then the leaves of each part.
func Write[Message interface {
	*bcrv1.Certificate | *bcrv1.CombinedCertificate
	proto.Message
}](output io.Writer, message Message, leaves ...[]certificate.Verdict) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, 1<<20)
	fmt.Fprintf(buffered, "%s\n", encoded)
	for _, partLeaves := range leaves {
		for _, leaf := range partLeaves {
			line := hex.AppendEncode(append(buffered.AvailableBuffer(), `["0x`...), leaf.Wallet[:])
			for _, number := range [...]uint64{uint64(leaf.Kind), leaf.FinalHeight, leaf.SweptHeight, leaf.SweptTimestamp} {
				line = strconv.AppendUint(append(line, `","`...), number, 10)
			}
			_, _ = buffered.Write(append(line, "\"]\n"...)) // Flush returns the error.
		}
	}
	return buffered.Flush()
}

// Read is the inverse of Write. It verifies nothing.
func Read(input io.Reader) (*File, error) {
	var encoded json.RawMessage
	decoder := json.NewDecoder(io.LimitReader(input, maxCertificateBytes))
	if decoder.Decode(&encoded) != nil {
		return nil, errUnknownFormat
	}
	file, err := parseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	isBook, isSummary := isWholeBook(file.Parts[0]), file.Parts[0].IsSummary()
	var leaves []certificate.Verdict
	lines := bufio.NewScanner(io.MultiReader(decoder.Buffered(), input))
	for lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if !isBook {
			return nil, errors.New("the certificate of one wallet is followed by other content")
		}
		leaf, err := parseLeaf(lines.Bytes())
		if err != nil {
			return nil, fmt.Errorf("verdict %d: %w", len(leaves)+1, err)
		}
		leaves = append(leaves, leaf)
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if len(leaves)%len(file.Parts) != 0 {
		return nil, fmt.Errorf("the file has %d verdicts, but each of its %d chains must have the same number", len(leaves), len(file.Parts))
	}
	walletCount := len(leaves) / len(file.Parts)
	for i, part := range file.Parts {
		switch {
		case isBook != isWholeBook(part) || isSummary != part.IsSummary():
			return nil, errors.New("the file mixes certificates of a verdict, a summary or a whole book")
		case isSummary:
			file.Verdicts = append(file.Verdicts, nil)
		case isBook:
			file.Verdicts = append(file.Verdicts, leaves[i*walletCount:][:walletCount])
		default:
			file.Verdicts = append(file.Verdicts, []certificate.Verdict{*part.Verdict})
		}
	}
	return file, nil
}

func isWholeBook(part *certificate.Certificate) bool { return part.Verdict == nil && part.IsBook() }

// parseCertificate returns a File with at least one part, and without Verdicts.
func parseCertificate(encoded []byte) (*File, error) {
	single, combined := new(bcrv1.Certificate), new(bcrv1.CombinedCertificate)
	if protojson.Unmarshal(encoded, single) == nil {
		part, err := certificate.FromProto(single)
		return &File{Combined: certificate.Combined{Parts: []*certificate.Certificate{part}}}, err
	}
	if protojson.Unmarshal(encoded, combined) != nil || len(combined.GetParts()) == 0 {
		return nil, errUnknownFormat
	}
	parsed, err := certificate.CombinedFromProto(combined)
	if err != nil {
		return nil, err
	}
	return &File{Combined: *parsed, IsCombined: true}, nil
}

// ExtractWallet returns the file of wallet alone. It verifies no signature.
func (f *File) ExtractWallet(wallet common.Address) (*File, error) {
	if first := f.Parts[0]; first.IsSummary() && first.Summary.Wallet == wallet {
		return f, nil
	}
	combined, err := f.Combined.ExtractWallet(f.Verdicts, wallet)
	if err != nil {
		return nil, err
	}
	extracted := &File{Combined: *combined, IsCombined: f.IsCombined}
	for _, part := range combined.Parts {
		extracted.Verdicts = append(extracted.Verdicts, []certificate.Verdict{*part.Verdict})
	}
	return extracted, nil
}

func parseLeaf(line []byte) (certificate.Verdict, error) {
	fields := make([]string, 0, leafFieldCount)
	if fastjson.Unmarshal(line, &fields) != nil || len(fields) != leafFieldCount {
		return certificate.Verdict{}, fmt.Errorf("expected a JSON array of %d strings", leafFieldCount)
	}
	wallet, err := hexfield.ParseAddress("wallet", fields[0])
	parseNumber := func(index, bitSize int) uint64 {
		number, parseErr := strconv.ParseUint(fields[index], 10, bitSize)
		err = cmp.Or(err, parseErr)
		return number
	}
	leaf := certificate.Verdict{
		Wallet: wallet, Kind: bcrv1.VerdictKind(parseNumber(1, 8)),
		FinalHeight: parseNumber(2, 64), SweptHeight: parseNumber(3, 64), SweptTimestamp: parseNumber(4, 64),
	}
	return leaf, err
}

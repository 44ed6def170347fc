// Package certificatefile reads and writes certificate files. A file is a bcr.v1.Certificate in JSON. That of a whole book
// continues with one line for each leaf: [wallet, kind, final height, swept height, swept timestamp], all as strings.
package certificatefile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	fastjson "github.com/segmentio/encoding/json"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	leafFieldCount = 5
	// maxCertificateBytes fits thousands of successions.
	maxCertificateBytes = 8 << 20
)

// Write writes message on one line, and then leaves.
func Write(output io.Writer, message *bcrv1.Certificate, leaves []certificate.Verdict) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, 1<<20)
	fmt.Fprintf(buffered, "%s\n", encoded)
	for _, leaf := range leaves {
		fmt.Fprintf(buffered, `["%s","%d","%d","%d","%d"]`+"\n",
			hexfield.FormatAddress(leaf.Wallet), int32(leaf.Kind), leaf.FinalHeight, leaf.SweptHeight, leaf.SweptTimestamp)
	}
	return buffered.Flush()
}

// Read is the inverse of Write. It verifies nothing.
func Read(input io.Reader) (*certificate.Certificate, []certificate.Verdict, error) {
	var encoded json.RawMessage
	decoder, message := json.NewDecoder(io.LimitReader(input, maxCertificateBytes)), new(bcrv1.Certificate)
	if decoder.Decode(&encoded) != nil || protojson.Unmarshal(encoded, message) != nil {
		return nil, nil, errors.New("expected a file that bcr verdict --certificate wrote")
	}
	parsed, err := certificate.FromProto(message)
	if err != nil {
		return nil, nil, err
	}
	var leaves []certificate.Verdict
	lines := bufio.NewScanner(io.MultiReader(decoder.Buffered(), input))
	for lines.Scan() {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if parsed.Verdict != nil {
			return nil, nil, errors.New("the certificate of one wallet is followed by other content")
		}
		leaf, err := parseLeaf(lines.Bytes())
		if err != nil {
			return nil, nil, fmt.Errorf("verdict %d: %w", len(leaves)+1, err)
		}
		leaves = append(leaves, leaf)
	}
	return parsed, leaves, lines.Err()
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

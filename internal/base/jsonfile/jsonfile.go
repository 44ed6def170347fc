// Package jsonfile decodes the JSON files that users name on the command line.
package jsonfile

import (
	"bytes"
	"errors"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Unmarshal decodes content, which may start with a byte order mark. The error quotes nothing of a file that is not
// a JSON object, because that may be a key or a token.
func Unmarshal(content []byte, message proto.Message) error {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || !bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
		return errors.New("expected a JSON object")
	}
	return protojson.Unmarshal(content, message)
}

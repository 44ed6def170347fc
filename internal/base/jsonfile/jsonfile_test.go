package jsonfile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/jsonfile"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestErrorDoesNotQuoteAKeyFile(t *testing.T) {
	require.EqualError(t, jsonfile.Unmarshal([]byte(strings.Repeat("ab", 32)), new(bcrv1.Cursor)), "expected a JSON object")
}

func TestByteOrderMarkIsAccepted(t *testing.T) {
	var cursor bcrv1.Cursor
	require.NoError(t, jsonfile.Unmarshal([]byte("\ufeff\r\n{\"ordinal\": 7}\r\n"), &cursor))
	require.EqualValues(t, 7, cursor.GetOrdinal())
}

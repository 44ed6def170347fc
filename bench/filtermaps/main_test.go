package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBothIndexesGiveTheSameAnswers(t *testing.T) {
	require.NoError(t, compareIndexes(t.Context(), 2000, 50, t.TempDir()))
}

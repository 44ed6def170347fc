package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
)

func TestSubmitReplacesItsOwnLateClaimOnce(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{SourceArgs: []string{"--blocks=3000"}})
	claimsFirstHeight := func(window, maxAge string) bool {
		output, err := runBinary(t.Context(), devnettest.BuildBinary(t), devnettest.ListClientVariables(cluster),
			"claim", "submit", "--json", "--wallet", common.Address{1}.Hex(), "--first-height=1", "--window", window, "--max-age", maxAge)
		require.NoError(t, err, output)
		report := new(cliv1.SubmissionReport)
		_, fields, _ := strings.Cut(output, "{")
		require.NoError(t, protojson.Unmarshal([]byte("{"+fields), report), output)
		return len(report.GetClaims()) > 0 && report.GetClaims()[0].GetClaim().GetScope().GetFromHeight() == 1
	}
	require.True(t, claimsFirstHeight("48h", "7d"))
	require.False(t, claimsFirstHeight("48h", "7d"))
	require.Equal(t, []bool{true, false}, []bool{claimsFirstHeight("1h", "24h"), claimsFirstHeight("1h", "24h")})
}

func TestRepeatedSubmitDoesNotWaitForReplacedClaim(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{SourceArgs: []string{"--blocks=3000"}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	submitClaim := func(args ...string) string {
		args = append([]string{"claim", "submit", "--wallet", common.Address{1}.Hex(), "--through-height=900"}, args...)
		output, err := runBinary(ctx, devnettest.BuildBinary(t), devnettest.ListClientVariables(cluster), args...)
		require.NoError(t, err, output)
		return output
	}
	require.Contains(t, submitClaim("--window=48h"), "Sealed claim")
	require.Contains(t, submitClaim("--window=10s", "--bond=2000"), "Sealed claim")
	require.NotContains(t, submitClaim("--window=10s", "--wait"), "Sealed claim")
}

package api

import (
	"encoding/base64"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
)

func TestLargestClaimFitsARequestInJSON(t *testing.T) {
	require.LessOrEqual(t, base64.StdEncoding.EncodedLen(claim.MaxProvenMembersSize)+maxMessageBytes, maxClaimRequestBytes)
}

func TestLateRefutationSuspendsAcceptance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		classes := NewClasses(mebibyte)
		require.False(t, classes.IsAcceptingRefutations(), "the listener is not serving")
		classes.isServing.Store(true)
		release := make(chan error)
		saturate := func(saturated *class) {
			for range 1000 {
				go func() { _ = saturated.workers.Run("host:1", func() error { return <-release }) }()
			}
			time.Sleep(time.Second)
		}

		saturate(classes.claims)
		require.True(t, classes.IsAcceptingRefutations())
		saturate(classes.refutations)
		require.False(t, classes.IsAcceptingRefutations())
		close(release)
		time.Sleep(2 * impairmentDuration)
		require.True(t, classes.IsAcceptingRefutations())
	})
}

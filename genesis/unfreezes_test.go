package genesis_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wuyan-lending/bcr/genesis"
)

func TestUnfreezeIsMergedAcrossRotationsButNotAcrossARestore(t *testing.T) {
	published := newGenesis()
	published.Signers, published.CACertificate = genesis.Signers{1: {1}}, "first\n"
	unfreeze := genesis.Unfreeze{LastGoodHeight: 10, Attestors: published.Attestors}
	unfreeze.Attestors.Epoch++
	published.AddUnfreeze(unfreeze)
	for name, test := range map[string]struct {
		signers     genesis.Signers
		authorities string
		isMerged    bool
	}{
		"rotated signers":                     {genesis.Signers{1: {2}}, "first\n", true},
		"rotated authority":                   {published.Signers, "second\n", true},
		"rotated signers and added authority": {genesis.Signers{1: {2}}, "first\nsecond\n", true},
		"restore":                             {genesis.Signers{1: {2}}, "second\n", false},
	} {
		document := newGenesis()
		document.Signers, document.CACertificate = test.signers, test.authorities
		document.MergeRevocations(published)
		assert.Equal(t, test.isMerged, document.HasUnfreeze(unfreeze.Attestors.Epoch), name)
	}
}

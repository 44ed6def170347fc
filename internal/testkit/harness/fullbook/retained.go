package fullbook

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// NewRetainedClaimDrawer returns an aging.Config.DrawClaim with the book's filters and the mix of config. Its subjects are no wallets of
// the chain, so its random members change no verdict of the book.
func (b *Book) NewRetainedClaimDrawer(config *workload.Workload) (func(*rand.Rand) claim.Claim, error) {
	truth, err := newGroundTruth(b.Chain)
	return func(random *rand.Rand) claim.Claim {
		subject := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(random.IntN(config.WalletCount))))
		drawn := claim.Claim{Bond: getBond(random.IntN(bondCount)), WindowMs: uint64(config.Window.Milliseconds())}
		drawn.Subject, drawn.Filter = new(common.BytesToAddress(subject[:])), truth.filters[liquidationFilter]
		drawn.FromHeight = random.Uint64N(b.Chain.BlockCount / 2)
		drawn.ThroughHeight = drawn.FromHeight + random.Uint64N(b.Chain.BlockCount/2)
		if class := config.DrawClass(random); class.MaxMembers > 0 {
			drawn.Filter, drawn.MemberCount = truth.filters[transferFilter], uint32(class.ChooseMemberCount(random.IntN(class.MemberSetCount)))
		}
		return drawn
	}, err
}

package simulated

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

const (
	addressPadding = common.HashLength - common.AddressLength
	// contractOffset is where a packed event has its contract.
	contractOffset = 16
	// maxWordCount counts the topics, the data prefix and the hash of the rest.
	maxWordCount = (ledger.MaxPackedEventSize - ledger.MinPackedEventSize) / common.HashLength
)

// template is a layout as a packed event, with the fields that differ between its events. Addresses have a list of their own
// because one loop without a branch can fill them: a switch on the role of each word was mispredicted several times an event.
type template struct {
	// packed has zeros in the position and in those fields.
	packed []byte
	// addresses has the roles below market. values has the whole words of the roles above it, in the order of their draws.
	addresses, values         []field
	contractRole              role
	topicCount, dataWordCount int
	dataLength                uint32
	// drawCount is the number of values that generator.fillFields draws.
	drawCount uint64
}

// field is a part of an event. Its offset counts from the first topic.
type field struct {
	offset int
	role   role
}

var (
	domainsByRole = [market]domain{
		sender: walletDomain, counterparty: walletDomain, token: tokenDomain, wrappedEther: tokenDomain, pool: poolDomain, router: routerDomain,
		collection: collectionDomain, application: applicationDomain,
	}
	drawCountsByRole = map[role]uint64{anyWallet: 1, amount: 1, smallInteger: 1, identifier: common.HashLength / 8, squareRootPrice: 2}
)

func newTemplate(layout *layout, marketAddress common.Address) template {
	event := ledger.Event{DataPrefix: make([]byte, len(layout.data)*common.HashLength)}
	event.DataLength = uint32(len(event.DataPrefix)) + layout.restLength
	if !layout.isAnonymous {
		event.Topics = append([]common.Hash{layout.topic0}, make([]common.Hash, len(layout.topics))...)
	}
	if layout.contract == market {
		event.Contract = marketAddress
	}
	built := template{
		packed: event.AppendPacked(nil), contractRole: layout.contract, topicCount: len(event.Topics), dataWordCount: len(layout.data), dataLength: event.DataLength,
	}
	offset, roles := 0, slices.Concat(layout.topics, layout.data)
	if !layout.isAnonymous {
		if layout.contract == application {
			built.values = append(built.values, field{offset, applicationTopic})
		}
		offset += common.HashLength
	}
	if layout.restLength > 0 { // No reader sees the data after the prefix, so only its hash is drawn.
		roles = append(roles, identifier)
	}
	for _, role := range roles {
		switch {
		case role < market:
			built.addresses = append(built.addresses, field{offset + addressPadding, role})
		case role == market:
			copy(built.packed[ledger.MinPackedEventSize+offset+addressPadding:], marketAddress[:])
		default:
			built.values, built.drawCount = append(built.values, field{offset, role}), built.drawCount+drawCountsByRole[role]
		}
		offset += common.HashLength
	}
	return built
}

package claim

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const authorizationFields = "address account,bytes32 registryId,uint64 registryEpoch,bytes32 salt,uint64 expiryClockMs"

// Authorization binds a signed request to one account, registry and registry epoch.
type Authorization struct {
	Account       common.Address
	RegistryID    common.Hash
	RegistryEpoch uint64
	// Salt gives otherwise equal requests different ids.
	Salt common.Hash
	// ExpiryClockMs is the last reading of the challenge clock at which the request can take effect.
	ExpiryClockMs uint64
}

// Check returns an error unless the request is for the given registry and epoch and has not expired at clockMs.
func (a *Authorization) Check(registryID common.Hash, registryEpoch, clockMs uint64) error {
	switch {
	case a.RegistryID != registryID:
		return apierror.New(apierror.WrongRegistry, "the request is signed for registry %s; this is registry %s", a.RegistryID, registryID)
	case a.RegistryEpoch != registryEpoch:
		return apierror.New(apierror.WrongEpoch, "the request is signed for registry epoch %d; the current one is %d", a.RegistryEpoch, registryEpoch)
	case clockMs > a.ExpiryClockMs:
		return apierror.New(apierror.Expired, "the request expired at %d ms; the challenge clock is at %d ms", a.ExpiryClockMs, clockMs)
	}
	return nil
}

// encodeWords returns the EIP-712 words of authorizationFields, followed by rest.
func (a *Authorization) encodeWords(rest ...common.Hash) []common.Hash {
	return append([]common.Hash{eip712.EncodeAddress(a.Account), a.RegistryID, eip712.EncodeUint(a.RegistryEpoch), a.Salt, eip712.EncodeUint(a.ExpiryClockMs)}, rest...)
}

// ToProto returns the API form of a.
func (a *Authorization) ToProto() *bcrv1.Authorization {
	return &bcrv1.Authorization{
		Account:       hexfield.FormatAddress(a.Account),
		RegistryId:    a.RegistryID.Hex(),
		RegistryEpoch: a.RegistryEpoch,
		Salt:          a.Salt.Hex(),
		ExpiryClockMs: a.ExpiryClockMs,
	}
}

// AuthorizationFromProto is the inverse of Authorization.ToProto.
func AuthorizationFromProto(message *bcrv1.Authorization) (Authorization, error) {
	var parser hexfield.FieldParser
	authorization := Authorization{
		Account:       parser.ParseAddress("authorization.account", message.GetAccount()),
		RegistryID:    parser.ParseHash("authorization.registry_id", message.GetRegistryId()),
		RegistryEpoch: message.GetRegistryEpoch(),
		Salt:          parser.ParseHash("authorization.salt", message.GetSalt()),
		ExpiryClockMs: message.GetExpiryClockMs(),
	}
	return authorization, parser.Err()
}

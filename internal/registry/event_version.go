package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/addresstable"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// EventVersion changes with every entry that proves an event of one wallet, because each such entry indexes at least one. A seal
// that requires the version at which its client read the proven events thus omits none that the registry holds when it is applied.
// Only equality has a meaning, and 0 is no version.
type EventVersion uint32

// GetEventVersion returns the version of the proven events of wallet.
func (r *reader) GetEventVersion(wallet common.Address) (EventVersion, error) {
	row, err := r.getRow(wallet)
	return getEventVersion(&row), err
}

func getEventVersion(row *addresstable.Row) EventVersion { return EventVersion(row.MatchCount + 1) }

// checkEventVersion returns EventsChanged unless the wallet with row has the version expected, or that is 0.
func checkEventVersion(row *addresstable.Row, expected EventVersion) error {
	if expected == 0 || getEventVersion(row) == expected {
		return nil
	}
	// The refusal is conclusive, because a version does not return within the lifetime of a request.
	return apierror.FromProto("an event of the subject was proven after the read that returned event_version",
		&bcrv1.ErrorDetail{Reason: apierror.EventsChanged, Conclusive: true})
}

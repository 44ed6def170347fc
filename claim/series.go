package claim

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MaxActiveSeries is the most series of a registry that are not retired.
	MaxActiveSeries = 16
	// MaxSeriesMatches is the most matches of one all-wallet claim, as Filter.CountMatches counts them.
	MaxSeriesMatches = 4000
	// MaxBlockMatches is the most matches of a block that a keeper does not split. A claim with more matches
	// than this is full, because the next block may not fit, and it may end at any position.
	MaxBlockMatches = MaxSeriesMatches / 2

	// maxDesignatedAccounts bounds each list of DesignatedAccounts.
	maxDesignatedAccounts = 64
)

var seriesNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// SeriesDefinition fixes the all-wallet claims of one series.
type SeriesDefinition struct {
	Name     string
	Filter   *Filter
	Bond     uint64
	WindowMs uint64
	// FirstHeight is nil for the height of the latest checkpoint, or of the first one if there is none yet.
	FirstHeight *uint64
}

// Validate checks the name and the filter. A registry also checks the bond and the window against its Limits.
func (d SeriesDefinition) Validate() error {
	if !seriesNamePattern.MatchString(d.Name) {
		return apierror.New(apierror.InvalidArgument, "series name %.80q does not match %s", d.Name, seriesNamePattern)
	}
	if d.Filter == nil || !d.Filter.HasSlots() {
		return apierror.New(apierror.InvalidScope, "series %s needs a filter with slots", d.Name)
	}
	return nil
}

// HasSameClaims reports whether both definitions have one filter, bond and window.
func (d SeriesDefinition) HasSameClaims(other SeriesDefinition) bool {
	return d.Filter.Hash() == other.Filter.Hash() && d.Bond == other.Bond && d.WindowMs == other.WindowMs
}

// CheckDistinct returns an error unless d can be active together with other.
func (d SeriesDefinition) CheckDistinct(other SeriesDefinition) error {
	if d.Name == other.Name {
		return apierror.New(apierror.FailedPrecondition, "another active series has the name %s, with bond %d and a window of %d ms: "+
			"repeat its filter, bond and window, or choose another name", d.Name, other.Bond, other.WindowMs)
	}
	if d.HasSameClaims(other) {
		return apierror.New(apierror.FailedPrecondition, "series %s has the filter, bond and window of the active series %s", d.Name, other.Name)
	}
	return nil
}

// ToProto returns the API form of d.
func (d SeriesDefinition) ToProto() *bcrv1.SeriesDefinition {
	return &bcrv1.SeriesDefinition{Name: d.Name, Filter: d.Filter.ToProto(), Bond: d.Bond, WindowMs: d.WindowMs, FirstHeight: d.FirstHeight}
}

// SeriesDefinitionFromProto is the inverse of SeriesDefinition.ToProto. The result is valid.
func SeriesDefinitionFromProto(message *bcrv1.SeriesDefinition) (SeriesDefinition, error) {
	filter, err := FilterFromProto(message.GetFilter())
	if err != nil {
		return SeriesDefinition{}, err
	}
	definition := SeriesDefinition{Name: message.GetName(), Filter: filter, Bond: message.GetBond(), WindowMs: message.GetWindowMs()}
	if message.FirstHeight != nil {
		definition.FirstHeight = new(message.GetFirstHeight())
	}
	return definition, definition.Validate()
}

// MarshalJSON returns the API's JSON form of d.
func (d SeriesDefinition) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(d.ToProto())
}

// UnmarshalJSON is the inverse of MarshalJSON. The result is valid.
func (d *SeriesDefinition) UnmarshalJSON(content []byte) error {
	var message bcrv1.SeriesDefinition
	err := protojson.Unmarshal(content, &message)
	if err == nil {
		*d, err = SeriesDefinitionFromProto(&message)
	}
	return err
}

// AppendWalletMatches appends a Match for each wallet that a term of f selects in event.
func (f *Filter) AppendWalletMatches(dst []Match, event *ledger.Event) []Match {
	groupIndex, _, isSelected := f.matchEvent(event, nil)
	if !isSelected {
		return dst
	}
	start := len(dst)
	dst = AppendMatches(dst, event)
	selected := slices.DeleteFunc(dst[start:], func(match Match) bool { return match.Slots&f.groups[groupIndex].Slots == 0 })
	return dst[:start+len(selected)]
}

// CountMatches returns what events count towards MaxSeriesMatches: for each event its wallets, and at least 1.
func (f *Filter) CountMatches(events []ledger.Event) int {
	var matches []Match
	matchCount := 0
	for i := range events {
		matches = f.AppendWalletMatches(matches[:0], &events[i])
		matchCount += max(1, len(matches))
	}
	return matchCount
}

// DesignatedAccounts names the keepers and checkpoint relays that have reserved capacity on every replica.
type DesignatedAccounts struct {
	Keepers []common.Address `json:"keepers,omitempty"`
	Relays  []common.Address `json:"relays,omitempty"`
}

// Validate checks that each list is bounded and has no duplicate.
func (a DesignatedAccounts) Validate() error {
	return cmp.Or(checkDesignated("keeper", a.Keepers), checkDesignated("relay", a.Relays))
}

func checkDesignated(role string, accounts []common.Address) error {
	if len(accounts) > maxDesignatedAccounts {
		return apierror.New(apierror.LimitExceeded, "%d %ss are designated; the limit is %d", len(accounts), role, maxDesignatedAccounts)
	}
	for i, account := range accounts {
		if slices.Contains(accounts[:i], account) {
			return apierror.New(apierror.InvalidArgument, "designated %s %s is listed twice", role, account)
		}
	}
	return nil
}

// ToProto returns the API form of a.
func (a DesignatedAccounts) ToProto() *bcrv1.DesignatedAccounts {
	return &bcrv1.DesignatedAccounts{Keepers: formatAddresses(a.Keepers), Relays: formatAddresses(a.Relays)}
}

// DesignatedAccountsFromProto is the inverse of DesignatedAccounts.ToProto. The result is valid.
func DesignatedAccountsFromProto(message *bcrv1.DesignatedAccounts) (DesignatedAccounts, error) {
	var parser hexfield.FieldParser
	accounts := DesignatedAccounts{
		Keepers: parseAddresses(&parser, "keepers", message.GetKeepers()),
		Relays:  parseAddresses(&parser, "relays", message.GetRelays()),
	}
	return accounts, cmp.Or(parser.Err(), accounts.Validate())
}

func formatAddresses(addresses []common.Address) (texts []string) {
	for _, address := range addresses {
		texts = append(texts, hexfield.FormatAddress(address))
	}
	return texts
}

func parseAddresses(parser *hexfield.FieldParser, field string, texts []string) (addresses []common.Address) {
	for _, text := range texts {
		addresses = append(addresses, parser.ParseAddress(field, text))
	}
	return addresses
}

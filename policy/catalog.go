package policy

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Release is a release of bcr that changed the built-in policies.
type Release struct {
	Name string
	// Date is the Catalog.Date under which bare names have the newest versions of this release.
	Date string
}

// The dates of ListReleases.
const (
	DateV020 = "2027-01-07"
	DateV030 = "2027-01-08"
	DateV040 = "2027-01-09"
	DateV060 = "2027-01-10"
	// NewestDate is that of the last one.
	NewestDate = DateV060
)

// ListReleases returns the releases, oldest first. v0.1.0 had the policies of v0.2.0.
func ListReleases() []Release {
	return []Release{{"v0.2.0", DateV020}, {"v0.3.0", DateV030}, {"v0.4.0", DateV040}, {"v0.6.0", DateV060}}
}

// Catalog resolves the names of built-in policies. NAME@DATE always means the same filter on Chain, and each version
// has every term of the versions before it.
type Catalog struct {
	Chain Chain
	// Date selects the version that a bare name means: the newest that is not after Date, or the first if all are.
	// If it is empty, a bare name means its newest version.
	Date string
}

// GetRegistryCatalog returns the catalog of the registry that answered with state.
func GetRegistryCatalog(state *bcrv1.GetRegistryResponse) Catalog {
	return Catalog{Chain: Chain(state.GetSource().GetChainId()), Date: state.GetPolicyDate()}
}

// ListBuiltins returns one policy for each protocol of the chain, and then NeverLiquidated, Borrows and Repayments.
func (c Catalog) ListBuiltins() (builtins []Policy) {
	listing := c.Chain.getListing()
	for _, name := range listing.names {
		builtins = append(builtins, selectVersion(listing.versions[name], c.Date))
	}
	return builtins
}

// ListOutdated returns those of ListBuiltins that have a newer version.
func (c Catalog) ListOutdated() []Policy {
	return slices.DeleteFunc(c.ListBuiltins(), func(builtin Policy) bool {
		return builtin.Date == selectVersion(c.Chain.getListing().versions[builtin.Name], "").Date
	})
}

func selectVersion(versions []Policy, date string) Policy {
	index := len(versions) - 1
	for index > 0 && date != "" && versions[index].Date > date {
		index--
	}
	return versions[index]
}

// GetBuiltin returns the built-in policy for reference, which is NAME or NAME@DATE. The error is FailedPrecondition if
// the chain has none or if c.Date is after NewestDate, and otherwise InvalidArgument with the valid choices.
func (c Catalog) GetBuiltin(reference string) (Policy, error) {
	listing := c.Chain.getListing()
	name, date, hasDate := strings.Cut(reference, "@")
	versions := listing.versions[name]
	switch {
	case len(listing.names) == 0:
		return Policy{}, apierror.New(apierror.FailedPrecondition,
			"%.200q is not a built-in policy of chain %d (only chains %d, %d, %d and %d have any)", reference, c.Chain, Mainnet, OPMainnet, Base, Arbitrum)
	case len(versions) == 0:
		return Policy{}, apierror.New(apierror.InvalidArgument,
			"%.200q is not a built-in policy of chain %d (%s)", reference, listing.chain, strings.Join(listing.names, ", "))
	case !hasDate && c.Date > NewestDate:
		return Policy{}, apierror.New(apierror.FailedPrecondition,
			"%q means its version of %.20s, but this release has only the policies through %s: upgrade it", name, c.Date, NewestDate)
	case !hasDate:
		return selectVersion(versions, c.Date), nil
	}
	// Chains gain terms in different releases, so one reference for several chains needs a date that not all of them have.
	if date >= versions[0].Date && slices.ContainsFunc(ListReleases(), func(release Release) bool { return release.Date == date }) {
		return selectVersion(versions, date), nil
	}
	var choices []string
	for i := range versions {
		choices = append(choices, versions[i].Version)
	}
	return Policy{}, apierror.New(apierror.InvalidArgument,
		"%.200q is not a version that this release has for chain %d (%s)", reference, listing.chain, strings.Join(choices, ", "))
}

// ListVersions returns the versions of the built-in policy of c with a bare name, oldest first, or none if there is no
// such policy.
func (c Chain) ListVersions(name string) []Policy { return slices.Clone(c.getListing().versions[name]) }

// FindVersion returns the version of a built-in policy of c whose filter has filterHash.
func (c Chain) FindVersion(filterHash common.Hash) (version Policy, found bool) {
	listing := c.getListing()
	for _, name := range listing.names {
		versions := listing.versions[name]
		for i := range versions {
			if versions[i].Filter.Hash() == filterHash {
				return versions[i], true
			}
		}
	}
	return Policy{}, false
}

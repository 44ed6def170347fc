package settings

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// CheckPackIsDurable returns StaleSeal if pack may have been collected, or may not be on a majority of the current voters.
func (s *Settings) CheckPackIsDurable(pack *registrypb.PackReference, entry *statemachine.Entry) error {
	if archiveIndex := pack.GetArchiveIndex(); archiveIndex != 0 {
		if archiveIndex != s.Archive.GetUrlIndex() || !s.Archive.GetAllowsEviction() {
			return apierror.New(apierror.StaleSeal, "pack was written to the archive of commit index %d, which has been replaced or allows no eviction", archiveIndex)
		}
		return nil
	}
	if entry.Index > statemachine.CommitIndex(pack.GetKeepUntilIndex()) || entry.Term != pack.GetTerm() || entry.ConfigurationIndex != statemachine.CommitIndex(pack.GetConfigurationIndex()) {
		return apierror.New(apierror.StaleSeal,
			"body was written in term %d under configuration %d and kept until index %d, but the seal has term %d, configuration %d and index %d",
			pack.GetTerm(), pack.GetConfigurationIndex(), pack.GetKeepUntilIndex(), entry.Term, entry.ConfigurationIndex, entry.Index)
	}
	return nil
}

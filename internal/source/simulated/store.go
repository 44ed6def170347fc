package simulated

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/statefile"
)

// DefinitionFile is the entry of a source data directory that defines its chain. Sources with the same file have the same chain.
const DefinitionFile = "simulated.json"

// definition is the stored form of a chain.
type definition struct {
	Config      Config       `json:"config"`
	ExtraEvents []ExtraEvent `json:"extra_events"`
}

// Load returns the chain of a source data directory. If there is none, the error wraps fs.ErrNotExist.
func Load(dataDirectory string) (*Chain, error) {
	var stored definition
	if err := statefile.Load(filepath.Join(dataDirectory, DefinitionFile), &stored); err != nil {
		return nil, err
	}
	return New(stored.Config, stored.ExtraEvents)
}

// Open returns the chain of a source data directory that the caller has locked, after storing those of
// extraEvents that it lacks. The blocks below attestedCount cannot gain an event.
//
// A directory without a chain gets that of config, whose last initial block has the current time. Otherwise
// config must equal the stored one. config.GenesisTimeMs is ignored.
func Open(dataDirectory string, config Config, extraEvents []ExtraEvent, attestedCount uint64) (*Chain, error) {
	path := filepath.Join(dataDirectory, DefinitionFile)
	var stored definition
	err := statefile.Load(path, &stored)
	isNew := errors.Is(err, fs.ErrNotExist) && attestedCount == 0
	if isNew {
		stored.Config, err = anchorConfig(config, time.Now())
	}
	if err != nil {
		return nil, err
	}
	if config.GenesisTimeMs = stored.Config.GenesisTimeMs; config != stored.Config {
		return nil, fmt.Errorf("%s holds the chain %+v, which differs from the requested %+v", dataDirectory, stored.Config, config)
	}
	added := subtractEvents(extraEvents, stored.ExtraEvents)
	for _, event := range added {
		if event.Height < attestedCount {
			return nil, fmt.Errorf("extra event at height %d would alter an attested block; the next height is %d", event.Height, attestedCount)
		}
	}
	stored.ExtraEvents = append(stored.ExtraEvents, added...)
	chain, err := New(stored.Config, stored.ExtraEvents)
	if err == nil && (isNew || len(added) > 0) {
		err = statefile.Save(path, stored)
	}
	return chain, err
}

// anchorConfig sets GenesisTimeMs so that the last initial block appears at now.
func anchorConfig(config Config, now time.Time) (Config, error) {
	if err := config.Validate(); err != nil {
		return Config{}, err
	}
	nowMs, historyMs := uint64(now.UnixMilli()), (config.BlockCount-1)*config.BlockIntervalMs
	if historyMs > nowMs {
		return Config{}, fmt.Errorf("%d blocks at an interval of %d ms would start before 1970", config.BlockCount, config.BlockIntervalMs)
	}
	config.GenesisTimeMs = nowMs - historyMs
	return config, nil
}

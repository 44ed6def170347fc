package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	registryComponent = "registry"
	seriesComponent   = "series"
	fundsComponent    = "funds"
	warningInterval   = 10 * time.Second
)

var errNotConnected = errors.New("no replica has answered yet")

// health holds the latest result of each component: the registry, its series, the funds and each worker. It is safe for concurrent use.
type health struct {
	logger *slog.Logger
	ready  prometheus.Gauge

	mutex       sync.Mutex
	failures    map[string]error
	warningTime time.Time
}

// recordResult replaces the result of component with err, unless ctx has ended.
func (h *health) recordResult(ctx context.Context, component string, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		if len(h.failures) == 0 || time.Since(h.warningTime) > warningInterval {
			h.warningTime = time.Now()
			h.logger.Warn("the keeper is not ready", "component", component, "error", err)
		}
		h.failures[component] = err
		h.ready.Set(0)
	case h.failures[component] != nil:
		if delete(h.failures, component); len(h.failures) == 0 {
			h.logger.Info("the keeper is ready")
			h.ready.Set(1)
		}
	}
}

// checkReady returns the failure of each component.
func (h *health) checkReady() (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, component := range slices.Sorted(maps.Keys(h.failures)) {
		err = errors.Join(err, fmt.Errorf("%s: %w", component, h.failures[component]))
	}
	return err
}

package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
)

// requestLimit refuses the requests of one class beyond a number in progress.
type requestLimit struct {
	class    string
	slots    chan struct{}
	refusals prometheus.Counter
}

func newRequestLimit(class string, maxRequests int, metrics prometheus.Registerer) requestLimit {
	refusals := promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name:        "bcr_source_refused_requests_total",
		Help:        "Requests refused at the limit of their class.",
		ConstLabels: prometheus.Labels{"class": class},
	})
	return requestLimit{class: class, slots: make(chan struct{}, maxRequests), refusals: refusals}
}

// acquireSlot never blocks. If it returns nil, the caller must call releaseSlot.
func (l requestLimit) acquireSlot() error {
	select {
	case l.slots <- struct{}{}:
		return nil
	default:
		l.refusals.Inc()
		return apierror.New(apierror.Overloaded, "the source is at its limit of %d %s requests in progress", cap(l.slots), l.class)
	}
}

func (l requestLimit) releaseSlot() { <-l.slots }

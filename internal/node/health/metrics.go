package health

import "github.com/prometheus/client_golang/prometheus"

var (
	blockingDescription = prometheus.NewDesc("bcr_link_blocking",
		"1 for the failed link that explains why verdicts are not clean.", []string{"link"}, nil)
	spareDescription = prometheus.NewDesc("bcr_link_spare_members",
		"Further failures that the link survives.", []string{"link"}, nil)
	failedDescription = prometheus.NewDesc("bcr_link_failed_members",
		"Members of the link that do not work.", []string{"link"}, nil)
	headAgeDescription = prometheus.NewDesc("bcr_head_age_seconds",
		"The age of the attested head's timestamp on this replica's clock.", nil, nil)
)

// collector exports a Monitor's latest result.
type collector struct{ monitor *Monitor }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{blockingDescription, spareDescription, failedDescription, headAgeDescription} {
		descriptions <- description
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	latest, health := c.monitor.getLatest()
	if latest.headTimestamp != 0 {
		sendGauge(headAgeDescription, latest.getHeadAge().Seconds())
	}
	for _, link := range health.GetLinks() {
		var blockingValue float64
		if link.GetName() == health.GetBlockingLink() {
			blockingValue = 1
		}
		sendGauge(blockingDescription, blockingValue, link.GetName())
		if memberCount := len(link.GetMembers()); memberCount > 0 {
			sendGauge(spareDescription, float64(link.GetSpareCount()), link.GetName())
			sendGauge(failedDescription, float64(memberCount-int(link.GetHealthyCount())), link.GetName())
		}
	}
}

package load

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const scrapeTimeout = 2 * time.Second

// Metrics holds the value of each series by metric name.
type Metrics map[string][]float64

// GetFirst returns the value of the first series with name, or 0.
func (m Metrics) GetFirst(name string) float64 {
	if len(m[name]) == 0 {
		return 0
	}
	return m[name][0]
}

// ScrapeMetrics returns nil if the process at url does not answer.
func (c *Cluster) ScrapeMetrics(ctx context.Context, url string) Metrics {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, err := c.DownloadURL(ctx, url+"/metrics")
	if err != nil {
		return nil
	}
	metrics := Metrics{}
	for line := range strings.SplitSeq(string(body), "\n") {
		nameEnd := strings.IndexAny(line, "{ ")
		if value, err := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64); err == nil && nameEnd > 0 {
			metrics[line[:nameEnd]] = append(metrics[line[:nameEnd]], value)
		}
	}
	return metrics
}

// AddHistogram adds the buckets of a histogram without labels, of the process at url, to cumulativeCounts. Its keys are their upper bounds.
func (c *Cluster) AddHistogram(ctx context.Context, url, name string, cumulativeCounts map[float64]int) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	body, err := c.DownloadURL(ctx, url+"/metrics")
	for line := range strings.Lines(string(body)) {
		var bound, count float64
		if _, err := fmt.Sscanf(line, name+`_bucket{le="%g"} %g`, &bound, &count); err == nil {
			cumulativeCounts[bound] += int(count)
		}
	}
	return err
}

// DownloadURL returns the body of a successful GET request.
func (c *Cluster) DownloadURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

package admission

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

// maxQuotaHosts is the number of hosts whose buckets a Quota keeps. An evicted host starts with a full one.
const maxQuotaHosts = 1 << 14

// Quota is a token bucket for each host. It is safe for concurrent use.
type Quota struct {
	perSecond rate.Limit
	burst     int
	buckets   *lru.Cache[string, *rate.Limiter]
}

// NewQuota returns a Quota that allows each host burst requests at once, and perSecond in the long run.
func NewQuota(perSecond rate.Limit, burst int) *Quota {
	buckets, _ := lru.New[string, *rate.Limiter](maxQuotaHosts) // Only a size below 1 fails.
	return &Quota{perSecond: perSecond, burst: burst, buckets: buckets}
}

// TakeToken reports whether the host of address (host:port) had a token left.
func (q *Quota) TakeToken(address string) bool {
	host := GetHost(address)
	q.buckets.ContainsOrAdd(host, rate.NewLimiter(q.perSecond, q.burst))
	bucket, ok := q.buckets.Get(host)
	return !ok || bucket.Allow()
}

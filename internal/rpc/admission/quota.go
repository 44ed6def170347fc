package admission

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

// Quota is a token bucket for each principal. Its methods take the context of an admitted request. It is safe for concurrent use.
type Quota struct {
	perSecond rate.Limit
	burst     int
	buckets   *lru.Cache[principal, *rate.Limiter]
}

// NewQuota returns a Quota that allows each principal burst tokens at once, and perSecond in the long run.
func NewQuota(perSecond rate.Limit, burst int) *Quota {
	buckets, _ := lru.New[principal, *rate.Limiter](maxCacheEntries) // Only a size below 1 fails.
	return &Quota{perSecond: perSecond, burst: burst, buckets: buckets}
}

// TakeToken takes one token, and reports whether there was one.
func (q *Quota) TakeToken(ctx context.Context) bool { return q.getBucket(ctx).Allow() }

// HasTokens reports whether the bucket is neither empty nor in debt.
func (q *Quota) HasTokens(ctx context.Context) bool { return q.getBucket(ctx).Tokens() > 0 }

// ChargeTokens takes tokenCount tokens, which may put the bucket in debt. refund returns them, up to the burst. It may be called
// once, also after the request has ended.
func (q *Quota) ChargeTokens(ctx context.Context, tokenCount int) (refund func()) {
	bucket := q.getBucket(ctx)
	for remaining := tokenCount; remaining > 0; remaining -= q.burst {
		bucket.ReserveN(time.Now(), min(remaining, q.burst))
	}
	return func() { bucket.ReserveN(time.Now(), -tokenCount) }
}

func (q *Quota) getBucket(ctx context.Context) *rate.Limiter {
	owner := getExchange(ctx).principal
	if bucket, ok := q.buckets.Get(owner); ok {
		return bucket
	}
	bucket := rate.NewLimiter(q.perSecond, q.burst)
	if existing, ok, _ := q.buckets.PeekOrAdd(owner, bucket); ok {
		return existing
	}
	return bucket
}

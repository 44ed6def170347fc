package client

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	coveragePollInterval = time.Second
	// maxCoveredTimeSkew allows a time that another machine's clock gave.
	maxCoveredTimeSkew = time.Minute
)

// WaitUntilCovered repeats fetchVerdict, such as a call of GetVerdict or CertifyVerdict, while its verdict is CLEAN but
// has no block after coveredTime, and returns the last response. A chain takes 15 to 30 minutes to finalize a block, so
// it waits about that long for the present. A coveredTime in the future is InvalidArgument.
func WaitUntilCovered[Response interface{ GetVerdict() *bcrv1.Verdict }](
	ctx context.Context, coveredTime time.Time, fetchVerdict func() (Response, error),
) (Response, error) {
	return repeatUntilCovered(ctx, coveredTime, fetchVerdict, func(response Response) datedVerdict { return response.GetVerdict() })
}

// WaitUntilAllCovered is WaitUntilCovered for a call of Combined.GetVerdict or Combined.CertifyVerdict. A CLEAN verdict has a
// block after coveredTime on every chain.
func WaitUntilAllCovered[Response *bcrv1.CombinedVerdict | *bcrv1.GetCombinedVerdictResponse](
	ctx context.Context, coveredTime time.Time, fetchVerdict func() (Response, error),
) (Response, error) {
	return repeatUntilCovered(ctx, coveredTime, fetchVerdict, func(response Response) datedVerdict {
		if certified, isCertified := any(response).(*bcrv1.GetCombinedVerdictResponse); isCertified {
			return certified.GetVerdict()
		}
		return any(response).(datedVerdict)
	})
}

type datedVerdict interface {
	GetKind() bcrv1.VerdictKind
	GetSweptTimestamp() uint64
}

func repeatUntilCovered[Response any](
	ctx context.Context, coveredTime time.Time, fetchVerdict func() (Response, error), getVerdict func(Response) datedVerdict,
) (none Response, _ error) {
	if time.Until(coveredTime) > maxCoveredTimeSkew {
		return none, apierror.New(apierror.InvalidArgument, "the time to cover, %s, is in the future", coveredTime.Format(time.RFC3339))
	}
	for {
		response, err := fetchVerdict()
		if err != nil {
			return none, err
		}
		// Several blocks can have one timestamp, so only a later one shows that none of that second is missing.
		if verdict := getVerdict(response); verdict.GetKind() != bcrv1.VerdictKind_VERDICT_KIND_CLEAN || int64(verdict.GetSweptTimestamp()) > coveredTime.Unix() {
			return response, nil
		}
		if err := wait.Sleep(ctx, coveragePollInterval); err != nil {
			return none, err
		}
	}
}

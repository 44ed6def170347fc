package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
)

var (
	errSourceSilent = errors.New("the source never answers")
	errSourceDead   = apierror.New(apierror.Unavailable, "connection refused")
	errSourceBehind = apierror.New(apierror.RangeNotCovered, "the headers are not available yet")
	errSourceWrong  = apierror.New(apierror.InvalidProof, "the proof is invalid")
)

// sourceFixture is a set of the sources "1" to "3". failures maps the name of a failing one to its error.
type sourceFixture struct {
	set      *client.SourceSet
	failures sync.Map
}

func newSourceFixture() *sourceFixture {
	return &sourceFixture{set: client.NewSourceSet(nil, nil, nil)}
}

// callSources returns the name of the source that answered.
func (f *sourceFixture) callSources(ctx context.Context) (name string, elapsed time.Duration, err error) {
	startTime := time.Now()
	name, _, err = client.CallSources(ctx, f.set, 0, func(ctx context.Context, source client.Source) (string, error) {
		failure, isFailing := f.failures.Load(source.Name)
		if !isFailing {
			return source.Name, nil
		}
		if errors.Is(failure.(error), errSourceSilent) {
			<-ctx.Done()
			return "", ctx.Err()
		}
		return "", failure.(error)
	})
	return name, time.Since(startTime), err
}

func (f *sourceFixture) requireAnswer(t *testing.T, expectedName string, expectedTime time.Duration) {
	t.Helper()
	name, elapsed, err := f.callSources(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedName, name)
	require.Equal(t, expectedTime, elapsed)
}

func TestSourceSetLeavesFailingSourcesAndReturnsToTheFirst(t *testing.T) {
	for failure, failoverTime := range map[error]time.Duration{errSourceDead: 0, errSourceBehind: 0, errSourceWrong: 0, errSourceSilent: 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			sources := newSourceFixture()
			sources.requireAnswer(t, "1", 0)
			sources.failures.Store("1", failure)
			sources.failures.Store("2", failure)
			for range 10 {
				sources.requireAnswer(t, "3", failoverTime)
				sources.requireAnswer(t, "3", 0)
				time.Sleep(16*time.Second + time.Millisecond)
			}
			sources.failures.Clear()
			sources.requireAnswer(t, "1", 0)
		})
	}
}

func TestSilentSourceDoesNotHideOneThatCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newSourceFixture()
		sources.failures.Store("1", errSourceSilent)
		sources.failures.Store("2", errSourceBehind)
		sources.failures.Store("3", errSourceDead)
		time.AfterFunc(400*time.Millisecond, func() { sources.failures.Delete("2") })
		sources.requireAnswer(t, "2", 500*time.Millisecond)
	})
}

func TestRefusalOfASourceOutranksTheOutageOfAnother(t *testing.T) {
	sources := newSourceFixture()
	sources.failures.Store("1", errSourceDead)
	sources.failures.Store("2", apierror.New(apierror.InvalidArgument, "the scope is empty"))
	sources.failures.Store("3", errSourceDead)
	_, _, err := sources.callSources(t.Context())
	require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "source 3: connection refused")
}

func TestSourceWithARecentWrongAnswerDoesNotOvertakeASlowSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newSourceFixture()
		callWithSlowFirstSource := func() client.Source {
			_, source, err := client.CallSources(t.Context(), sources.set, 0, func(ctx context.Context, source client.Source) (bool, error) {
				if source.Name == "1" {
					return true, wait.Sleep(ctx, time.Second)
				}
				return true, nil
			})
			require.NoError(t, err)
			return source
		}
		callWithSlowFirstSource().ReportWrongAnswer()
		callWithSlowFirstSource().ReportWrongAnswer()
		require.Equal(t, "1", callWithSlowFirstSource().Name)
		sources.failures.Store("1", errSourceDead)
		sources.requireAnswer(t, "2", 0)
	})
}

package urllist_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/urllist"
)

func newServer(name string, delay time.Duration, identity urllist.Identity) urllist.Server {
	return urllist.Server{Name: name, FetchIdentity: func(ctx context.Context) (urllist.Identity, error) { return identity, wait.Sleep(ctx, delay) }}
}

func newDeadServer(name string) urllist.Server {
	return urllist.Server{Name: name, FetchIdentity: func(context.Context) (urllist.Identity, error) {
		return urllist.Identity{}, errors.New("connection refused")
	}}
}

func TestCheckHasOneResultInEitherOrder(t *testing.T) {
	expected := urllist.Identity{ID: "a", Epoch: 1, MemberURLs: []string{"live", "member"}}
	other, restored := urllist.Identity{ID: "b", Epoch: 1}, urllist.Identity{ID: "a", Epoch: 2}
	for name, test := range map[string]struct {
		second      urllist.Server
		isAnchored  bool
		reason      apierror.Reason
		maxDuration time.Duration
	}{
		"same registry":              {second: newServer("proxy", 0, expected)},
		"slow proxy":                 {second: newServer("proxy", 5*time.Second, expected), maxDuration: 5 * time.Second},
		"other registry":             {second: newServer("other", 0, other), reason: apierror.WrongRegistry},
		"other registry, anchored":   {second: newServer("other", 0, other), isAnchored: true, reason: apierror.WrongRegistry},
		"other registry at a member": {second: newServer("member", 0, other), reason: apierror.WrongRegistry},
		"other epoch":                {second: newServer("other", 0, restored), isAnchored: true, reason: apierror.WrongRegistry},
		"slow other registry":        {second: newServer("other", 5*time.Second, other), reason: apierror.WrongRegistry, maxDuration: 5 * time.Second},
		"dead unknown URL":           {second: newDeadServer("other"), reason: apierror.Unavailable},
		"silent unknown URL":         {second: newServer("other", time.Hour, other), reason: apierror.Unavailable, maxDuration: 10 * time.Second},
		"dead member":                {second: newDeadServer("member")},
		"silent member":              {second: newServer("member", time.Hour, expected), maxDuration: 300 * time.Millisecond},
		"dead URL, anchored":         {second: newDeadServer("other"), isAnchored: true},
		"silent URL, anchored":       {second: newServer("other", time.Hour, other), isAnchored: true, maxDuration: 300 * time.Millisecond},
	} {
		servers := []urllist.Server{newServer("live", 0, expected), test.second}
		for order := range 2 {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					slices.Reverse(servers)
					startTime := time.Now()
					identity, err := urllist.List{Kind: urllist.Registry, Servers: servers, IsAnchored: test.isAnchored}.Check(t.Context())
					require.Equal(t, test.reason, apierror.ReasonOf(err), err)
					require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
					if test.reason == 0 {
						require.NoError(t, err)
						require.Equal(t, expected, identity)
					}
				})
			})
		}
	}
}

func TestCheckUsesAServerThatStartsWhileAnotherIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, startTime := urllist.Identity{ID: "a", MemberURLs: []string{"silent"}}, time.Now()
		starting := urllist.Server{Name: "starting", FetchIdentity: func(context.Context) (urllist.Identity, error) {
			if time.Since(startTime) < 2*time.Second {
				return urllist.Identity{}, errors.New("connection refused")
			}
			return expected, nil
		}}
		identity, err := urllist.List{Kind: urllist.Registry, Servers: []urllist.Server{newServer("silent", time.Hour, expected), starting}}.Check(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, identity)
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestGuardChecksUntilItPassesOnce(t *testing.T) {
	secondID := "b"
	guard := urllist.NewGuard(urllist.Source, []urllist.Server{
		newServer("first", 0, urllist.Identity{ID: "a"}),
		{Name: "second", FetchIdentity: func(context.Context) (urllist.Identity, error) { return urllist.Identity{ID: secondID}, nil }},
	})
	for range 2 {
		require.ErrorContains(t, guard.Check(t.Context()), "the URLs are not of one source: first serves a, but second serves b")
	}
	for _, secondID = range []string{"a", "b"} {
		require.NoError(t, guard.Check(t.Context()))
	}
}

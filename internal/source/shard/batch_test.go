package shard

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/multiplex"
)

func TestQueriesThatWaitShareOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lengths []int
		var failure error
		doubler := batcher[int, int]{send: func(_ context.Context, queries []*int) (results []*int, _ error) {
			time.Sleep(time.Second)
			if lengths = append(lengths, len(queries)); failure != nil {
				return nil, failure
			}
			for _, query := range queries {
				results = append(results, new(2**query))
			}
			return results, nil
		}}
		submitAll := func() {
			for query := range multiplex.MaxShardQueries + 3 {
				go func() {
					if result, err := doubler.submitQuery(t.Context(), &query); assert.Equal(t, failure, err) && err == nil {
						assert.Equal(t, 2*query, *result)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
		submitAll()
		require.Equal(t, []int{1, multiplex.MaxShardQueries, 2}, lengths)

		lengths, failure = nil, errors.New("the shard is silent")
		submitAll()
		require.Equal(t, []int{1}, lengths)
	})
}

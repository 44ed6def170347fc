package fullbook

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
)

// chunkCount is the most chunks into which a book is divided. Generators take them in turn, so one on a slow machine sends fewer
// claims, and finishes at most two chunks after the others.
const chunkCount = 2000

// ChunkSource gives each chunk index to one caller, in ascending order and without end.
type ChunkSource interface {
	TakeChunk(ctx context.Context) (int, error)
}

// Dispatcher is the ChunkSource of one run, in the process of one of its generators. Its zero value is ready for use.
type Dispatcher struct{ takenCount atomic.Int64 }

// TakeChunk implements ChunkSource.
func (d *Dispatcher) TakeChunk(context.Context) (int, error) {
	return int(d.takenCount.Add(1)) - 1, nil
}

// ServeHTTP answers a RemoteDispatcher.
func (d *Dispatcher) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		http.Error(writer, "expected POST", http.StatusMethodNotAllowed)
		return
	}
	chunkIndex, _ := d.TakeChunk(request.Context())
	_ = json.NewEncoder(writer).Encode(chunkIndex) // The report names the claims of a lost chunk.
}

// RemoteDispatcher is the URL of another generator's Dispatcher.
type RemoteDispatcher string

// TakeChunk implements ChunkSource.
func (url RemoteDispatcher) TakeChunk(ctx context.Context) (chunkIndex int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(url), nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the dispatcher %s answered %s", url, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&chunkIndex)
	return chunkIndex, err
}

func getChunkSize(claimCount int) int { return (claimCount + chunkCount - 1) / chunkCount }

// dispatchClaims sends the claim indexes of each chunk that it takes to claimIndexes, until none of claimCount is left.
func dispatchClaims(ctx context.Context, chunks ChunkSource, claimCount int, claimIndexes chan<- int) error {
	for chunkSize := getChunkSize(claimCount); ; {
		chunkIndex, err := chunks.TakeChunk(ctx)
		if err != nil || chunkIndex*chunkSize >= claimCount {
			return err
		}
		for claimIndex := chunkIndex * chunkSize; claimIndex < min((chunkIndex+1)*chunkSize, claimCount); claimIndex++ {
			select {
			case claimIndexes <- claimIndex:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

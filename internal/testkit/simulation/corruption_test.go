package simulation

import (
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// A peer that lies can break the invariants, so this test requires only that no replica panics.
func TestCorruptPeerMessagesPanicNoReplica(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatalf("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			c := newCluster(t, seed, 3)
			c.readerCount, c.ignoresInvariants = int(seed%2), true
			c.startHosts()
			corruptedCount, probability := 0, drawElement(&c.scheduler, 0.03, 0.3)
			c.intercept = func(sent envelope) bool {
				if c.drawChance(probability) {
					corruptedCount++
					sent.message = c.corruptEnvelope(sent)
					c.scheduleEvent(c.drawDuration(time.Millisecond), func() { c.deliverEnvelope(sent) })
				}
				return false
			}
			end := c.now + faultPhaseDuration
			for c.startRandomLoad(end); c.now < end; c.runFor(c.drawDuration(3 * time.Second)) {
				target := drawElement(&c.scheduler, c.hosts...)
				target.killProcess()
				c.scheduleEvent(c.drawDuration(time.Second), target.startProcess)
			}
			require.Positive(t, corruptedCount)
		})
	}
}

func (c *cluster) corruptEnvelope(sent envelope) *pb.Message {
	corrupted := proto.CloneOf(sent.message)
	inner := decodeRaftMessage(c.t, sent)
	if inner == nil || c.drawChance(0.2) {
		c.corruptFields(corrupted.ProtoReflect())
		return corrupted
	}
	c.corruptFields(inner.ProtoReflect())
	encoded, err := proto.Marshal(inner)
	require.NoError(c.t, err)
	corrupted.Body = &pb.Message_Raft{Raft: encoded}
	return corrupted
}

// corruptFields changes one or more fields of message, and prefers those that are set.
func (c *cluster) corruptFields(message protoreflect.Message) {
	for fields, isDone := message.Descriptor().Fields(), false; !isDone && fields.Len() > 0; {
		field := fields.Get(c.random.IntN(fields.Len()))
		switch {
		case !message.Has(field) && c.drawChance(0.9):
			continue
		case c.drawChance(0.1):
			message.Clear(field)
		case field.IsList():
			list := message.Mutable(field).List()
			if list.Len() == 0 || c.drawChance(0.3) {
				list.Append(list.NewElement())
			}
			index := c.random.IntN(list.Len())
			list.Set(index, c.corruptValue(list.Get(index)))
		case field.Message() != nil:
			c.corruptValue(message.Mutable(field))
		default:
			message.Set(field, c.corruptValue(message.Get(field)))
		}
		isDone = c.drawChance(0.7)
	}
}

func (c *cluster) corruptValue(value protoreflect.Value) protoreflect.Value {
	switch typed := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!typed)
	case uint64:
		return protoreflect.ValueOf(drawElement(&c.scheduler, 0, typed-1, typed+1, typed/2, typed+1000, math.MaxUint64, c.random.Uint64()))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(c.random.IntN(drawElement(&c.scheduler, 5, 26)) - 1))
	case []byte:
		corrupted := append(slices.Clone(typed), 1)[:drawElement(&c.scheduler, max(len(typed), 1), 1+c.random.IntN(len(typed)+1))]
		corrupted[c.random.IntN(len(corrupted))] ^= 1 << c.random.IntN(8)
		return protoreflect.ValueOf(corrupted)
	case protoreflect.Message:
		c.corruptFields(typed)
	}
	return value
}

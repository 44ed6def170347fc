package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
)

// These kinds are drawn whenever a cluster with gateways has random faults. They may overlap any other fault.
const (
	GatewayKill  Kind = "gateway_kill"
	GatewayPause Kind = "gateway_pause"
)

// runGatewayFaults kills or pauses random sets of gateways until ctx ends. Its draws change no other sequence of the seed.
func (i *Injector) runGatewayFaults(ctx context.Context, gateways []*devnet.Process) error {
	config, random := i.config, rand.New(rand.NewPCG(i.seed, math.MaxUint32))
	for len(gateways) > 0 && config.MeanGapMs > 0 && wait.Sleep(ctx, convertMilliseconds(config.MeanGapMs+random.IntN(2*config.MeanGapMs))) == nil {
		indexes := random.Perm(len(gateways))[:1+random.IntN(len(gateways))]
		next := &fault{record: Record{Kind: GatewayKill, Detail: fmt.Sprintf("%d of %d gateways", len(indexes), len(gateways))}}
		if random.IntN(4) == 0 {
			next.record.Kind = GatewayPause
		}
		var err error
		for _, index := range indexes {
			if err = errors.Join(err, gateways[index].CheckRunning()); next.record.Kind == GatewayKill {
				gateways[index].Kill()
			} else {
				err = errors.Join(err, gateways[index].Pause())
			}
		}
		recordEnd := next.recordStart()
		_ = wait.Sleep(ctx, convertMilliseconds(config.MinDurationMs+random.IntN(config.MaxDurationMs-config.MinDurationMs+1))) // The fault ends in either case.
		recordEnd()
		for _, index := range indexes {
			err = errors.Join(err, gateways[index].Start(), gateways[index].Resume())
		}
		if i.addRecord(next.record); err != nil {
			return fmt.Errorf("fault %s: %w", next.record.Kind, err)
		}
	}
	return nil
}

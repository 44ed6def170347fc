package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// keeperFaultInterval is the time between the withdrawals from a keeper's account, and between false series claims.
const keeperFaultInterval = 100 * time.Millisecond

func (f *fault) selectKeepers(target Target) {
	if f.keeperIndexes = f.random.Perm(len(f.cluster.Keepers)); target == Any {
		f.keeperIndexes = f.keeperIndexes[:min(1, len(f.keeperIndexes))]
	}
}

// holdOnKeepers runs inject on every target while the fault is in effect. Its holdCtx ends with the step's duration.
func (f *fault) holdOnKeepers(ctx context.Context, inject func(holdCtx context.Context, keeper *devnet.Process, number int) error) error {
	if len(f.keeperIndexes) == 0 {
		return errors.New("the cluster has no keeper")
	}
	holdCtx, cancel := context.WithTimeout(ctx, f.getHoldDuration())
	defer cancel()
	f.record.Detail = fmt.Sprintf("%d of %d keepers", len(f.keeperIndexes), len(f.cluster.Keepers))
	defer f.recordStart()()
	var injections errgroup.Group
	for _, index := range f.keeperIndexes {
		keeper := f.cluster.Keepers[index]
		injections.Go(func() error { return errors.Join(keeper.CheckRunning(), inject(holdCtx, keeper, index+1)) })
	}
	return injections.Wait()
}

func (f *fault) killKeepers(ctx context.Context) error {
	return f.holdOnKeepers(ctx, func(holdCtx context.Context, keeper *devnet.Process, _ int) error {
		keeper.Kill()
		<-holdCtx.Done()
		return keeper.Start()
	})
}

func (f *fault) pauseKeepers(ctx context.Context) error {
	return f.holdOnKeepers(ctx, func(holdCtx context.Context, keeper *devnet.Process, _ int) error {
		err := keeper.Pause()
		<-holdCtx.Done()
		return errors.Join(err, keeper.Resume())
	})
}

// withdrawKeeperFunds moves a keeper's funds, and each bond that returns, to another account, and back at the end.
func (f *fault) withdrawKeeperFunds(ctx context.Context) error {
	registry, err := f.createClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	return f.holdOnKeepers(ctx, func(holdCtx context.Context, _ *devnet.Process, number int) error {
		keeperKey, loadErr := client.LoadKey(f.cluster.Layout.KeeperKeyPath(number))
		holderKey, generateErr := crypto.GenerateKey()
		if err := errors.Join(loadErr, generateErr); err != nil {
			return err
		}
		keeper, holder := client.NewAccount(registry, keeperKey), client.NewAccount(registry, holderKey)
		for ; holdCtx.Err() == nil; _ = wait.Sleep(holdCtx, keeperFaultInterval) {
			// The keeper may bond a claim between the read of its balance and the transfer.
			if err := transferAvailableFunds(ctx, registry, keeper, holder); err != nil && apierror.ReasonOf(err) != apierror.InsufficientFunds {
				return err
			}
		}
		return transferAvailableFunds(ctx, registry, holder, keeper)
	})
}

func transferAvailableFunds(ctx context.Context, registry *client.Client, sender, recipient *client.Account) error {
	balance, err := registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: hexfield.FormatAddress(sender.Address())})
	if balance.GetAvailable() > 0 {
		_, err = sender.Transfer(ctx, recipient.Address(), balance.GetAvailable())
	}
	return err
}

// sealFalseSeriesClaims pauses the keepers. After a random part of the step, another account extends the first series
// with claims that omit every event.
func (f *fault) sealFalseSeriesClaims(ctx context.Context) error {
	key, err := client.LoadKey(f.cluster.Layout.FundedKeyPath())
	if err != nil {
		return err
	}
	registry, err := f.createClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	holdCtx, cancel := context.WithTimeout(ctx, f.getHoldDuration())
	defer cancel()
	var submissions errgroup.Group
	delay, sealedCount := time.Duration(f.random.Float64()*float64(f.getHoldDuration()/2)), 0
	submissions.Go(func() error {
		for ; wait.Sleep(holdCtx, delay) == nil; delay = keeperFaultInterval {
			// The registry refuses most of these claims, and concurrent faults interrupt others.
			if f.submitEmptySeriesClaim(holdCtx, registry, client.NewAccount(registry, key)) == nil {
				sealedCount++
			}
		}
		return nil
	})
	err = errors.Join(f.pauseKeepers(holdCtx), submissions.Wait())
	f.record.Detail = fmt.Sprintf("%d empty claims sealed", sealedCount)
	return err
}

func (f *fault) submitEmptySeriesClaim(ctx context.Context, registry *client.Client, account *client.Account) error {
	listed, err := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	if len(listed.GetSeries()) == 0 {
		return errors.Join(errors.New("no series is listed"), err)
	}
	series, definition := listed.GetSeries()[0], f.cluster.Genesis.Series[0]
	scope := claim.Scope{
		SourceID:      f.cluster.Genesis.Source.ID,
		FromHeight:    max(series.GetDefinition().GetFirstHeight(), series.GetTipHeight()+1),
		ThroughHeight: listed.GetCheckpoint().GetHeight(),
		Filter:        definition.Filter,
	}
	if err := scope.Validate(); err != nil {
		return err
	}
	_, err = account.SubmitClaim(ctx, claim.Claim{Scope: scope, Bond: definition.Bond, WindowMs: definition.WindowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	return err
}

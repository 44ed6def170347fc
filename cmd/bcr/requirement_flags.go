package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// requirementFlags name a policy and override what it requires of claims.
type requirementFlags struct {
	policyFlags
	minBond       uint64
	minWindow     time.Duration
	maxAge        time.Duration
	maxLag        string
	maxHeadAge    time.Duration
	throughHeight uint64
}

func (f *requirementFlags) bindRequirement(command *cobra.Command) {
	f.bindPolicy(command)
	f.bindLookback(command)
	command.Flags().Uint64Var(&f.minBond, "min-bond", 0, "ignore claims with a bond below this `amount` (default: the policy's)")
	command.Flags().DurationVar(&f.minWindow, "min-window", 0, "ignore claims with a window below this `duration` (default: the policy's)")
	command.Flags().Uint64Var(&f.throughHeight, "through-height", 0, "ask about the past: final claims must reach this `height`, and need go no further")
	command.Flags().DurationVar(&f.maxAge, "max-age", 0, "final claims must reach a block at most this `duration` old (default: the policy's, or 24h)")
	command.Flags().StringVar(&f.maxLag, "max-lag", "",
		"swept claims must reach the head that was attested this `duration` ago; off ignores the latest blocks (default: the policy's, or 10s)")
	command.Flags().DurationVar(&f.maxHeadAge, "max-head-age", 0, "the attested head must be at most this `duration` old (default: the policy's, or 1h)")
	for _, name := range []string{"max-age", "max-lag", "max-head-age"} {
		command.MarkFlagsMutuallyExclusive(name, "through-height")
	}
}

// buildRequirement returns the API form of lenderPolicy with the flags applied.
func (f *requirementFlags) buildRequirement(command *cobra.Command, lenderPolicy policy.Policy) (*bcrv1.Policy, error) {
	if err := f.applyOverrides(command, &lenderPolicy); err != nil {
		return nil, err
	}
	requirement := lenderPolicy.ToProtoAtTime(time.Now())
	overrideIfSet(command, "through-height", &requirement, lenderPolicy.ToProtoAtHeight(f.throughHeight))
	return requirement, nil
}

// applyOverrides applies the flags that are not about a height to lenderPolicy.
func (f *requirementFlags) applyOverrides(command *cobra.Command, lenderPolicy *policy.Policy) error {
	maxLag, err := policy.ParseDuration(f.maxLag)
	switch {
	case f.maxLag == "off":
		maxLag = policy.MaxLagOff
	case command.Flags().Changed("max-lag") && (err != nil || maxLag <= 0):
		return fmt.Errorf("--max-lag must be a positive duration or off, got %q", f.maxLag)
	case command.Flags().Changed("max-head-age") && f.maxHeadAge <= 0:
		return fmt.Errorf("--max-head-age must be a positive duration, got %s", f.maxHeadAge)
	}
	f.overrideLookback(lenderPolicy)
	overrideIfSet(command, "min-bond", &lenderPolicy.MinBond, f.minBond)
	overrideIfSet(command, "min-window", &lenderPolicy.MinWindow, f.minWindow)
	overrideIfSet(command, "max-age", &lenderPolicy.MaxAge, f.maxAge)
	overrideIfSet(command, "max-lag", &lenderPolicy.MaxLag, maxLag)
	overrideIfSet(command, "max-head-age", &lenderPolicy.MaxHeadAge, f.maxHeadAge)
	return nil
}

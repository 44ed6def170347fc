package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
)

const defaultCapacityWorkload = "workloads/capacity.json"

type capacityResult struct {
	// ClaimsPerSecond is the lowest capacity among the searches.
	ClaimsPerSecond float64            `json:"claims_per_second"`
	ViolationCount  int                `json:"violation_count"`
	Searches        []harness.Capacity `json:"searches"`
}

func (r *capacityResult) addSearch(search harness.Capacity) {
	if len(r.Searches) == 0 || search.ClaimsPerSecond < r.ClaimsPerSecond {
		r.ClaimsPerSecond = search.ClaimsPerSecond
	}
	r.ViolationCount += search.ViolationCount
	r.Searches = append(r.Searches, search)
}

func newCapacityCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "capacity [WORKLOAD.json]",
		Short: "Search for the highest rate with every refutation inside 2 s",
		Long: "Capacity runs a workload (default " + defaultCapacityWorkload + ") on new clusters at different rates, starting\n" +
			"at --rate. Without --sweep-threshold it searches with threshold 0 and then with the workload's.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, err := flags.loadWorkload(command, append(args, defaultCapacityWorkload)[0])
			if err != nil {
				return err
			}
			thresholds := []int{config.SweepThreshold}
			if !command.Flags().Changed("sweep-threshold") {
				thresholds = slices.Compact([]int{0, config.SweepThreshold})
			}
			runner, err := harness.New(flags.options)
			if err != nil {
				return err
			}
			defer runner.Close()
			var result capacityResult
			for _, config.SweepThreshold = range thresholds {
				search, err := runner.FindCapacity(command.Context(), *config, flags.seed)
				if err != nil {
					return err
				}
				result.addSearch(search)
				config.Rate = max(search.ClaimsPerSecond, 1)
			}
			return errors.Join(printResult(command, flags.isJSON, result, printCapacity), checkViolationCount(result.ViolationCount))
		},
	}
	flags.bindFlags(command)
	return command
}

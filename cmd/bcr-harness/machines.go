package main

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/machine"
)

func newMachinesCommand() *cobra.Command {
	var isJSON bool
	var period machine.Period
	command := &cobra.Command{
		Use:   "machines SAMPLES...",
		Short: "Show how each machine spent its time, from the output of sample",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var samples []machine.Sample
			for _, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				record, err := machine.ReadSamples(bytes.NewReader(content))
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				samples = append(samples, record...)
			}
			roles, err := machine.Summarize(samples, period)
			if err != nil {
				return err
			}
			return printResult(command, isJSON, roles, printRoles)
		},
	}
	bindTime := func(timeMs *int64, name, usage string) {
		command.Flags().Int64Var(timeMs, name, 0, usage+", in Unix milliseconds")
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	bindTime(&period.StartMs, "start-ms", "the start of the run")
	bindTime(&period.MeasuredEndMs, "measured-end-ms", "the end of the period whose usage is shown")
	bindTime(&period.EndMs, "end-ms", "the end of the run")
	bindJSONFlag(command, &isJSON)
	return command
}

func printRoles(output io.Writer, roles []machine.Role) {
	fmt.Fprintln(output, "role\tmachine\tcomputing %\tkernel %\tother %\tdisk wait %\tstolen %\tidle %\tcores\tMB/s in\tout\tread\twritten\tdisk busy %\tfinish s")
	for _, role := range roles {
		for _, usage := range role.Machines {
			fmt.Fprintf(output, "%s\t%s", role.Name, usage.Machine)
			shares := usage.Shares
			for _, share := range []float64{shares.Computing, shares.Kernel, shares.Other, shares.DiskWait, shares.Stolen, shares.Idle} {
				fmt.Fprintf(output, "\t%.0f", 100*share)
			}
			fmt.Fprintf(output, "\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", usage.ProgramCores, usage.ReceivedMBPerSecond, usage.SentMBPerSecond,
				usage.DiskReadMBPerSecond, usage.DiskWriteMBPerSecond, 100*usage.DiskBusyShare, usage.FinishSeconds)
		}
	}
	for _, role := range roles {
		fmt.Fprintf(output, "%s: half finished at %.0f s, 90%% at %.0f s, all at %.0f s\n",
			role.Name, role.HalfFinishedSeconds, role.MostFinishedSeconds, role.AllFinishedSeconds)
	}
}

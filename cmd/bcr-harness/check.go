package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

type checkResult struct {
	ViolationCount int             `json:"violation_count"`
	Checks         checker.Results `json:"checks"`
}

func newCheckCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a history from run --history against each promise",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			recorded, err := history.Load(args[0])
			if err != nil {
				return err
			}
			checks := checker.AnalyzeHistory(recorded).Check()
			result := checkResult{checks.CountViolations(), checks}
			printText := func(output io.Writer, result checkResult) { printChecks(output, result.Checks) }
			return errors.Join(printResult(command, isJSON, result, printText), checkViolationCount(result.ViolationCount))
		},
	}
	bindJSONFlag(command, &isJSON)
	return command
}

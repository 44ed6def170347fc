// Package cliflag gives every flag and argument of a command line one syntax, and protects existing output files.
package cliflag

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/policy"
)

// EnforceSyntax changes how root and its current subcommands parse their command line:
//   - An integer is decimal. pflag alone reads 01000 as octal.
//   - A duration has the syntax of policy files, which includes days and excludes negative values.
//   - An empty value or argument is an error, so an unset shell variable never selects a default.
//   - An address in the form of a private key is an error, so that it is never sent to a server.
//   - A second, different value for a flag that takes one is an error. pflag alone keeps only the last.
func EnforceSyntax(root *cobra.Command) {
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		// A shell passes an empty argument to request the completions of a new word.
		if index := slices.Index(arguments, ""); index >= 0 && command.Name() != cobra.ShellCompRequestCmd {
			return fmt.Errorf("argument %d is empty", index+1)
		}
		return nil
	}
	wrapFlags(root)
}

func wrapFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		_, isList := flag.Value.(pflag.SliceValue)
		isMap := strings.HasPrefix(flag.Value.Type(), "stringTo")
		flag.Value = strictValue{Value: flag.Value, isAddress: strings.HasPrefix(placeholder, "address")}
		if !isList && !isMap {
			flag.Value = &singleValue{Value: flag.Value}
		}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // --help hides these defaults only for pflag's own types.
		}
	})
	for _, subcommand := range command.Commands() {
		wrapFlags(subcommand)
	}
}

// singleValue refuses to replace a value from the command line.
type singleValue struct {
	pflag.Value
	// text is that value, or empty.
	text string
}

func (v *singleValue) Set(text string) error {
	if v.text != "" && text != v.text {
		return errors.New("the flag is repeated, but takes only one value")
	}
	if err := v.Value.Set(text); err != nil {
		return err
	}
	v.text = text
	return nil
}

// strictValue validates the text of a flag, and passes it on in a form that pflag reads unambiguously.
type strictValue struct {
	pflag.Value
	isAddress bool
}

func (v strictValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty")
	}
	if v.isAddress && secret.IsPossiblySecret(text) {
		return errors.New("expected an address of 40 hex digits, but the value looks like a private key or a token")
	}
	switch strings.TrimRight(v.Type(), "0123456789") {
	case "int", "uint":
		number, isDecimal := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
		if !isDecimal {
			return errors.New("expected a decimal integer")
		}
		if v.Value.Set(number.String()) != nil {
			return fmt.Errorf("the value is outside the range of %s", v.Type())
		}
		return nil
	case "duration":
		duration, err := policy.ParseDuration(text)
		if err != nil {
			return err
		}
		return v.Value.Set(duration.String())
	default:
		return v.Value.Set(text)
	}
}

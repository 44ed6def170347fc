package main

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/certificatefile"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
)

// checkCertificatePath refuses an unusable --certificate before any verdict is requested.
func (f *verdictFlags) checkCertificatePath(command *cobra.Command) error {
	certificatePath, _ := filepath.Abs(f.certificatePath) // Without a working directory, writing the file fails too.
	outputPath, _ := filepath.Abs(f.outputPath)
	switch {
	case !command.Flags().Changed("certificate"):
		return nil
	case f.certificatePath == "" || f.certificatePath == standardStreamPath || certificatePath == outputPath:
		return errors.New("--certificate must name a file of its own")
	}
	return cliflag.CheckOutputPath(command, f.certificatePath)
}

// certifyBook is underwriter.WriteVerdicts, and writes the certificate of the same verdicts to --certificate.
func (f *verdictFlags) certifyBook(
	command *cobra.Command, registry *client.Client, underwriter book.Underwriter, entries []book.Entry, output io.Writer,
) (summary book.Summary, err error) {
	walletCount := 0
	for _, entry := range entries {
		if entry.Err == nil {
			walletCount++
		}
	}
	if underwriter.Certifier, err = registry.NewBookCertifier(walletCount); err != nil {
		return nil, err
	}
	if summary, err = underwriter.WriteVerdicts(command.Context(), entries, output); err != nil {
		return nil, err
	}
	merged, leaves, err := underwriter.Certifier.MergeBatches(command.Context())
	if err != nil {
		return nil, err
	}
	return summary, writeOutput(command, f.certificatePath, func(output io.Writer) error { return certificatefile.Write(output, merged, leaves) })
}

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeploymentGuideSyncsBeforeTheFirstStart(t *testing.T) {
	guide := readFileText(t, "../../docs/deployment.md")
	require.Regexp(t, `(?s)tar -C / -xf.*systemctl enable bcr.target && sync && systemctl start bcr.target`, guide)
	require.NotContains(t, guide, "enable --now")
}

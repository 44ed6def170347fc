package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreNotHandedOutAgain(t *testing.T) {
	first, err := reserveFreePorts(0)
	require.NoError(t, err)
	defer first.reservation.Close()
	second, err := reserveFreePorts(first.basePort)
	require.NoError(t, err)
	defer second.reservation.Close()
	require.NotEqual(t, first.basePort, second.basePort)
}

package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreNotHandedOutAgain(t *testing.T) {
	first, err := reserveFreePorts(0, false)
	require.NoError(t, err)
	defer first.reservation.Close()
	second, err := reserveFreePorts(first.basePort, false)
	require.NoError(t, err)
	defer second.reservation.Close()
	require.NotEqual(t, first.basePort, second.basePort)
}

func TestBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	basePorts := listBasePorts("10500\t31799\n", false)
	require.Len(t, basePorts, portBlockCount)
	require.ElementsMatch(t, []int{10000, 10200, 31800}, basePorts[:3])
}

func TestClustersAndSpareAddressesPreferDisjointBlocks(t *testing.T) {
	const ephemeralRange, spareBlockCount = "32768\t60999\n", 16
	clusterPorts, spareBasePorts := listBasePorts(ephemeralRange, false), listBasePorts(ephemeralRange, true)
	require.ElementsMatch(t, clusterPorts, spareBasePorts)
	require.ElementsMatch(t, clusterPorts[portBlockCount-spareBlockCount:], spareBasePorts[:spareBlockCount])
}

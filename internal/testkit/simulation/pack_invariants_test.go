package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// plantedBug breaks one rule of the protocol, to show that the simulation notices.
type plantedBug string

const (
	minorityWrite                plantedBug = "a seal is proposed after a minority has stored its pack"
	unsyncedWrites               plantedBug = "a replica acknowledges a pack without an fsync"
	placementAfterWrites         plantedBug = "a seal names the term and configuration from after its writes"
	sealAfterExpiry              plantedBug = "a seal outlasts its keep_until_index"
	earlyCollection              plantedBug = "the collection does not wait for keep_until_index"
	readinessWithoutPacks        plantedBug = "a rebuilt replica is ready without its packs"
	readinessBesideAMinority     plantedBug = "a rebuilt replica is ready once a minority has its packs"
	inventoryWithoutMissingPacks plantedBug = "a peer's inventory omits its missing packs"
	membershipWithoutPacks       plantedBug = "a membership change does not wait for the packs"
	removalWithoutVerification   plantedBug = "a removal does not read the packs"
)

// packWorld is what the test knows about the packs of a cluster.
type packWorld struct {
	bug plantedBug
	// violation is the first one. It fails the test unless bug is set.
	violation string

	// sealed is the registry's table.
	sealed []registry.Pack
	// keepUntilIndexes has each pack that a gateway has built, until it is sealed.
	keepUntilIndexes map[common.Hash]uint64
	// abandonedCount counts the durable packs whose gateway died.
	abandonedCount, staleCount int
	maxGatewayPause            time.Duration

	// rebuilding has the hosts that have not been ready since they got an old or empty disk. corruptNames has the packs that a
	// fault has damaged on a host, until it has them again. Such a host counts as a holder.
	rebuilding   []*host
	corruptNames map[*host][]common.Hash
	// isChangingMembers is true while a membership command runs. The packs are then on a majority of the earlier voters only.
	isChangingMembers bool
	// dropsFetches keeps each pack on the replicas to which its gateway sent it.
	dropsFetches bool
}

// packLocation is that of the content of a record.
type packLocation struct {
	path                       string
	offset, size, segmentBytes int
}

// listDurablePacks finds the intact packs that a power loss would leave on h. It shares no code with the store.
func (h *host) listDurablePacks() map[common.Hash]packLocation {
	const headerBytes, sizeOffset, nameOffset = 53, 9, 21
	found := map[common.Hash]packLocation{}
	if h.disk.packs == nil {
		return found
	}
	fs := h.disk.packs.CrashClone(vfs.CrashCloneCfg{})
	names, _ := fs.List(packDirectory) // The directory is not durable before the first segment.
	slices.Sort(names)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, packSegmentSuffix) }) {
		path := fs.PathJoin(packDirectory, name)
		file, err := fs.Open(path)
		require.NoError(h.cluster.t, err)
		content, err := io.ReadAll(file)
		require.NoError(h.cluster.t, err)
		require.NoError(h.cluster.t, file.Close())
		for offset := 0; offset+headerBytes < len(content); offset++ {
			record, size := content[offset:], int(binary.BigEndian.Uint32(content[offset+sizeOffset:]))
			if name := common.Hash(record[nameOffset:]); headerBytes+size <= len(record) && sha256.Sum256(record[headerBytes:][:size]) == name {
				found[name] = packLocation{path, offset + headerBytes, size, len(content)}
				offset += headerBytes + size - 1
			}
		}
	}
	return found
}

func (c *cluster) reportPackViolation(format string, arguments ...any) {
	if c.packs.violation == "" {
		c.packs.violation = fmt.Sprintf(format, arguments...)
	}
	if c.packs.bug == "" {
		c.failTest("packs: %s", c.packs.violation)
	}
}

func (c *cluster) followPackTable() {
	for _, candidate := range c.hosts {
		if candidate.process != nil {
			added, _ := candidate.process.packs.getState().ListPacks(registry.PackNumber(len(c.packs.sealed)), 1000) // Another host has a state.
			c.packs.sealed = append(c.packs.sealed, added...)
			for _, pack := range added {
				delete(c.packs.keepUntilIndexes, pack.Name)
			}
		}
	}
}

// checkPacks verifies that every sealed pack has an intact copy, and that it is on a majority of the voters, less the faults that
// are yet to be repaired.
func (c *cluster) checkPacks() {
	world := c.packs
	c.followPackTable()
	world.rebuilding = slices.DeleteFunc(world.rebuilding, (*host).isReady)
	durable := map[*host]map[common.Hash]packLocation{}
	for _, holder := range c.hosts {
		durable[holder] = holder.listDurablePacks()
		world.corruptNames[holder] = slices.DeleteFunc(world.corruptNames[holder], func(name common.Hash) bool {
			keepUntilIndex, isUnsealed := world.keepUntilIndexes[name]
			return durable[holder][name].size > 0 || isUnsealed && keepUntilIndex < c.getLastAppliedIndex()
		})
	}
	voters := c.membership.GetVoters()
	for _, pack := range world.sealed {
		var holderIDs, countedIDs []uint64
		for _, holder := range c.hosts {
			isHeld := durable[holder][pack.Name].size > 0
			if isHeld {
				holderIDs = append(holderIDs, holder.id)
			}
			if slices.Contains(voters, holder.id) && (isHeld || slices.Contains(world.rebuilding, holder) || slices.Contains(world.corruptNames[holder], pack.Name)) {
				countedIDs = append(countedIDs, holder.id)
			}
		}
		if len(holderIDs) == 0 || 2*len(countedIDs) <= len(voters) && !world.isChangingMembers {
			c.reportPackViolation("pack %d is on replicas %v, and only %v of the voters %v count", pack.Number, holderIDs, countedIDs, voters)
		}
	}
}

// checkRemoval verifies that no damage from before a removal has left a pack on a minority.
func (c *cluster) checkRemoval(earlierDamage map[*host][]common.Hash) {
	voters := c.membership.GetVoters()
	durable := map[uint64]map[common.Hash]packLocation{}
	for _, id := range voters {
		durable[id] = c.getHost(id).listDurablePacks()
	}
	for _, damaged := range c.hosts {
		for _, name := range earlierDamage[damaged] {
			countedIDs := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
				voter := c.getHost(id)
				isDamagedLater := slices.Contains(c.packs.corruptNames[voter], name) && !slices.Contains(earlierDamage[voter], name)
				return durable[id][name].size == 0 && !isDamagedLater && !slices.Contains(c.packs.rebuilding, voter)
			})
			if _, isUnsealed := c.packs.keepUntilIndexes[name]; !isUnsealed && 2*len(countedIDs) <= len(voters) {
				c.reportPackViolation("after a removal, the damaged pack %s is intact only on %v of the voters %v", name, countedIDs, voters)
			}
		}
	}
}

package simulation

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

type direction struct{ from, to uint64 }

type envelope struct {
	direction
	lane    lanes.Lane
	message *pb.Message
}

// network gives fewer guarantees than TCP: a message can outlive both its sender and its receiver, and reach the next run.
type network struct {
	// getLatency returns the least one-way delay.
	getLatency func(direction) time.Duration
	// lossProbability is that of losing a message, and also that of delaying one by up to maxStrayDelay.
	lossProbability float64
	blocked         map[direction]bool
	// discoveringUntil is the time until which a replica expects further connections. Otherwise they take no time.
	discoveringUntil time.Duration
	// intercept, if set, returns true for the messages that it takes out of the network.
	intercept   func(envelope) bool
	lastArrival map[envelope]time.Duration // keyed by direction and lane
}

const maxStrayDelay = 3 * time.Second

func getLANLatency(direction) time.Duration { return 200 * time.Microsecond }

// getWANLatency places the replicas in three sites with a round trip of 80 ms.
func getWANLatency(link direction) time.Duration {
	if link.from%3 == link.to%3 {
		return getLANLatency(link)
	}
	return 40 * time.Millisecond
}

func (c *cluster) sendEnvelope(sent envelope) {
	if sent.to == 0 || sent.to > uint64(len(c.hosts)) {
		return
	}
	if c.blocked[sent.direction] || (c.intercept != nil && c.intercept(sent)) || c.drawChance(c.lossProbability) {
		return
	}
	if c.drawChance(c.lossProbability) {
		c.scheduleEvent(c.drawDuration(maxStrayDelay), func() { c.deliverEnvelope(sent) })
		return
	}
	if sender := c.getHost(sent.from); sender.sendBytesPerSecond > 0 {
		sender.enqueueMessage(sent)
		return
	}
	c.scheduleArrival(sent)
}

func (e envelope) getConnection() envelope { return envelope{direction: e.direction, lane: e.lane} }

// sendQueue holds the messages of one connection that wait for a limited link.
type sendQueue struct {
	messages  []envelope
	sentBytes int // of messages[0]
}

func (h *host) enqueueMessage(sent envelope) {
	for _, queue := range h.sendQueues {
		if queue.messages[0].getConnection() == sent.getConnection() {
			queue.messages = append(queue.messages, sent)
			return
		}
	}
	if h.sendQueues = append(h.sendQueues, &sendQueue{messages: []envelope{sent}}); len(h.sendQueues) == 1 {
		h.sendPacket()
	}
}

// sendPacket serves the connections round-robin, so that they share the link equally, as under TCP.
func (h *host) sendPacket() {
	const maxPacketBytes = 256
	queue := h.sendQueues[0]
	messageBytes := proto.Size(queue.messages[0].message)
	packetBytes := min(messageBytes-queue.sentBytes, maxPacketBytes)
	h.cluster.scheduleEvent(time.Second*time.Duration(packetBytes)/time.Duration(h.sendBytesPerSecond), func() {
		if queue.sentBytes += packetBytes; queue.sentBytes == messageBytes {
			h.cluster.scheduleArrival(queue.messages[0])
			queue.messages, queue.sentBytes = queue.messages[1:], 0
		}
		if h.sendQueues = h.sendQueues[1:]; len(queue.messages) > 0 {
			h.sendQueues = append(h.sendQueues, queue)
		}
		if len(h.sendQueues) > 0 {
			h.sendPacket()
		}
	})
}

func (c *cluster) scheduleArrival(sent envelope) {
	connection, latency := sent.getConnection(), c.getLatency(sent.direction)+c.getHost(sent.from).sendDelay
	arrival := max(c.now+latency+c.drawDuration(time.Millisecond), c.lastArrival[connection])
	c.lastArrival[connection] = arrival
	c.scheduleEvent(arrival-c.now, func() { c.deliverEnvelope(sent) })
}

func (c *cluster) deliverEnvelope(sent envelope) {
	if receiver := c.getHost(sent.to).process; receiver != nil {
		receiver.postEvent(func() { receiver.core.HandleMessage(sent.from, sent.message) })
	}
}

// partitionNetwork blocks the traffic between side and the other hosts, in addition to what is blocked already.
func (c *cluster) partitionNetwork(side ...*host) {
	c.blockLinks(side, func(link direction) {
		c.blocked[link], c.blocked[direction{from: link.to, to: link.from}] = true, true
	})
}

// blockLinks calls block for each direction that leaves side.
func (c *cluster) blockLinks(side []*host, block func(direction)) {
	for _, from := range side {
		for _, to := range c.listHostsExcept(side...) {
			block(direction{from: from.id, to: to.id})
		}
	}
}

func (c *cluster) healNetwork() {
	clear(c.blocked)
	c.intercept, c.lossProbability = nil, 0
}

func (c *cluster) areConnected(first, second uint64) bool {
	return !c.blocked[direction{from: first, to: second}] && !c.blocked[direction{from: second, to: first}]
}

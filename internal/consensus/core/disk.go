package core

import (
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// retryInterval separates attempts of a job that failed.
const retryInterval = 250 * time.Millisecond

// disk tracks the writing of the log. One record is written at a time, and everything that changes meanwhile forms
// the next one.
type disk struct {
	writer *raftlog.Writer // used only by the job of WorkerLog
	// record has been taken from the log and is not durable yet. It is retried until it is.
	record           *pb.Record
	takenAt, retryAt time.Duration
	isWriting        bool
	err              error
	// afterRecord runs once record is durable, and afterNextRecord once its successor is.
	afterRecord, afterNextRecord []func()
}

// runAfterSync calls callback once the present content of the log is durable. Callbacks run in order.
func (c *Core) runAfterSync(callback func()) {
	switch {
	case c.log.HasChanges():
		c.disk.afterNextRecord = append(c.disk.afterNextRecord, callback)
	case c.disk.record != nil:
		c.disk.afterRecord = append(c.disk.afterRecord, callback)
	default:
		callback()
	}
}

func (c *Core) isLogDurable() bool { return c.disk.record == nil && !c.log.HasChanges() }

func (c *Core) isDiskStalled() bool {
	return c.disk.err != nil || c.getWriteDuration() >= c.config.ElectionTimeout
}

func (c *Core) getWriteDuration() time.Duration {
	if c.disk.record == nil {
		return 0
	}
	return c.environment.Now() - c.disk.takenAt
}

func (c *Core) writeLog() {
	disk, now := &c.disk, c.environment.Now()
	if disk.isWriting || now < disk.retryAt || c.isLogDurable() {
		return
	}
	if disk.record == nil {
		disk.record, disk.takenAt = c.log.TakeRecord(), now
		disk.afterRecord, disk.afterNextRecord = disk.afterNextRecord, nil
	}
	disk.isWriting = true
	writer, record := disk.writer, disk.record
	c.environment.StartJob(WorkerLog, func() error { return writer.Write(record) }, c.finishWrite)
}

func (c *Core) finishWrite(err error) {
	disk := &c.disk
	if err != nil && disk.err == nil {
		c.config.Logger.Error("refusing requests until the Raft log can be written", "error", err)
	}
	disk.isWriting, disk.err = false, err
	if err != nil {
		disk.retryAt = c.environment.Now() + retryInterval
		return
	}
	if c.getWriteDuration() >= unresponsiveTimeout {
		c.startup.isRecovered = false // The replica has ignored the leader, so it catches up as after a start.
	}
	callbacks := disk.afterRecord
	disk.record, disk.afterRecord = nil, nil
	for _, callback := range callbacks {
		callback()
	}
}

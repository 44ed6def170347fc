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
	config *Config
	log    *raftlog.Log
	// handleLongWrite runs after a write that took unresponsiveTimeout or longer.
	handleLongWrite func()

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
func (d *disk) runAfterSync(callback func()) {
	switch {
	case d.log.HasChanges():
		d.afterNextRecord = append(d.afterNextRecord, callback)
	case d.record != nil:
		d.afterRecord = append(d.afterRecord, callback)
	default:
		callback()
	}
}

func (d *disk) isDurable() bool { return d.record == nil && !d.log.HasChanges() }

func (d *disk) isStalled() bool {
	return d.err != nil || d.getWriteDuration() >= d.config.ElectionTimeout
}

func (d *disk) getWriteDuration() time.Duration {
	if d.record == nil {
		return 0
	}
	return d.config.Environment.Now() - d.takenAt
}

func (d *disk) writeLog() {
	now := d.config.Environment.Now()
	if d.isWriting || now < d.retryAt || d.isDurable() {
		return
	}
	if d.record == nil {
		d.record, d.takenAt = d.log.TakeRecord(), now
		d.afterRecord, d.afterNextRecord = d.afterNextRecord, nil
	}
	d.isWriting = true
	writer, record := d.writer, d.record
	d.config.Environment.StartJob(WorkerLog, func() error { return writer.Write(record) }, d.finishWrite)
}

func (d *disk) finishWrite(err error) {
	if err != nil && d.err == nil {
		d.config.Logger.Error("refusing requests until the Raft log can be written", "error", err)
	}
	d.isWriting, d.err = false, err
	if err != nil {
		d.retryAt = d.config.Environment.Now() + retryInterval
		return
	}
	if d.getWriteDuration() >= unresponsiveTimeout {
		d.handleLongWrite()
	}
	callbacks := d.afterRecord
	d.record, d.afterRecord = nil, nil
	for _, callback := range callbacks {
		callback()
	}
}

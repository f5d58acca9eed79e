package reconcile

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A host saves a goal or a failure before it acts on it, so that it still knows of it after a power cut. But refusing to act does
// not make what is on the disk any newer. So once a save has failed, or has taken too long, the host goes on without it. Only a
// candidate needs a saved goal that assigns it, since a host must not take up one whose failures it would forget.

// diskPatience is how long a save may take before the host goes on without it.
const diskPatience = 3 * time.Second

var errDiskHangs = errors.New("the disk does not answer")

// disk says what has been saved, and what the host may do on the strength of that.
type disk struct {
	*situation
	// saved is what is durable, and pending is what the Save that is under way will make so.
	saved, pending snapshot

	saving      bool // a Save is under way
	savingSince time.Duration
	err         error // why the last Save failed, or why the one under way is overdue
	saveAgainAt time.Duration
	noted       snapshot // by the Save that is under way, or by the last Note since
}

// A snapshot is a host's memory at one moment.
type snapshot struct {
	memory  *api.HostMemory
	epoch   uint64 // of its goal
	rollout string // of the release that its goal assigns to this host
}

func (d *disk) snapshot() snapshot {
	return snapshot{memory: proto.CloneOf(d.memory), epoch: d.goal.Epoch, rollout: d.assigned.Release.GetRollout()}
}

func (d *disk) save() {
	overdue := d.saving && d.reached(d.savingSince+diskPatience)
	if overdue && d.err == nil {
		d.err = errDiskHangs
	}
	actsOnUnsavedGoal := d.err != nil && d.goal.Epoch > d.noted.epoch
	if actsOnUnsavedGoal || overdue && !proto.Equal(d.memory, d.noted.memory) {
		d.noted = d.snapshot()
		d.act(Action{Note: d.noted.memory, Why: "leave the goal and the record for the next agent: the disk has not taken earlier ones"})
	}
	if d.dirty && !d.saving && d.reached(d.saveAgainAt) {
		d.dirty, d.saving, d.savingSince, d.pending = false, true, d.now, d.snapshot()
		d.noted = d.pending
		d.act(Action{Save: d.pending.memory, Why: "the goal or the record has changed"})
	}
}

// Saved takes the result of a Save.
func (d *disk) Saved(now time.Duration, err error) {
	d.saving, d.err = false, err
	if err != nil {
		d.dirty, d.saveAgainAt = true, now+diskRetry
		return
	}
	d.saved = d.pending
}

func (d *disk) goalIsSaved() bool { return d.goal != nil && d.saved.epoch == d.goal.Epoch }

func (d *disk) cannotSaveGoal() bool { return d.err != nil && !d.goalIsSaved() }

// awaitsSave reports whether the host should wait for the disk before it acts.
func (d *disk) awaitsSave() bool { return d.err == nil && (d.saving || !d.goalIsSaved()) }

// isUnsavedCandidate reports whether r is a candidate that the goal on the disk does not assign, and the disk takes no writes.
func (d *disk) isUnsavedCandidate(r *api.Release) bool {
	return d.cannotSaveGoal() && d.hasCandidate() && r == d.assigned.Release && r.Rollout != d.saved.rollout
}

// diskAllows reports whether the release may be started or switched to, as far as the disk is concerned.
func (d *disk) diskAllows(r *api.Release) bool { return !d.awaitsSave() && !d.isUnsavedCandidate(r) }

// durable returns a record as the disk has it, or as it is now if the disk cannot be written. A host that reported giving up
// any earlier, and then lost power, would start the release again.
func (d *disk) durable(record *api.Record) *api.Record {
	if d.err != nil {
		return record
	}
	for _, saved := range d.saved.memory.GetRecords() {
		if saved.Rollout == record.Rollout {
			return saved
		}
	}
	return nil
}

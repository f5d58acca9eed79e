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

// disk is the state of the host's saves for one service.
type disk struct {
	// saved is what is durable, and pending is what the Save that is under way will make so.
	saved, pending snapshot

	dirty       bool // memory has changed since the last Save began
	saving      bool // a Save is under way
	savingSince time.Duration
	err         error // why the last Save failed, or why the one under way is overdue
	retryAt     time.Duration
	noted       snapshot // by the Save that is under way, or by the last Note since
}

// A snapshot is a host's memory at one moment.
type snapshot struct {
	memory  *api.HostMemory
	epoch   uint64 // of its goal
	rollout string // of the release that its goal assigns to this host
}

func (m *Machine) snapshot() snapshot {
	return snapshot{memory: proto.CloneOf(m.memory), epoch: m.goal.Epoch, rollout: m.assigned.Release.GetRollout()}
}

func (m *Machine) save() {
	d := &m.disk
	if d.dirty && !d.saving && m.reached(d.retryAt) {
		d.dirty, d.saving, d.savingSince, d.pending = false, true, m.now, m.snapshot()
		d.noted = d.pending
		m.act(Action{Save: d.pending.memory, Why: "the goal or the record has changed"})
	}
	overdue := d.saving && m.reached(d.savingSince+diskPatience)
	if overdue && d.err == nil {
		d.err = errDiskHangs
	}
	if d.saving && d.err != nil && m.goal.Epoch > d.noted.epoch || overdue && !proto.Equal(m.memory, d.noted.memory) {
		d.noted = m.snapshot()
		m.act(Action{Note: d.noted.memory, Why: "leave the goal and the record for the next agent: earlier ones are still being saved"})
	}
}

// Saved takes the result of a Save.
func (m *Machine) Saved(now time.Duration, err error) {
	m.disk.saving, m.disk.err = false, err
	if err != nil {
		m.disk.dirty, m.disk.retryAt = true, now+diskRetry
		return
	}
	m.disk.saved = m.disk.pending
}

func (m *Machine) goalIsSaved() bool { return m.goal != nil && m.disk.saved.epoch == m.goal.Epoch }

func (m *Machine) cannotSaveGoal() bool { return m.disk.err != nil && !m.goalIsSaved() }

// awaitsSave reports whether the host should wait for the disk before it acts.
func (m *Machine) awaitsSave() bool { return m.disk.err == nil && (m.disk.saving || !m.goalIsSaved()) }

// isUnsavedCandidate reports whether r is a candidate that the goal on the disk does not assign, and the disk takes no writes.
func (m *Machine) isUnsavedCandidate(r *api.Release) bool {
	return m.cannotSaveGoal() && m.hasCandidate() && r == m.assigned.Release && r.Rollout != m.disk.saved.rollout
}

// diskAllows reports whether the release may be started or switched to, as far as the disk is concerned.
func (m *Machine) diskAllows(r *api.Release) bool { return !m.awaitsSave() && !m.isUnsavedCandidate(r) }

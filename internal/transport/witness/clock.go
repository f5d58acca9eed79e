package witness

import (
	"math/rand/v2"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A timekeeper keeps the leader's last note of its clock, in memory. With it a witness that stays up can tell controllers that have
// rebooted how much time has passed.
type timekeeper struct {
	run     uint64
	note    *api.ClockNote
	notedAt time.Duration
}

func newTimekeeper() timekeeper { return timekeeper{run: rand.Uint64() | 1} }

// testify takes a note, which may be nil, and adds the time to a testimony.
func (k *timekeeper) testify(now time.Duration, note *api.ClockNote, t *api.Testimony) {
	if note.GetAfter().GetRun() == k.run && note.Bounds.GetTerm() >= k.note.GetBounds().GetTerm() {
		k.note, k.notedAt = note, now
	}
	t.Now, t.ClockNote, t.NotedNs = &api.WitnessTime{Run: k.run, BootNs: int64(now)}, k.note, int64(k.notedAt)
}

// A Sighting is bounds on a leader's clock, with the least and the most time that had passed since they held, as the witness spoke.
// Nobody has signed it.
type Sighting struct {
	Bounds            *api.ClockBounds // nil if the witness has heard of no clock since it started
	LeastAge, MostAge time.Duration
}

func sightingIn(t *api.Testimony) Sighting {
	now := t.Now.GetBootNs()
	return Sighting{t.ClockNote.GetBounds(), time.Duration(now - t.NotedNs), time.Duration(now - t.ClockNote.GetAfter().GetBootNs())}
}

package forge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps each commit's status right.
//
// The log has a checksum for a commit only while the forge shows that final status. It is recorded after the status has been sent,
// and removed before any other is. So a new leader may skip each commit whose checksum matches, and sends all the others again.

const (
	// Each look covers this many of the newest commits, and as many of the others, in turn.
	commitsPerLook = 100
	// A call that got no answer, or that an earlier leader made, is taken to have had its effect or none within lateCall. A final
	// status that is sent sooner could be overwritten, and is sent once more after that.
	lateCall = time.Minute
)

// A commit is what a Reporter knows about one commit's status.
type commit struct {
	id   string
	seq  uint64
	want status
	// wanted is the checksum of want.
	wanted uint32
	// examined is the service's changed_index when want was derived.
	examined uint64
	// shown is the checksum of the status that was sent last, or zero if that is unknown.
	shown  uint32
	sentAt time.Time
	// doubtUntil is when no earlier call can take effect any more.
	doubtUntil time.Time
	// recorded is the checksum that the log has. If unsure is set, it may have any.
	recorded uint32
	unsure   bool
	retry    retry
}

func (c *commit) behind() bool { return c.want.state != noStatus && c.shown != c.wanted }

func (c *commit) settled() bool {
	return c.want.state.final() && !c.behind() && !c.sentAt.Before(c.doubtUntil)
}

// commits follows the commits that a service's record has.
type commits struct {
	byID map[string]*commit
	// An earlier leader may have made calls about the commits up to inherited, which can take effect until doubtUntil.
	inherited  uint64
	doubtUntil time.Time
	// turn is the position at which the next look at the older commits ends.
	turn int
	// unseen means that some of the older commits have yet to have their first turn.
	unseen bool
}

// look derives what some of the commits should show.
func (all *commits) look(svc *api.ServiceRecord, derive func(*api.Commit) status) {
	var newest uint64
	if n := len(svc.Commits); n > 0 {
		newest = svc.Commits[n-1].Seq
	}
	if all.byID == nil {
		all.byID, all.inherited, all.doubtUntil, all.unseen = map[string]*commit{}, newest, time.Now().Add(lateCall), true
	}
	bySeq := func(c *api.Commit, seq uint64) int { return cmp.Compare(c.Seq, seq) }
	first, _ := slices.BinarySearchFunc(svc.Commits, svc.Forge.GetFirstSeq(), bySeq)
	records := svc.Commits[first:]
	older := max(0, len(records)-commitsPerLook)
	if all.turn <= 0 || all.turn > older {
		all.turn = older
		maps.DeleteFunc(all.byID, func(_ string, c *commit) bool {
			_, remembered := slices.BinarySearchFunc(svc.Commits, c.seq, bySeq)
			return !remembered
		})
	}
	for _, record := range slices.Concat(records[older:], records[max(0, all.turn-commitsPerLook):all.turn]) {
		// A final status follows from the service's record alone.
		if c := all.follow(svc, record); c != nil && (!c.want.state.final() || c.examined != svc.ChangedIndex) {
			c.want, c.examined = derive(record), svc.ChangedIndex
			c.wanted = c.want.checksum()
		}
	}
	all.turn -= commitsPerLook
	all.unseen = all.unseen && all.turn > 0
}

// follow returns what is known about a commit. It returns nil if a force push has given the commit a newer record.
func (all *commits) follow(svc *api.ServiceRecord, record *api.Commit) *commit {
	c := all.byID[record.Id]
	if c != nil && c.seq == record.Seq {
		return c
	}
	if record.Dropped && slices.ContainsFunc(svc.Commits, func(c *api.Commit) bool { return c.Id == record.Id && c.Seq > record.Seq }) {
		return nil
	}
	fresh := &commit{id: record.Id, seq: record.Seq, shown: record.ForgeChecksum, recorded: record.ForgeChecksum}
	if c != nil {
		fresh.doubtUntil = c.doubtUntil
	} else if record.Seq <= all.inherited && record.ForgeChecksum == 0 {
		fresh.doubtUntil = all.doubtUntil
	}
	all.byID[record.Id] = fresh
	return fresh
}

func (all *commits) behind() (n int64) {
	for _, c := range all.byID {
		if c.behind() {
			n++
		}
	}
	return n
}

// anyUnderWay reports whether a rollout or a gate has one of the commits.
func (all *commits) anyUnderWay() bool {
	for _, c := range all.byID {
		if c.want.underWay {
			return true
		}
	}
	return false
}

// allFinal reports whether the forge shows every commit's last status.
func (all *commits) allFinal() bool {
	for _, c := range all.byID {
		if c.want.state != noStatus && !c.settled() {
			return false
		}
	}
	return !all.unseen
}

// newlySettled returns the commits whose final statuses the log has yet to be told of.
func (all *commits) newlySettled() map[*commit]uint32 {
	settled := map[*commit]uint32{}
	for _, c := range all.byID {
		if c.settled() && (c.unsure || c.recorded != c.shown) {
			settled[c] = c.shown
		}
	}
	return settled
}

func (r *Reporter) recordChecksums(ctx context.Context, checksums map[*commit]uint32) error {
	report := &api.ForgeReport{Checksums: map[uint64]uint32{}}
	for c, checksum := range checksums {
		report.Checksums[c.seq] = checksum
	}
	err := r.record(ctx, report)
	for c, checksum := range checksums {
		c.recorded, c.unsure = checksum, err != nil
	}
	return err
}

// statusTasks returns the statuses that should be sent, newest commit first.
func (r *Reporter) statusTasks() (tasks []task) {
	var due []*commit
	for _, c := range r.commits.byID {
		if c.behind() || c.want.state.final() && !c.settled() && !time.Now().Before(c.doubtUntil) {
			due = append(due, c)
		}
	}
	slices.SortFunc(due, func(a, b *commit) int { return cmp.Compare(b.seq, a.seq) })
	for _, c := range due {
		tasks = append(tasks, task{c.priority(), c.sentAt, &c.retry, func(ctx context.Context) error { return r.sendStatus(ctx, c) }})
	}
	return tasks
}

func (c *commit) priority() priority {
	switch {
	case !c.behind():
		return repeats
	case c.want.state == succeeded:
		return goodNews
	case c.want.state.final() || c.recorded != 0: // A commit that has been taken back must not stay green.
		return badNews
	case c.shown == 0:
		return firstStatuses
	}
	return progress
}

func (r *Reporter) sendStatus(ctx context.Context, c *commit) error {
	if c.recorded != 0 || c.unsure {
		if err := r.recordChecksums(ctx, map[*commit]uint32{c: 0}); err != nil {
			return err
		}
	}
	c.sentAt = time.Now()
	err := r.client.setStatus(ctx, c.id, c.want)
	switch resultOf(err) {
	case OK:
		c.shown = c.wanted
	case Failed:
		c.shown, c.doubtUntil = 0, time.Now().Add(lateCall)
	default:
		c.shown = 0 // The client may have been unable to read an answer that said yes.
	}
	return during("set the status of commit "+fleet.Short(c.id), err)
}

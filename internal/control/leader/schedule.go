package leader

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// This file decides which services a Step examines. A service is examined when something happens that concerns it, and at the times
// that its rules ask for. It is also examined now and then for no reason, so a rule that forgets to ask is late, and never wrong. That
// is often while the service is awake, and seldom once it has fallen asleep. In a small fleet both are at every step.
//
// A rule that will act at a later time, with no change to its service's record or reports, must say when: by a wait, by its decision's
// AgainWithin, or by calling WakeAt. The tests and explore fail on one that does not. See journal/idle-services.md.

const (
	// The gap between two examinations of a service that is awake grows with the number of those, up to what its decisions have asked for.
	gapPerAwakeService = time.Millisecond
	// That of one that is asleep grows with all the services, and with the hosts of each.
	gapPerService, gapPerMember, maxSleep = 2 * time.Millisecond, time.Microsecond, 10 * time.Second
	// Reports on a large service never stop in a rollout, and each examination takes time for every host. So they are taken together.
	reportGapPerMember, maxReportGap = 500 * time.Nanosecond, 100 * time.Millisecond
	// While many large services roll out, their examinations would fill every step, and permits and orders would wait behind them. So the gap
	// also grows with the members of all those, but to no more than maxCrowding times a service's own: a small one stays quick.
	crowdGapPerMember, maxCrowdGap, maxCrowding = 200 * time.Nanosecond, 400 * time.Millisecond, 32
	// staysAwakeFor is how long after an event a service may fall asleep. It outlasts the short pauses that rules take between two looks.
	staysAwakeFor = 5 * time.Second
)

// attention is one service's part of the schedule.
type attention struct {
	record *state.Service
	place  int // in schedule.all
	// askedFor is the earliest time that a rule or an event has asked for, or never.
	askedFor time.Duration
	// seenIndex and members are the record's ChangedIndex, and the number of its hosts, when it was last examined.
	seenIndex, members     uint64
	examinedAt, awakeUntil time.Duration
	asleep                 bool
	// awaitsLog says that it has something to publish or to show once more of the log is durable.
	awaitsLog bool
}

func (c *schedule) reportGap(s *service) time.Duration {
	own := min(time.Duration(s.members)*reportGapPerMember, maxReportGap).Truncate(time.Millisecond)
	crowded := min(time.Duration(c.urgentMembers)*crowdGapPerMember, maxCrowdGap, maxCrowding*own)
	return max(own, crowded.Truncate(time.Millisecond))
}

// fleetConditions are what the rules of every service depend on, and what seldom changes.
type fleetConditions struct {
	mayDecide, stuck, hadTimeForReports, knowsAbsence bool
	shortOfRoom, storesFull                           bool
	storeEvents                                       uint64
	memberList                                        *api.MemberList
	relays                                            int
}

// logConditions are what a service waits for between a decision and its being shown.
type logConditions struct {
	index, durableIndex uint64
	intent              intentPhase
	endingsDue          int
}

type schedule struct {
	*term
	// all has every service in order of name, and awake those that were not asleep after the last step.
	all, awake []*service
	// due has the time at which each of all is next examined. It is apart from them so that a step reads little memory.
	due []time.Duration
	// members adds up the services' hosts, and urgentMembers those of the services that are trying a release or leaving one.
	members, urgentMembers uint64
	backlog                backlog
	// These are as of the last step.
	fleet  fleetConditions
	log    logConditions
	serial uint64
}

// ask has a service examined no later than at a time.
func (c *schedule) ask(service string, at time.Duration) {
	if s := c.services[service]; s != nil && s.record != nil { // One that is not yet listed will be due at once.
		due := &c.due[s.place]
		s.askedFor, *due = min(s.askedFor, at), min(*due, at)
	}
}

func (t *term) wake(service string) { t.WakeAt(service, 0) }

// step examines the services that are due, and passes on the proposals that need not wait.
func (c *schedule) step(out *Effects) {
	c.backlog.forgetResolved()
	before := len(out.Proposals)
	c.examineDue(out)
	released := c.backlog.release(out.Proposals[before:], func(p *Proposal) bool { return c.services[p.Command.Service].mustNotWait(p) })
	out.Proposals = append(out.Proposals[:before], released...)
}

func (c *schedule) examineDue(out *Effects) {
	c.wakeForRecords()
	c.wakeForConditions()
	c.Reports.DoPostponed(func(service string) bool {
		s := c.services[service]
		return s != nil && s.isUrgent()
	})
	c.wakeForHosts()
	c.wakeForBuilds()
	awakeGap := atEveryStepIfShort(min(time.Duration(len(c.awake))*gapPerAwakeService, maxSleep))
	sleep := atEveryStepIfShort(min(time.Duration(len(c.all))*gapPerService+time.Duration(c.members)*gapPerMember, maxSleep))
	now := c.Now()
	for i := range c.due {
		if now < c.due[i] {
			continue
		}
		s := c.all[i]
		if c.Reports.IsBehind(s.record.Name()) && !s.isDeciding(s.record) {
			continue // It stays due, and is examined in the step in which its reports catch up.
		}
		wasAsleep := s.asleep
		c.examine(out, s)
		gap := max(awakeGap, atEveryStepIfShort(c.reportGap(s)))
		if s.asleep {
			gap = untilTurn(now, sleep, i, len(c.all))
		} else if s.isUrgent() {
			gap = min(gap, rollout.Sooner(s.againWithin, rollout.Urgently))
		} else {
			gap = min(gap, rollout.Sooner(s.againWithin, rollout.Leisurely))
		}
		if wasAsleep && !s.asleep {
			c.awake = append(c.awake, s)
		}
		c.due[i] = min(c.due[i], now+gap)
	}
	c.awake = slices.DeleteFunc(c.awake, func(s *service) bool { return s.asleep })
	c.urgentMembers = 0
	for _, s := range c.awake {
		if s.isUrgent() {
			c.urgentMembers += s.members
		}
	}
}

func atEveryStepIfShort(gap time.Duration) time.Duration {
	if gap <= rollout.StepEvery {
		return 0
	}
	return gap
}

// untilTurn spreads the turns of n services evenly over a period, and returns the time until that of the i-th.
func untilTurn(now, period time.Duration, i, n int) time.Duration {
	if period == 0 {
		return 0
	}
	return period - (now+period*time.Duration(i)/time.Duration(n))%period
}

func (c *schedule) examine(out *Effects, s *service) {
	svc := s.record
	if c.Now() >= s.askedFor {
		s.asleep, s.awakeUntil = false, c.Now()+staysAwakeFor
	}
	c.due[s.place], s.askedFor, s.seenIndex, s.examinedAt = rollout.Never, rollout.Never, svc.ChangedIndex, c.Now()
	members := svc.Members().GetCardinality()
	c.members, s.members = c.members+members-s.members, members

	effects := out.count()
	s.step(out, svc)
	out.Examined = append(out.Examined, svc)

	s.awaitsLog = !s.goalPublished(svc) || !c.durability.MayShow(svc) || svc.ChangedIndex > c.durability.durableIndex
	if s.waiting.Ends > c.Now() {
		c.WakeAt(svc.Name(), s.waiting.Ends)
	}
	for _, r := range svc.Unsettled() { // A provisional ending may have to give way then.
		if track.GiveUpAt(r) > c.Now() {
			c.WakeAt(svc.Name(), track.GiveUpAt(r))
		}
	}
	busy := out.count() > effects || s.hasWorkInHand()
	if busy && s.asleep && s.askedFor != 0 {
		out.Overslept = append(out.Overslept, svc.Name())
	}
	s.asleep = !busy && c.Now() >= s.awakeUntil
}

func (s *service) isUrgent() bool {
	return s.againWithin != 0 && s.againWithin <= rollout.Urgently || s.holdsProposals || len(s.orders) > 0
}

// isDeciding reports whether a decision is on its way into the log, or from there to the hosts.
func (s *service) isDeciding(svc *state.Service) bool {
	proposes := s.holdsProposals || len(s.orders) > 0
	publishes := s.seenIndex != svc.ChangedIndex || s.awaitsLog
	return proposes || publishes
}

// hasWorkInHand reports whether a command is on its way, or the last decisions have asked to be made again.
func (s *service) hasWorkInHand() bool {
	return s.isUrgent() || s.awaitsLog || s.slot.inFlight || s.waiting.What != "" || s.againWithin != 0
}

// wakeForRecords wakes the services that the log has changed or added.
func (c *schedule) wakeForRecords() {
	changed, firstMoved := c.State.ChangedSince(c.log.index), len(c.all)
	for _, svc := range changed {
		if s := c.service(svc.Name()); s.record == nil {
			place, _ := slices.BinarySearchFunc(c.all, svc, func(s *service, svc *state.Service) int { return state.ByName(s.record, svc) })
			c.all, c.due, c.awake = slices.Insert(c.all, place, s), slices.Insert(c.due, place, 0), append(c.awake, s)
			s.record, firstMoved = svc, min(firstMoved, place)
		}
	}
	for place := firstMoved; place < len(c.all); place++ {
		c.all[place].place = place
	}
	for _, svc := range changed {
		c.wake(svc.Name())
	}
}

func (c *schedule) wakeAmong(services []*service, concerned func(*service) bool) {
	for _, s := range services {
		if s.askedFor != 0 && concerned(s) {
			s.askedFor, c.due[s.place] = 0, 0
		}
	}
}

func (c *schedule) wakeForConditions() {
	fleet := fleetConditions{
		mayDecide: c.durability.mayDecide(), stuck: c.durability.stuck(), hadTimeForReports: c.HadTimeForReports(),
		knowsAbsence: c.Reports.KnowsAbsence(), storeEvents: c.Stores.EventCount(), memberList: c.State.MemberList(), relays: c.Reports.RelayCount(),
		shortOfRoom: c.Stores.ShortOfRoom(), storesFull: c.Stores.ShortOfRoom() && c.Stores.AreFull(),
	}
	if fleet != c.fleet {
		c.wakeAmong(c.all, func(*service) bool { return true })
	}
	log := logConditions{c.State.Index(), c.durability.durableIndex, c.intent.phase, len(c.intent.wantedUntil)}
	if log != c.log {
		c.wakeAmong(c.awake, func(s *service) bool { return s.awaitsLog && (fleet.stuck || s.seenIndex <= log.durableIndex) })
	}
	if log.intent != c.log.intent {
		for service := range c.intent.wantedUntil {
			c.wake(service)
		}
	}
	c.fleet, c.log = fleet, log
}

// wakeForHosts wakes the services with new reports, and those with a host that has come, gone or changed.
func (c *schedule) wakeForHosts() {
	reportedOn, hosts := c.Reports.TakeNews()
	for service := range reportedOn {
		if s := c.services[service]; s != nil {
			c.WakeAt(service, s.examinedAt+c.reportGap(s))
		}
	}
	if c.serial != 0 { // At first every service is due anyway.
		for _, n := range c.State.NodesSince(c.serial) {
			hosts.Add(n.Number)
		}
	}
	c.serial = c.State.Serial()
	if hosts.IsEmpty() {
		return
	}
	c.wakeAmong(c.all, func(s *service) bool {
		members := s.record.Members()
		return members.Intersects(hosts) || members.GetCardinality() != s.members
	})
}

// wakeForBuilds wakes the services with a build that some store has gained or lost.
func (c *schedule) wakeForBuilds() {
	if moved := c.Stores.TakeMoved(); len(moved) > 0 {
		c.wakeAmong(c.all, func(s *service) bool {
			return slices.ContainsFunc(s.record.Builds, func(b *api.Build) bool { return moved[b.Id] })
		})
	}
}

package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// An excuse lets something pass that would otherwise break a promise. It covers one build, on one host, for a range of time.
type excuse struct {
	name, host, build string
	from, until       moment
}

// The names of the excuses. The first seven are the harms: ways in which a sound build can fail on a host.
const (
	startOutage    = "outage_of_start"
	healthOutage   = "outage_of_health"
	requestsOutage = "outage_of_requests"
	badSettings    = "bad_settings"
	programKilled  = "program_killed"
	supervisorLost = "supervisor_lost"
	fellSilent     = "host_silent_after_its_start"

	buildsOutage    = "outage_of_builds"
	buildAccidents  = "builds_fail_by_accident"
	hostStopped     = "host_stopped"
	badBuild        = "bad_build_failed"
	noGoodBuild     = "no_good_build"
	awaitsSuccessor = "waited_for_a_successor"
	cutOff          = "cut_off_with_nothing_healthy"
	notYetPlaced    = "not_yet_placed_in_its_stage"
	faultUnseen     = "fault_may_pass_unseen"
	faultInTheWay   = "fault_kept_a_culprit_from_being_named"
)

// excuse counts the use of some excuses, each only once, and reports whether there are any.
func (r *record) excuse(all ...excuse) bool {
	for _, e := range all {
		r.excuses[e] = true
	}
	return len(all) > 0
}

// pardon is excuse for an accusation of something sound. That is rare and grave, so the result also has a note of it.
func (r *record) pardon(what string, all []excuse) bool {
	if len(all) > 0 {
		e, seconds := all[0], func(t moment) float64 { return time.Duration(min(t, r.finished) - r.began).Seconds() }
		r.note(fmt.Sprintf("%s, and that is excused by %s for build %s on %s, from %.1f to %.1f s (and %d more)",
			what, e.name, short(e.build), e.host, seconds(e.from), seconds(e.until), len(all)-1))
	}
	return r.excuse(all...)
}

func distinctHosts(all []excuse) int {
	hosts := map[string]bool{}
	for _, e := range all {
		hosts[e.host] = true
	}
	return len(hosts)
}

// outages lists those of some kinds that may have reached a region in a range of time.
func (r *record) outages(region string, from, until moment, kinds ...string) []*fault {
	return slices.DeleteFunc(slices.Clone(r.faults), func(f *fault) bool {
		return from > until || !f.during(from, until) ||
			!slices.ContainsFunc(kinds, func(of string) bool { return f.Spec.IsOutage(of, region) })
	})
}

// mayBeUnableToServe reports whether an outage may have kept every build from serving on a host at some moment.
func (r *record) mayBeUnableToServe(h *instance, t moment) bool {
	return len(r.outages(h.Region, t, t+tickLength, scenario.OfStart, scenario.OfHealth, scenario.OfRequests)) > 0
}

// surelyDown reports whether an outage of one kind had a region down throughout a range of time.
func (r *record) surelyDown(of, region string, from, until moment) bool {
	return slices.ContainsFunc(r.outages(region, from, until, of), func(f *fault) bool {
		return f.Spec.Flap == 0 && f.surelyAt(from) && f.surelyAt(until)
	})
}

// harmsTo lists what may have made one process fail in a range of time, through no fault of its build.
func (r *record) harmsTo(h *instance, p *process, from, until moment) (harms []excuse) {
	add := func(name string, began, ended moment) {
		if began, ended = max(began, p.forked), min(ended, p.signalled, p.crashed); began <= min(ended, until) && from <= ended {
			harms = append(harms, excuse{name, h.Name, p.Build, began, ended})
		}
	}
	switch {
	case r.badMarks[p.Settings] || r.badMarks[p.Secret]:
		add(badSettings, p.started, p.crashed)
	case p.crashedIn == scenario.OfStart:
		add(startOutage, p.crashed, p.crashed)
	}
	for _, f := range r.faults {
		switch {
		case f.Spec.IsOutage(scenario.OfHealth, h.Region):
			add(healthOutage, f.began, f.gone)
		case !f.on(h.Name) || r.killedBetween(h, p.started, f.began):
		case f.ofPrograms():
			add(programKilled, f.began, f.placed)
		case f.ofSupervisors() && f.Spec.Do == scenario.Kill:
			add(supervisorLost, f.began, f.placed)
		case f.ofSupervisors():
			add(supervisorLost, f.began, f.gone)
		}
	}
	return harms
}

// killedBetween reports whether a fault surely ended all of a host's programs, wholly within a range of time.
func (r *record) killedBetween(h *instance, from, until moment) bool {
	return slices.ContainsFunc(r.faults, func(f *fault) bool {
		return f.on(h.Name) && f.endsPrograms() && from < f.began && f.placed < until
	})
}

// harmsOn lists the harms to the processes of one build on some hosts, in a range of time.
func (r *record) harmsOn(hosts []*instance, build string, from, until moment) (harms []excuse) {
	for _, h := range hosts {
		for _, p := range h.processes {
			if p.Build == build {
				harms = append(harms, r.harmsTo(h, p, from, until)...)
			}
		}
	}
	return harms
}

// unloggedHarms lists the losses of supervisors and programs on hosts that had been told to run a build, where it has logged no start.
// The loss can have come between the order and the first line of the program's log. A killed program must show in the reason.
func (r *record) unloggedHarms(hosts []*instance, build, reason string, from, until moment) (harms []excuse) {
	for _, f := range r.faults {
		for _, h := range hosts {
			started := slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == build && from <= p.started && p.started < f.placed })
			switch {
			case !f.on(h.Name) || !f.during(from, until) || started:
			case f.ofSupervisors():
				harms = append(harms, excuse{supervisorLost, h.Name, build, f.began, f.placed})
			case f.ofPrograms() && strings.Contains(reason, "SIGKILL"):
				harms = append(harms, excuse{programKilled, h.Name, build, f.began, f.placed})
			}
		}
	}
	return harms
}

package multihost

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// headroom is added to every time, so that none is negative or zero if a share began before the driver's machine did.
const headroom = 1000 * time.Hour

// A session is the record of one start of one share, on the merged clock.
type session struct {
	offset
	events  []history.Event
	samples []sample
}

func (l *session) began() time.Duration { return l.events[0].At }
func (l *session) last() sample         { return l.samples[len(l.samples)-1] }

// A merger holds a whole run.
type merger struct {
	begin    history.Event
	plan     *network.Plan
	result   *result.Result
	events   []history.Event
	sessions [][]*session // by machine, in order
	faults   int
}

// Merge combines the driver's record with the shares' records, found anywhere under the folder shares, into one history in
// out. It completes the driver's result from that history, and checks it. faults is the path of the operator's list of
// faults, or "".
func Merge(driver, shares, faults, out string) (*result.Result, error) {
	m := new(merger)
	if err := m.readDriver(driver); err != nil {
		return nil, err
	}
	if err := m.readShares(driver, shares); err != nil {
		return nil, err
	}
	for index := range m.sessions {
		m.addMachine(index)
	}
	if err := m.addOperatorsFaults(faults); err != nil {
		return nil, err
	}
	if err := m.write(out); err != nil {
		return nil, err
	}
	events, err := history.Read(out)
	if err != nil {
		return nil, err
	}
	m.measure(events)
	return m.result, nil
}

func (m *merger) readDriver(dir string) (err error) {
	events, err := history.Read(dir)
	if err != nil {
		return err
	}
	for _, e := range events {
		// Drop the driver's Finished event: the run is finished only when the last share has recorded its final probes.
		if shift(&e, headroom); e.Begin != nil {
			m.begin = e
		} else if e.Phase != history.Finished {
			m.events = append(m.events, e)
		}
	}
	if m.plan, err = network.NewPlan(&m.begin.Begin.Scenario.Fleet); err != nil {
		return err
	}
	m.sessions = make([][]*session, len(m.plan.Machines))
	m.result, err = result.Read(dir)
	return err
}

func (m *merger) readShares(driver, shares string) error {
	var offsets map[sessionID]offset
	text, err := os.ReadFile(filepath.Join(driver, clocksFile))
	if err = cmp.Or(err, json.Unmarshal(text, &offsets)); err != nil {
		return fmt.Errorf("reading the driver's clocks: %w", err)
	}
	return filepath.WalkDir(shares, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != samplesFile {
			return err
		}
		l := new(session)
		var err1, err2 error
		l.samples, err1 = readLines[sample](path)
		l.events, err2 = readLines[history.Event](filepath.Join(filepath.Dir(path), history.FileName))
		if err := errors.Join(err1, err2); err != nil || len(l.samples) == 0 || len(l.events) == 0 {
			return err
		}
		var known bool
		if l.offset, known = offsets[l.last().Session]; !known || uint(l.last().Machine) >= uint(len(m.sessions)) {
			m.violation("the driver never got a time reply from the share of %s, so its record cannot be placed in time", filepath.Dir(path))
			return nil
		}
		m.addSession(l)
		return nil
	})
}

// addSession keeps the longest copy of each session, since an operator may copy a record more than once.
func (m *merger) addSession(l *session) {
	by := l.value() + headroom
	for i := range l.events {
		shift(&l.events[i], by)
	}
	for i := range l.samples {
		l.samples[i].At += by
	}
	l.LastAnswer += by
	sessions := &m.sessions[l.last().Machine]
	if i := slices.IndexFunc(*sessions, func(old *session) bool { return old.last().Session == l.last().Session }); i < 0 {
		*sessions = append(*sessions, l)
	} else if len(l.samples) > len((*sessions)[i].samples) {
		(*sessions)[i] = l
	}
	slices.SortFunc(*sessions, func(a, b *session) int { return cmp.Compare(a.began(), b.began()) })
}

// readLines parses a file of JSON lines. It ignores a last line that a power cut left incomplete.
func readLines[T any](path string) (all []T, err error) {
	text, err := os.ReadFile(path)
	text, _, _ = bytes.Cut(text, []byte{0})
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var item T
		if err := json.Unmarshal(line, &item); err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, len(all)+1, err)
		}
		all = append(all, item)
	}
	return all, err
}

// shift moves every time in an event. Zero means that there is none.
func shift(e *history.Event, by time.Duration) {
	times := []*time.Duration{&e.At}
	switch probe := cmp.Or(e.Probe, e.Last); {
	case probe != nil:
		times = append(times, &probe.Sent, &probe.PreviousSent)
	case e.Process != nil:
		times = append(times, &e.Process.Forked)
	case e.Call != nil:
		times = append(times, &e.Call.Invoked)
	case e.Reading != nil:
		times = append(times, &e.Reading.Invoked)
	case e.Commit != nil:
		times = append(times, &e.Commit.Invoked)
	case e.Maintenance != nil:
		times = append(times, &e.Maintenance.Began)
	case e.Fault != nil:
		times = append(times, &e.Fault.Began)
	case e.Merge != nil:
		times = append(times, &e.Merge.Began)
	}
	for _, t := range times {
		if *t != 0 {
			*t += by
		}
	}
}

// addMachine adds a machine's events, and a fault for each time that it stopped.
func (m *merger) addMachine(index int) {
	sessions, booted := m.sessions[index], map[string]bool{}
	if len(sessions) == 0 || !sessions[len(sessions)-1].last().Final {
		m.violation("the record of machine %d has no end: stop its share with SIGTERM, and then copy its folder", index)
	}
	for i, l := range sessions {
		for _, e := range l.events {
			if e.Begin == nil && (e.Node == nil || !booted[e.Node.Name]) {
				m.events = append(m.events, e)
			}
			if e.Node != nil {
				booted[e.Node.Name] = true
			}
		}
		if i+1 < len(sessions) {
			m.addOutage(index, l, sessions[i+1])
		}
	}
}

// addOutage records the time between two sessions of a machine as a fault. The machine stopped after its last sample, and
// had certainly stopped once it left a few time requests unanswered. It was certainly down until the next session began, and
// possibly until its last node was started.
func (m *merger) addOutage(index int, before, after *session) {
	const unanswered = 3
	spec := scenario.Fault{Do: scenario.PowerLoss}
	if !after.last().Resumed {
		spec.Do = scenario.Wipe
	}
	began, lifting := before.last().At, after.began()
	placed, gone := min(max(began, before.LastAnswer)+unanswered*askPeriod, lifting), lifting
	for _, e := range after.events {
		if e.Node != nil {
			gone = e.At
		}
	}
	m.addFault(spec, []int{index}, [4]time.Duration{began, placed, lifting, gone})
}

// addFault records a fault on some machines. The four times are when injecting it began and ended, and when undoing it began
// and ended. A fault in the history targets one role, so one is recorded for each role on those machines.
func (m *merger) addFault(spec scenario.Fault, machines []int, at [4]time.Duration) {
	affected := map[scenario.Role][]string{}
	var roles []scenario.Role
	for _, index := range machines {
		for _, n := range m.plan.Machines[index].Nodes {
			affected[n.Role] = append(affected[n.Role], n.Name)
			if !slices.Contains(roles, n.Role) {
				roles = append(roles, n.Role)
			}
		}
	}
	if roles == nil {
		roles = []scenario.Role{""}
	}
	m.result.FaultsApplied++
	for _, spec.Target.Role = range roles {
		m.faults++
		f := history.Fault{ID: m.faults, Began: at[0], Spec: spec, Nodes: affected[spec.Target.Role]}
		undone := f
		undone.Began, undone.Undone = at[2], true
		m.events = append(m.events, history.Event{At: at[1], Fault: &f}, history.Event{At: at[3], Fault: &undone})
	}
}

// An operatorsFault is a fault that the operator caused and no share can detect. It has the keys of a scenario's fault.
type operatorsFault struct {
	scenario.Fault
	Machines []int `json:"machines"`
	// From and Until are Unix times, by the driver's wall clock. Each may be off by Within.
	From   float64          `json:"from"`
	Until  float64          `json:"until"`
	Within scenario.Seconds `json:"within_s"`
}

func (m *merger) addOperatorsFaults(path string) error {
	if path == "" {
		return nil
	}
	faults, err := readLines[operatorsFault](path)
	at := func(unix float64) time.Duration {
		return m.begin.At + scenario.Seconds(unix-float64(m.begin.Begin.WallUnixMs)/1000).Duration()
	}
	for i, f := range faults {
		from, until, within := at(f.From), at(f.Until), f.Within.Duration()
		if f.Do == "" || from < m.begin.At || until < from+2*within ||
			slices.ContainsFunc(f.Machines, func(index int) bool { return uint(index) >= uint(len(m.sessions)) }) {
			return fmt.Errorf(
				"%s: line %d: a fault needs `do`, a `from` and a later `until` within the run, and only machines that exist", path, i+1)
		}
		m.addFault(f.Fault, f.Machines, [4]time.Duration{from - within, from + within, until - within, until + within})
	}
	return err
}

func (m *merger) write(dir string) error {
	slices.SortStableFunc(m.events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	// Shares start before the driver does.
	begin := *m.begin.Begin
	early := max(m.begin.At-m.events[0].At, 0).Truncate(time.Millisecond) + time.Millisecond
	begin.Shaped, begin.WallUnixMs = true, begin.WallUnixMs-early.Milliseconds()
	first := history.Event{At: m.begin.At - early, Begin: &begin}
	last := history.Event{At: m.events[len(m.events)-1].At + 1, Phase: history.Finished}
	return history.Write(dir, slices.Concat([]history.Event{first}, m.events, []history.Event{last}))
}

func (m *merger) violation(format string, args ...any) {
	m.result.Violations = append(m.result.Violations, fmt.Sprintf(format, args...))
}

package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A controller must know a window's zone even if its machine does not.

	"github.com/fleetwave/fleetwave/api"
)

const (
	maxStages     = 16
	maxSoak       = 30 * 24 * time.Hour
	minutesPerDay = 24 * 60

	// StageGroupPrefix begins the name of the permit group of every stage but the last, whose group is "".
	StageGroupPrefix = "stage-"
	// PinGroupPrefix begins the name of the permit group of a pin's hosts.
	PinGroupPrefix = "pin-"
)

// StageOf returns the position of the stage that a member belongs to. It is 0 if there are no stages.
func StageOf(stages []*api.RolloutStage, host *api.Node) int {
	if i := slices.IndexFunc(stages, func(stage *api.RolloutStage) bool { return Selects(stage.Hosts, host) }); i >= 0 {
		return i
	}
	return max(0, len(stages)-1)
}

// checkStages does not look up time zones, so that its answer is the same on every controller.
func checkStages(stages []*api.RolloutStage) error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	need(len(stages) != 1 && len(stages) <= maxStages, "stages must have between 2 and %d entries", maxStages)
	named := map[string]bool{}
	for i, stage := range stages {
		entry := fmt.Sprintf("stages[%d]", i)
		problems = append(problems, CheckName(entry+".name", stage.GetName()))
		need(!named[stage.GetName()], "%s.name %q is used twice", entry, stage.GetName())
		named[stage.GetName()] = true
		need(i == len(stages)-1 || len(stage.GetHosts().GetLabels()) > 0,
			"%s.hosts is missing: only the last stage may take all the remaining hosts", entry)
		need(stage.GetSoakMs() >= 0 && stage.GetSoakMs() <= maxSoak.Milliseconds(), "%s.soak must be between 0 and %v", entry, maxSoak)
		need(i > 0 || DescribeGate(stage) == "", "%s is the first stage, and a soak, an approval or a window must follow another", entry)
		if w := stage.GetWindow(); w != nil {
			need(w.FromMinute < minutesPerDay && w.ToMinute < minutesPerDay && !slices.ContainsFunc(w.Days, func(day uint32) bool { return day > 6 }),
				"%s.window has a day or a time that does not exist", entry)
		}
	}
	return errors.Join(problems...)
}

// WindowIsOpen reports whether a moment is inside a window. No window is the same as one that is always open.
func WindowIsOpen(w *api.Window, at time.Time) (bool, error) {
	if w == nil {
		return true, nil
	}
	zone, err := time.LoadLocation(w.Zone)
	if err != nil {
		return false, err
	}
	at = at.In(zone)
	minute, today := uint32(60*at.Hour()+at.Minute()), uint32(at.Weekday())
	opensOn := func(day uint32) bool { return len(w.Days) == 0 || slices.Contains(w.Days, day) }
	if w.FromMinute < w.ToMinute {
		return opensOn(today) && minute >= w.FromMinute && minute < w.ToMinute, nil
	}
	return opensOn(today) && minute >= w.FromMinute || opensOn((today+6)%7) && minute < w.ToMinute, nil
}

// DayName returns a day of the week as the service file writes it. Sunday is 0.
func DayName(day uint32) string { return strings.ToLower(time.Weekday(day).String()[:3]) }

// DescribeWindow returns a text such as "mon, tue 09:00-16:00 UTC".
func DescribeWindow(w *api.Window) string {
	var days []string
	for _, day := range w.Days {
		days = append(days, DayName(day))
	}
	zone := w.Zone
	orDefault(&zone, "UTC")
	return strings.TrimSpace(fmt.Sprintf("%s %02d:%02d-%02d:%02d %s",
		strings.Join(days, ", "), w.FromMinute/60, w.FromMinute%60, w.ToMinute/60, w.ToMinute%60, zone))
}

// DescribeGate says what a release must wait for before it enters a stage. It is empty if that is nothing.
func DescribeGate(stage *api.RolloutStage) string {
	var parts []string
	if stage.GetSoakMs() > 0 {
		parts = append(parts, fmt.Sprint("a soak of ", Millis(stage.SoakMs)))
	}
	if stage.GetApproval() {
		parts = append(parts, "an approval")
	}
	if stage.GetWindow() != nil {
		parts = append(parts, "the window "+DescribeWindow(stage.Window))
	}
	return strings.Join(parts, " and ")
}

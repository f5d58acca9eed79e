package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// This file says which orders between services are possible.

const maxAfter = 16

// checkAfter is the part of the rules that needs no other service.
func checkAfter(s *api.Service) error {
	switch {
	case len(s.GetAfter()) == 0:
		return nil
	case s.Source == nil:
		return errors.New("after orders merged commits, so it needs a source")
	case len(s.After) > maxAfter:
		return fmt.Errorf("after may have %d entries at most", maxAfter)
	}
	for i, name := range s.After {
		switch err := CheckName("after", name); {
		case err != nil:
			return err
		case name == s.Name:
			return fmt.Errorf("after has %s, which cannot come after itself", name)
		case slices.Contains(s.After[:i], name):
			return fmt.Errorf("after has %s twice", name)
		}
	}
	return nil
}

// CheckOrder says why a service's file cannot be applied beside some others, by name. Its own present file may be among them.
func CheckOrder(s *api.Service, others map[string]*api.Service) error {
	seen := map[string]bool{}
	for _, name := range s.After {
		switch earlier := others[name]; {
		case earlier == nil:
			return fmt.Errorf("%s is to come after %s, and no service has that name: apply that one first", s.Name, name)
		case !sameBranch(s.Source, earlier.Source):
			return fmt.Errorf("%s cannot come after %s, which has other commits: it follows %s, and %[2]s follows %[4]s",
				s.Name, name, describeBranch(s.Source), describeBranch(earlier.Source))
		}
		if way := wayTo(s.Name, name, others, seen); way != nil {
			return fmt.Errorf("that would be a circle, in which no commit could ship: %s after %s", s.Name, strings.Join(way, " after "))
		}
	}
	var leftBehind []string
	for name, later := range others {
		if slices.Contains(later.After, s.Name) && !sameBranch(s.Source, later.Source) {
			leftBehind = append(leftBehind, name)
		}
	}
	if slices.Sort(leftBehind); len(leftBehind) > 0 {
		return fmt.Errorf("%s cannot follow %s while other services wait for its commits: first take it out of `after` in %s",
			s.Name, describeBranch(s.Source), strings.Join(leftBehind, ", "))
	}
	return nil
}

// wayTo returns a chain of services that leads from one to an earlier one, or nil.
func wayTo(earlier, from string, services map[string]*api.Service, seen map[string]bool) []string {
	if from == earlier {
		return []string{from}
	} else if seen[from] {
		return nil
	}
	seen[from] = true
	for _, next := range services[from].GetAfter() {
		if way := wayTo(earlier, next, services, seen); way != nil {
			return slices.Insert(way, 0, from)
		}
	}
	return nil
}

// Reachable returns the names to which next leads from some, and those themselves. Each comes after all that it leads to.
func Reachable(names []string, next func(name string) []string) (all []string) {
	seen := map[string]bool{}
	var visit func([]string)
	visit = func(names []string) {
		for _, name := range names {
			if !seen[name] {
				seen[name] = true
				visit(next(name))
				all = append(all, name)
			}
		}
	}
	visit(names)
	return all
}

func sameBranch(a, b *api.Source) bool { return describeBranch(a) == describeBranch(b) }

// describeBranch leaves out what two teams may write differently for one repository.
func describeBranch(src *api.Source) string {
	if src == nil {
		return "no branch"
	}
	repository := strings.TrimSuffix(strings.TrimRight(loginInURL.ReplaceAllString(src.Repository, "$1"), "/"), ".git")
	return fmt.Sprintf("branch %s of %s", src.Branch, repository)
}

// DescribeAwaited says what an earlier service is doing with a commit, as in "commit 1a2b is held in api".
func DescribeAwaited(a *api.Awaited) string {
	state := "is not yet live in"
	switch {
	case a.Reason != api.Awaited_REASON_NOT_LIVE:
		state = "is held in"
	case a.Withdrawn:
		state = "has been rolled back in"
	}
	return fmt.Sprintf("commit %s %s %s", Short(a.Commit), state, a.EarlierService)
}

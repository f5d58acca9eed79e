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

// CheckEarlier says why a service cannot come after those that it names. find returns the file of another service, or nil.
func CheckEarlier(s *api.Service, find func(name string) *api.Service) error {
	for _, name := range s.After {
		switch earlier := find(name); {
		case earlier == nil:
			return NoSuchEarlier(s.Name, name)
		case earlier.Source == nil:
			return fmt.Errorf("%s cannot come after %s, which has no source and so no commits to wait for", s.Name, name)
		case !SameBranch(s.Source, earlier.Source):
			return fmt.Errorf("%s cannot come after %s, which has other commits: both must follow one branch of one repository", s.Name, name)
		}
	}
	return checkNoCircle(s, find)
}

// NoSuchEarlier is the error for a name in a service's `after` that no service has.
func NoSuchEarlier(service, name string) error {
	return fmt.Errorf("%s is to come after %s, and no service has that name: apply that one first", service, name)
}

func checkNoCircle(s *api.Service, find func(string) *api.Service) error {
	seen := map[string]bool{}
	var wayBack func(names []string) []string
	wayBack = func(names []string) []string {
		for _, name := range names {
			if name == s.Name {
				return []string{name}
			} else if seen[name] {
				continue
			}
			seen[name] = true
			if way := wayBack(find(name).GetAfter()); way != nil {
				return slices.Insert(way, 0, name)
			}
		}
		return nil
	}
	if way := wayBack(s.After); way != nil {
		return fmt.Errorf("that would be a circle, in which no commit could ship: %s after %s", s.Name, strings.Join(way, " after "))
	}
	return nil
}

// EarliestFirst sorts the services of one file so that each follows those that it comes after. Otherwise they keep their order.
func EarliestFirst(services []*api.Service) (sorted []*api.Service, err error) {
	byName, names := map[string]*api.Service{}, make([]string, len(services))
	for i, s := range services {
		byName[s.Name], names[i] = s, s.Name
	}
	find := func(name string) *api.Service { return byName[name] }
	for _, name := range Reachable(names, func(name string) []string { return find(name).GetAfter() }) {
		if s := find(name); s != nil {
			sorted = append(sorted, s)
		}
	}
	for _, s := range services {
		inFile := ShallowCopy(s)
		inFile.After = slices.DeleteFunc(slices.Clone(s.After), func(name string) bool { return find(name) == nil })
		if err := CheckEarlier(inFile, find); err != nil {
			return nil, err
		}
	}
	return sorted, nil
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

// ExplainAwaited also says why a service waits for that.
func ExplainAwaited(a *api.Awaited, service string) string {
	if a.IsLater {
		return fmt.Sprintf("%[1]s, and a revert reaches %[2]s only when %[3]s no longer uses what it takes away. If %[3]s cannot ship that commit, "+
			"take both back with `fleetwave rollback %[2]s --to COMMIT`", DescribeAwaited(a), service, a.EarlierService)
	}
	return fmt.Sprintf("%s, and %s comes after that", DescribeAwaited(a), service)
}

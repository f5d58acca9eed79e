package builder

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// The Revert button of a forge names a request, by its title and perhaps its number, where git would name a commit. This file finds the commit.

// maxRevertDistance is how many commits back a request is looked for: two days of a very busy branch.
const maxRevertDistance = 10000

// maxNamesakes bounds the requests of one title whose trees are compared.
const maxNamesakes = 20

var (
	revertSubject   = regexp.MustCompile(`^Revert "(.+)"`)
	revertedRequest = regexp.MustCompile(`(?m)^(?:This reverts merge request|Reverts) \S*([#!]\d+)\b`)
	// A forge gives a request's number in the subject of its squashed commit or its merge, or in a line of its own.
	squashedRequest = regexp.MustCompile(` \([#!]\d+\)$`)
	mergedRequest   = regexp.MustCompile(`(?m)\A.* \(([#!]\d+)\)$|\AMerge pull request (#\d+) |^See merge request \S*(!\d+)$`)
)

// revertedByForge returns the newest earlier commit of the branch that has the number or the title which a revert gives, and that it undoes.
func (m *mirror) revertedByForge(ctx context.Context, c commit) ([]string, error) {
	title, number := revertSubject.FindStringSubmatch(c.message), revertedRequest.FindStringSubmatch(c.message)
	if title == nil && number == nil || len(c.parents) == 0 {
		return nil, nil
	}
	earlier, err := m.log(ctx, "--first-parent", fmt.Sprint("-", maxRevertDistance), c.firstParent())
	if err != nil {
		return nil, err
	}
	named := slices.DeleteFunc(earlier, func(e commit) bool {
		request := mergedRequest.FindStringSubmatch(e.message)
		below, _, _ := strings.Cut(e.body, "\n") // A request's merge has the title below its subject.
		hasTitle := title != nil && (request != nil && below == title[1] || e.Subject == title[1] || squashedRequest.ReplaceAllString(e.Subject, "") == title[1])
		return !(hasTitle || number != nil && slices.Contains(request, number[1]))
	})
	for _, e := range slices.Backward(named[max(len(named)-maxNamesakes, 0):]) {
		if undone, err := m.undoes(ctx, c, e); err != nil || undone {
			return []string{e.Id}, err
		}
	}
	return nil, nil
}

// undoes reports whether what an earlier commit brought to the branch was there before a revert, and is gone after it.
func (m *mirror) undoes(ctx context.Context, revert, earlier commit) (bool, error) {
	earlier.parents = earlier.parents[:min(len(earlier.parents), 1)]
	before := revert.firstParent()
	if remains, err := m.remainsAfter(ctx, nil, &api.Change{Commit: revert.Id, Before: before}, earlier); err != nil || remains {
		return false, err
	}
	return m.remainsAfter(ctx, nil, &api.Change{Commit: before, Before: before}, earlier)
}

package builder

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The Revert button of a forge names a request, by its title and perhaps its number, where git would name a commit. This file finds the commit.
// Like git's own line, that is only a claim, which checkReverts tests.

// maxRevertDistance is how many commits back a request is looked for: two days of a very busy branch.
const maxRevertDistance = 10000

var (
	revertSubject   = regexp.MustCompile(`^Revert "(.+)"`)
	revertedRequest = regexp.MustCompile(`(?m)^(?:This reverts merge request|Reverts) \S*([#!]\d+)\b`)
	// A forge gives a request's number in the subject of its squashed commit or its merge, or in a line of its own.
	squashedRequest = regexp.MustCompile(` \([#!]\d+\)$`)
	mergedRequest   = regexp.MustCompile(`(?m)\A.* \(([#!]\d+)\)$|\AMerge pull request (#\d+) |^See merge request \S*(!\d+)$`)
)

// revertedByForge returns the newest earlier commit of the branch with the number that a revert gives, or else with its title.
func (m *mirror) revertedByForge(ctx context.Context, c commit) ([]string, error) {
	title := revertSubject.FindStringSubmatch(c.message)
	if title == nil || len(c.parents) == 0 {
		return nil, nil
	}
	earlier, err := m.log(ctx, "--first-parent", fmt.Sprint("-", maxRevertDistance), c.firstParent())
	if err != nil {
		return nil, err
	}
	slices.Reverse(earlier)
	i := -1
	if number := revertedRequest.FindStringSubmatch(c.message); number != nil {
		i = slices.IndexFunc(earlier, func(e commit) bool { return slices.Contains(mergedRequest.FindStringSubmatch(e.message), number[1]) })
	}
	if i < 0 {
		i = slices.IndexFunc(earlier, func(e commit) bool {
			below, _, _ := strings.Cut(e.body, "\n") // A request's merge has the title below its subject.
			return e.Subject == title[1] || mergedRequest.MatchString(e.message) && below == title[1] || squashedRequest.ReplaceAllString(e.Subject, "") == title[1]
		})
	}
	if i < 0 {
		return nil, nil
	}
	return []string{earlier[i].Id}, nil
}

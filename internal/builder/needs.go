package builder

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file reads the Depends-On trailers with which authors name what a change needs: a commit, a pull request or a change in Gerrit.

// maxNeedsLookedUp bounds the git commands for one commit. Further ids still count, and further requests are reported as unknown.
const maxNeedsLookedUp = 50

var (
	dependsOnLine = regexp.MustCompile(`(?mi)^[ \t*-]*Depends-On[ \t]*:(.*(?:\n[ \t]+(?:[0-9a-f]{7,64}\b|[#!]\d|https?://).*)*)`)
	commitID      = regexp.MustCompile(`\b[0-9a-f]{7,64}\b`)
	// namedRequest matches a request's address or its short name. Its groups are the repository, if that is given, and the number.
	namedRequest = regexp.MustCompile(`https?://\S*?/([^/\s]+)/(?:-/)?(?:pulls?|merge_requests|pull-requests|\+)/(\d+)\S*|(?:[\w.-]+/([\w./-]+))?[#!](\d+)\b`)
	changeID     = regexp.MustCompile(`\bI[0-9a-f]{40}\b`)
	anyAddress   = regexp.MustCompile(`https?://\S+`)
)

// mergedAs matches, for git, the lines with which forges give the number of the request that a commit has merged.
const mergedAs = `^Merge pull request (#%[1]s |'.*' \(#%[1]s\) )|^.* \((pull request )?[#!]%[1]s\)$|^See merge request [^ ]*!%[1]s$|` +
	`^(Reviewed-on|Part-of|Pull-request): .*/%[1]s>?$`

// A need is one thing that a trailer names. It has the beginning of a commit's id, or a pattern for that commit's message, or neither.
type need struct{ text, id, pattern string }

// needsIn returns what a commit message's trailers name. A request of another repository than the given one cannot be found here.
func needsIn(message, repository string) (needs []need) {
	place, _ := locate(remoteOf(repository).address)
	own := strings.TrimSuffix(path.Base(place.path), ".git")
	for _, line := range dependsOnLine.FindAllStringSubmatch(message, -1) {
		before, rest := len(needs), line[1]
		for _, named := range namedRequest.FindAllStringSubmatch(rest, -1) {
			n, of := need{text: named[0]}, named[1]+named[3]
			if of == "" || place.scheme == "file" || strings.EqualFold(path.Base(of), own) { // A folder's name need not be the forge's.
				n.pattern = fmt.Sprintf(mergedAs, named[2]+named[4])
			}
			needs = append(needs, n)
		}
		rest = namedRequest.ReplaceAllString(rest, " ")
		for _, id := range changeID.FindAllString(rest, -1) {
			needs = append(needs, need{text: id, pattern: "^Change-Id: " + id + "$"})
		}
		for _, id := range commitID.FindAllString(strings.ToLower(rest), -1) {
			needs = append(needs, need{text: id, id: id})
		}
		for _, other := range anyAddress.FindAllString(rest, -1) {
			if !commitID.MatchString(other) {
				needs = append(needs, need{text: other})
			}
		}
		if text := strings.TrimSpace(line[1]); len(needs) == before && text != "" {
			needs = append(needs, need{text: text})
		}
	}
	return needs
}

// noteNeeds fills in the commits that a commit needs, by its own message or that of one which it has merged, and whatever else those name.
func (m *mirror) noteNeeds(ctx context.Context, repository string, c commit, before string) error {
	merged, err := m.merged(ctx, c, before)
	if err != nil {
		return err
	}
	var needs []need
	for _, one := range append(merged, c) {
		needs = append(needs, needsIn(one.message, repository)...)
	}
	for i, n := range needs {
		var found []string
		known := n.id != ""
		switch {
		case i >= maxNeedsLookedUp:
		case n.id != "":
			known, _ = m.includes(ctx, c.Id, n.id) // An ambiguous id is no commit's.
		case n.pattern != "":
			listed, err := m.git(ctx, "rev-list", "--max-count=1", "--extended-regexp", "--grep="+n.pattern, c.Id+"^@", "--")
			if err != nil {
				return err
			}
			found = strings.Fields(listed)
			known = len(found) > 0
		}
		if c.DependsOn = append(c.DependsOn, found...); n.id != "" {
			c.DependsOn = append(c.DependsOn, n.id) // The controllers may know it as a commit that has since been rebased.
		}
		if text := fleet.Line(n.text, maxTextBytes); !known && len(c.UnknownNeeds) < fleet.MaxUnknownNeeds && !slices.Contains(c.UnknownNeeds, text) {
			c.UnknownNeeds = append(c.UnknownNeeds, text)
		}
	}
	return nil
}

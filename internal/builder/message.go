package builder

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file writes the message of a revert, and reads those of other commits.

// maxEvidenceBytes has room for what a trial says of its rounds.
const maxEvidenceBytes = 1000

// shortestWholeID is the length of an id under SHA-1.
const shortestWholeID = 40

var (
	// revertLine is the line with which git says what a commit reverts. For a merge, git goes on after a comma.
	// `git revert --reference` abbreviates the id, and `git merge --squash` indents the messages that it quotes.
	revertLine = regexp.MustCompile(`(?m)^(?: {4})*This reverts commit ([0-9a-f]{7,64})\b`)
	// giteaRevert is the subject that the Revert button of Gitea and Forgejo writes.
	giteaRevert = regexp.MustCompile(`^revert ([0-9a-f]{40}|[0-9a-f]{64})( \(#\d+\))?$`)
	// ownTrailers end the message of a revert that Fleetwave made.
	ownTrailers = regexp.MustCompile(`(?m)^Fleetwave-Service: (\S+)\nFleetwave-Culprit: `)
	// coauthorLine is how hosting services, and git itself, name the authors of the commits that they squash.
	coauthorLine = regexp.MustCompile(`(?mi)^(?:Co-authored-by|Author): *(.+?) *<`)
)

// revertedIn returns the ids, whole or abbreviated, of the commits that a commit message says are reverted.
func revertedIn(message string) (ids []string) {
	for _, match := range revertLine.FindAllStringSubmatch(message, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

// reverts returns the whole ids of the commits that a commit says it reverts.
func (m *mirror) reverts(ctx context.Context, c commit) (ids []string, err error) {
	names := revertedIn(c.message)
	if named := giteaRevert.FindStringSubmatch(c.Subject); named != nil && !slices.Contains(names, named[1]) {
		names = append(names, named[1])
	}
	if len(names) == 0 {
		return m.revertedByForge(ctx, c)
	}
	for _, named := range names {
		if quotesBoth(c.message, named) {
			// Unless the branch has had such a commit, this is a squash of a change and its revert.
			if onBranch, err := m.includes(ctx, c.Id, named); err != nil {
				return nil, err
			} else if !onBranch {
				continue
			}
		}
		if len(named) >= shortestWholeID {
			ids = append(ids, named)
			continue
		}
		// An abbreviation may have become ambiguous. checkReverts tells which commit was meant.
		objects, err := m.git(ctx, "rev-parse", "--disambiguate="+named)
		if err != nil {
			return nil, err
		}
		ids = append(ids, slices.DeleteFunc(strings.Fields(objects), func(id string) bool { return !m.has(ctx, id) })...)
	}
	return ids, nil
}

// quotesBoth reports whether a message lists the subject of a commit as well as that of its revert, as the message of a squash does.
func quotesBoth(message, reverted string) bool {
	var subjects []string
	for line := range strings.Lines(message) {
		line = strings.TrimPrefix(strings.TrimSpace(line), "* ")
		if strings.HasPrefix(line, "This reverts commit "+reverted) {
			break
		} else if line != "" {
			subjects = append(subjects, line)
		}
	}
	for _, line := range slices.Backward(subjects) {
		if subject, isRevert := strings.CutPrefix(line, `Revert "`); isRevert {
			subject = strings.TrimSuffix(subject, `"`)
			// `git merge --squash` puts the newest commit first.
			return slices.Contains(subjects, subject) || strings.Contains(message+"\n", "\n    "+subject+"\n")
		}
	}
	return false
}

// revertedFor returns the service for which Fleetwave made this commit as a revert, or "" if it did not.
func (c commit) revertedFor() string {
	if match := ownTrailers.FindStringSubmatch(c.body); match != nil {
		return match[1]
	}
	return ""
}

// looksPushedFor reports whether a commit has the form of a revert that Fleetwave pushed for a service. Anybody can copy that form,
// but it leaves no place for a proposal's title, which the controllers would believe.
func (c commit) looksPushedFor(service string) bool {
	return c.revertedFor() == service && strings.HasPrefix(c.Subject, `Revert "`) && len(c.MergedCommits) == 0
}

// summary is one line with a commit's id, subject and authors.
func (c commit) summary() string {
	authors := []string{c.Author}
	for _, match := range coauthorLine.FindAllStringSubmatch(c.body, -1) {
		if name := fleet.Line(match[1], maxTextBytes); !slices.Contains(authors, name) {
			authors = append(authors, name)
		}
	}
	return fmt.Sprintf("%s %s (%s)", fleet.Short(c.Id), c.Subject, strings.Join(authors, ", "))
}

// revertMessage says what is reverted and why. Text from elsewhere never begins a line, so it cannot pass for a revertLine.
func (m *mirror) revertMessage(ctx context.Context, job *api.RevertJob, undone []*api.Change, empty bool) (string, error) {
	var text, landAgain strings.Builder
	for i, change := range undone {
		found, err := m.log(ctx, "-1", change.Commit)
		if err != nil {
			return "", err
		}
		merged, err := m.merged(ctx, found[0], change.Before)
		if err != nil {
			return "", err
		}
		if i == 0 {
			fmt.Fprintf(&text, "Revert \"%s\"\n\n", found[0].Subject)
		}
		fmt.Fprintf(&text, "This reverts commit %s.\n", change.Commit)
		fmt.Fprintf(&landAgain, "  %s\n", found[0].summary())
		for _, c := range merged {
			fmt.Fprintf(&landAgain, "    which merged %s\n", c.summary())
		}
	}

	culprit := job.Culprit.Commit
	fmt.Fprintf(&text, "\nFleetwave found that %s is bad for the service %s. The evidence:\n\n  %s\n\nThe failure was proved by %s. `fleetwave where %[1]s` shows it.\n",
		fleet.Short(culprit), job.Service.Name, fleet.Line(job.Because, maxEvidenceBytes), strings.Join(job.ProvedBy, ", "))
	if len(undone) > 1 {
		text.WriteString("The other commits are not at fault, but it cannot be reverted without them.\n")
	}
	if empty {
		text.WriteString("This revert changes no file, because the branch has nothing of it left to undo.\n")
	}
	fmt.Fprintf(&text, "\nTheir authors must land these again:\n%s", &landAgain)
	fmt.Fprintf(&text, "\nFleetwave-Service: %s\nFleetwave-Culprit: %s\n", job.Service.Name, culprit)
	return fleet.WithoutSkipMarks(text.String()), nil
}

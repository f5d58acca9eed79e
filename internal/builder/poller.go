package builder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A poller asks one repository where its branches are, for all the services that follow one of them.
type poller struct {
	repository string
	watchers   []*watcher // guarded by builder.mu, and replaced whole
	nudged     chan struct{}
	stop       context.CancelFunc
}

// A sighting is where a branch was at some moment after asked, or why that is not known.
type sighting struct {
	asked time.Time
	tip   string
	err   error
}

func (b *builder) keepPolling(ctx context.Context, p *poller) {
	for {
		b.mu.Lock()
		watchers := p.watchers
		b.mu.Unlock()
		var branches []string
		var periods []time.Duration
		for _, w := range watchers {
			branches, periods = append(branches, w.source.Branch), append(periods, fleet.Millis(w.source.PollMs))
		}
		slices.Sort(branches)
		began := time.Now()
		seen := b.lookAt(ctx, p.repository, slices.Compact(branches)...)
		for _, w := range watchers {
			select { // A watcher that is busy needs only the latest.
			case <-w.sightings:
			default:
			}
			w.sightings <- seen[w.source.Branch]
		}
		// The jitter spreads the polls of several builders, so that together they see a commit sooner.
		every := slices.Min(periods)
		if !wait.SleepUnless(ctx, every-rand.N(every/4+1)-time.Since(began), p.nudged) {
			return
		}
	}
}

// lookAt returns a sighting of each of some branches of a repository.
func (b *builder) lookAt(ctx context.Context, repository string, branches ...string) map[string]sighting {
	asked := time.Now()
	tips, err := b.namedBranches(ctx, remoteOf(repository), branches)
	if err == nil && slices.ContainsFunc(branches, func(branch string) bool { return tips[headsPrefix+branch] == "" }) {
		// Only the whole list shows that a branch is missing, since some transports do without git's protocol.
		tips, err = remoteRefs(ctx, b.dir, repository, "--heads", headsPrefix+"*")
	}
	seen := map[string]sighting{}
	for _, branch := range branches {
		one := sighting{asked, tips[headsPrefix+branch], err}
		if err == nil && one.tip == "" {
			one.err = noSuchBranch(branch)
		}
		seen[branch] = one
	}
	return seen
}

// receivedRef matches a line of git's trace in which a server gives a branch's tip. The trace writes each byte that is not ASCII as
// an octal escape, so a name with one must not match: its beginning may be the name of another branch.
var receivedRef = regexp.MustCompile(`(?m)^packet: +\S+< ([0-9a-f]{40,64}) (refs/heads/[^\s\\]+)(?: |\\0|$)`)

// namedBranches returns the tips of some branches, by their refs. With ls-remote the server would send all of its branches, whatever is
// asked for. Only a fetch names the ones that it wants. So this is a fetch that then declines them all, and the tips are in its trace.
// See journal/workspaces.md.
func (b *builder) namedBranches(ctx context.Context, from remote, branches []string) (map[string]string, error) {
	if err := makeEmptyRepository(b.pollDir); err != nil {
		return nil, err
	}
	args := []string{"fetch", "--dry-run", "--no-tags", "--no-auto-gc", "--no-write-fetch-head", "--", from.address, "^" + headsPrefix + "*"}
	for i, branch := range branches {
		args = append(args, fmt.Sprintf("%s%s*:refs/seen/%d/at*", headsPrefix, branch, i)) // A pattern is no error if it matches nothing.
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var trace strings.Builder
	asker := self().with(from.env...).with("LC_ALL=C", "GIT_DIR="+b.pollDir, "GIT_TRACE_PACKET=1", "GIT_TRACE_BARE=1")
	err := refusedLogins.try(from, func() error {
		_, err := asker.watchGit(ctx, b.pollDir, &trace, args...)
		return err
	})
	tips := map[string]string{}
	for _, line := range receivedRef.FindAllStringSubmatch(trace.String(), -1) {
		tips[line[2]] = line[1]
	}
	return tips, err
}

// makeEmptyRepository makes the least that git takes for a repository, unless that is there. Git fetches only into one.
func makeEmptyRepository(dir string) error {
	const head = "ref: refs/heads/none\n"
	err := errors.Join(os.MkdirAll(filepath.Join(dir, "objects"), 0o700), os.MkdirAll(filepath.Join(dir, "refs"), 0o700))
	if text, _ := os.ReadFile(filepath.Join(dir, "HEAD")); err != nil || string(text) == head {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "HEAD"), []byte(head), 0o600)
}

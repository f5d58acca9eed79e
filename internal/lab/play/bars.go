package play

import (
	"context"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// A barMeter notes which of a service's builds are ever barred. The fleet shows only its newest bars, and only the latest build
// of each commit, so one reading at the end would miss some.
type barMeter struct {
	*step
	barred map[string]bool
	// buildsOf has every build that a commit has been shown with, by the commit's ID.
	buildsOf map[string][]string
	newest   uint64
}

// keepReading reads until the context ends. The calls are not recorded.
func (m *barMeter) keepReading(ctx context.Context) {
	c := client.New(m.Admin)
	defer c.Close()
	for m.Multihost == nil && wait.Sleep(ctx, commitsPoll) {
		_ = m.readBars(ctx, c) // The next reading makes up for it.
		after := max(m.newest, recentCommits) - recentCommits
		page, _ := c.ListCommits(ctx, &api.ListCommitsRequest{Service: m.service.Name, AfterSeq: after, Limit: 2 * recentCommits})
		for _, commit := range page.GetCommits() {
			m.addCommit(commit)
		}
	}
}

func (m *barMeter) readBars(ctx context.Context, c *client.Client) error {
	service, err := c.GetService(ctx, &api.GetServiceRequest{Service: m.service.Name})
	for _, bar := range service.GetBarred() {
		m.barred[bar.Build] = true
	}
	return err
}

func (m *barMeter) addCommit(commit *api.Commit) {
	m.newest = max(m.newest, commit.Seq)
	if !slices.Contains(m.buildsOf[commit.Id], commit.Build) {
		m.buildsOf[commit.Id] = append(m.buildsOf[commit.Id], commit.Build)
	}
}

func (m *barMeter) wasBarred(commit string) bool {
	return slices.ContainsFunc(m.buildsOf[commit], func(build string) bool { return m.barred[build] })
}

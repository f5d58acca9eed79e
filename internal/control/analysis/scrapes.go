package analysis

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A query gives one figure for a whole wave, which does not show that some hosts are missing from it.

// checkScrapes returns a good finding only if Prometheus scrapes the wave's hosts, but for as many as a success may lack.
func (s server) checkScrapes(ctx context.Context, q *rollout.Analysis, query fleet.Query, good rollout.Finding) rollout.Finding {
	for _, label := range query.HostLabels {
		unscraped, err := s.unscrapedHosts(ctx, q, label)
		if err != nil {
			return noNumber("no data on which hosts are scraped", err)
		} else if len(unscraped) > fleet.MayBeMissing(len(q.New.Hosts)) {
			return missing(false, "%s, but Prometheus does not scrape %d of those %d, such as %s", good.Saw, len(unscraped), len(q.New.Hosts), unscraped[0])
		}
	}
	return good
}

// unscrapedHosts returns the new hosts that have none of the query's series, and no target that is up. A counter of errors may have no
// series on a sound host, so it returns none unless targets have the label. A target counts only in a job that has some of the series, if
// there is one such job and its own targets have the label. Those of a balancer that reports on the hosts have not.
func (s server) unscrapedHosts(ctx context.Context, q *rollout.Analysis, label fleet.HostLabel) ([]string, error) {
	if target, err := s.firstSeries(ctx, q, fmt.Sprintf(`topk(1, up{%s!=""})`, label.Name), q.New); target == nil {
		return nil, err
	}
	series := "(" + strings.Join(label.Selectors, " or ") + ")"
	up := fmt.Sprintf("up{%s} == 1", label.Matcher)
	onlyJob := fmt.Sprintf(`((count(group by (job) %s) == 1) and on () (up{%s!=""} and on (job) %[1]s))`, series, label.Name)
	scraped := fmt.Sprintf("group by (%s) (%s or (%s and on (job) %s) or (%s unless on () %s))", label.Name, series, up, series, up, onlyJob)
	answer, err := s.ask(ctx, q.Prometheus, fillIn(scraped, q, q.New))
	vector, _ := answer.(model.Vector)
	return slices.DeleteFunc(slices.Clone(q.New.Hosts), func(host string) bool {
		names := label.Names(host, q.New.Build)
		return slices.ContainsFunc(vector, func(s *model.Sample) bool { return names(string(s.Metric[model.LabelName(label.Name)])) })
	}), err
}

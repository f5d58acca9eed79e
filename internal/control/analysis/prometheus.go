package analysis

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	prometheus "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// errAsking marks a query that failed, as opposed to one whose answer holds no number.
var errAsking = errors.New("asking Prometheus")

func askPrometheus(ctx context.Context, q *rollout.Analysis) rollout.Finding {
	value, err := query(ctx, q, q.New)
	switch {
	case err != nil:
		return missing(errors.Is(err, errAsking), "no data for the new hosts: %v", err)
	case q.Max != nil && value > *q.Max:
		return found(rollout.Bad, "%.4g on the new hosts, which is above the limit of %.4g", value, *q.Max)
	case q.MaxRatio == nil:
		return found(rollout.Good, "%.4g on the new hosts", value)
	case q.Old.Build == "" || len(q.Old.Hosts) == 0:
		return found(rollout.Good, "%.4g on the new hosts, and there are no old ones", value)
	}

	old, err := query(ctx, q, q.Old)
	if err != nil {
		return missing(errors.Is(err, errAsking), "%.4g on the new hosts, but no data for the old: %v", value, err)
	}
	if limit := old**q.MaxRatio + q.Tolerance; value > limit {
		return found(rollout.Bad, "%.4g on the new hosts against %.4g on the old, which allows %.4g", value, old, limit)
	}
	return found(rollout.Good, "%.4g on the new hosts against %.4g on the old", value, old)
}

func query(ctx context.Context, q *rollout.Analysis, of rollout.Cohort) (float64, error) {
	client, err := prometheus.NewClient(prometheus.Config{Address: q.Prometheus})
	if err != nil {
		return 0, err
	}
	// With no time given Prometheus uses its own clock, which is the one that its samples are on.
	var asOf time.Time
	if of.AsOfUnixMs != 0 {
		asOf = time.UnixMilli(of.AsOfUnixMs)
	}
	answer, _, _, err := v1.NewAPI(client).Query(ctx, fillIn(q, of), asOf)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errAsking, fleet.WithoutURL(err))
	}

	var value model.SampleValue
	switch answer := answer.(type) {
	case *model.Scalar:
		value = answer.Value
	case model.Vector:
		if len(answer) != 1 {
			return 0, fmt.Errorf("the query matches %d series, and must give one", len(answer))
		}
		value = answer[0].Value
	default:
		return 0, errors.New("the query must give one number")
	}
	if math.IsNaN(float64(value)) {
		return 0, errors.New("the query gives NaN")
	}
	return float64(value), nil
}

// fillIn replaces $build, $hosts and $window in the query. $hosts becomes a regular expression, escaped for use between
// double quotes.
func fillIn(q *rollout.Analysis, of rollout.Cohort) string {
	hosts := make([]string, len(of.Hosts))
	for i, name := range of.Hosts {
		hosts[i] = strings.ReplaceAll(regexp.QuoteMeta(name), `\`, `\\`)
	}
	return strings.NewReplacer(
		"$build", of.Build, "$hosts", strings.Join(hosts, "|"), "$window", fmt.Sprintf("%ds", max(1, q.Window/time.Second)),
	).Replace(q.Query)
}

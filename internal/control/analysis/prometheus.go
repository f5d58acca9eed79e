package analysis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	prometheus "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// errAsking marks a query that failed, wholly or in part, as opposed to one whose answer holds no number.
var errAsking = errors.New("asking Prometheus")

// An unusable is the error of an answer that has data, but is not one whole, finite number. It must not pass for a lack of data.
type unusable struct{ error }

func (u unusable) Unwrap() error { return u.error }

// noNumber is the finding for a query that has failed with an error.
func noNumber(what string, err error) rollout.Finding {
	f := missing(errors.Is(err, errAsking), "%s: %v", what, err)
	_, f.Unusable = errors.AsType[unusable](err)
	return f
}

func infinite(value float64) error { return unusable{fmt.Errorf("the query gives %g", value)} }

// compare finds a comparison good only on whole answers that are finite numbers, and that come from samples since the switch.
func (s server) compare(ctx context.Context, q *rollout.Analysis) rollout.Finding {
	query := fleet.ReadQuery(q.Comparison)
	if q.SinceSwitch == 0 {
		return s.judge(ctx, q, 0)
	}
	longest := max(q.SinceSwitch-query.LooksBack, q.Window, time.Second).Truncate(time.Second)
	// The ages come first. A scrape between the two questions would otherwise have an old figure pass for a fresh one.
	late, err := s.firstLateSeries(ctx, q, query, longest)
	if err != nil {
		return noNumber("no data on the age of the samples", err)
	}
	f := s.judge(ctx, q, longest)
	if f.Unanswered || f.Unusable {
		return f
	}
	// The limits were chosen for the ranges as they are written, and a shorter one is noisier. So a bad result takes both.
	if f.Result == rollout.Bad && fleet.ShortenRanges(fillIn(q.Query, q, q.New), longest) != fillIn(q.Query, q, q.New) {
		if asWritten := s.judge(ctx, q, 0); asWritten.Result != rollout.Bad {
			f = missing(asWritten.Unanswered, "%s, but so far only over the last %v", f.Saw, longest)
			f.Late = true
			return f
		}
	}
	// One host's new samples in a range are enough to find fault.
	if late.Metric != nil && (f.Result != rollout.Bad || late.isInstant) {
		f = missing(false, "%v has too few samples since its host switched", late.Metric)
		f.Late = true
		return f
	}
	if f.Result == rollout.Good && q.Wave > 0 && !q.ForFigure { // Canaries leave this to the waves.
		return s.checkScrapes(ctx, q, query, f)
	}
	return f
}

// A lateness names a series whose samples since the switch are too few, or none.
type lateness struct {
	model.Metric
	isInstant bool // the query reads only its latest sample
}

// firstLateSeries prefers one that is instant.
func (s server) firstLateSeries(ctx context.Context, q *rollout.Analysis, query fleet.Query, longest time.Duration) (first lateness, err error) {
	cohorts := []rollout.Cohort{q.New}
	if q.MaxRatio != nil && q.Old.Figure == nil && len(q.Old.Hosts) > 0 {
		cohorts = append(cohorts, q.Old)
	}
	for _, series := range query.Series {
		if series.Range > 0 && series.Range <= longest { // A range that has not been shortened has no samples from before.
			continue
		}
		within, isInstant := q.SinceSwitch, !series.InWindow && series.Range == 0
		if series.InWindow {
			within = q.Window
		} else if !isInstant {
			within = longest
		}
		for _, cohort := range cohorts {
			late, err := s.lateSeries(ctx, q, series, cohort, max(within, time.Second))
			if err != nil || late != nil && isInstant {
				return lateness{late, true}, err
			} else if first.Metric == nil {
				first.Metric = late
			}
		}
	}
	return first, nil
}

// judge shortens the query's ranges to longest, unless that is zero.
func (s server) judge(ctx context.Context, q *rollout.Analysis, longest time.Duration) rollout.Finding {
	value, err := s.number(ctx, q, q.New, longest)
	hasOld := q.Old.Build != "" && len(q.Old.Hosts) > 0
	switch {
	case err != nil && q.ForFigure:
		return noNumber("no data", err)
	case err != nil:
		return noNumber("no data for the new hosts", err)
	case q.Max != nil && value > *q.Max:
		return found(rollout.Bad, "%.4g on the new hosts, which is above the limit of %.4g", value, *q.Max)
	case q.MaxRatio == nil:
		return passIfFinite(value, "")
	case !hasOld:
		return passIfFinite(value, ", and there are no old ones")
	}

	old, err := s.number(ctx, q, q.Old, longest)
	if err == nil && math.IsInf(old, 0) {
		err = infinite(old)
	}
	if err != nil {
		f := noNumber(fmt.Sprintf("%.4g on the new hosts, but no data for the old", value), err)
		f.OnlyOldIsMissing = !f.Unanswered && !f.Unusable
		if f.OnlyOldIsMissing && q.PassIfMissing && value >= 0 && value <= q.Tolerance { // Even an old figure of zero would allow that.
			return passIfFinite(value, ", which is within the tolerance, and no data for the old")
		}
		return f
	}
	// A figure may be negative, as a rate is that has been negated so that lower is better.
	if limit := old + math.Abs(old)*(*q.MaxRatio-1) + q.Tolerance; value > limit {
		return found(rollout.Bad, "%.4g on the new hosts against %.4g on the old, which allows %.4g", value, old, limit)
	}
	return passIfFinite(value, fmt.Sprintf(" against %.4g on the old", old))
}

// lateSeries returns the labels of a series or a target that has not been sampled often enough of late, or nil if there is none.
// Prometheus works out the ages by its own clock.
func (s server) lateSeries(ctx context.Context, q *rollout.Analysis, series fleet.Series, of rollout.Cohort, within time.Duration) (model.Metric, error) {
	// Unlike timestamp, this works for a selector that matches several names.
	stale := fmt.Sprintf("%[1]s unless last_over_time(%[1]s[%[2]ds])", series.Selector, within/time.Second)
	if old, err := s.firstSeries(ctx, q, "topk(1, group without () ("+stale+"))", of); old != nil {
		return old.Metric, nil
	} else if err != nil || !series.NeedsTwoSamples {
		return nil, err
	}
	// A program may begin new series all the time, so it is each target that needs two samples.
	scrapes := fmt.Sprintf("max by (%s) (count_over_time(%s[%ds]))", strings.Join(series.TargetLabels, ", "), series.Selector, within/time.Second)
	sparsest, err := s.firstSeries(ctx, q, "bottomk(1, "+scrapes+")", of)
	if err != nil || sparsest == nil || sparsest.Value != 1 {
		return nil, err
	}
	return sparsest.Metric, nil
}

// firstSeries returns nil if the answer names none.
func (s server) firstSeries(ctx context.Context, q *rollout.Analysis, query string, of rollout.Cohort) (*model.Sample, error) {
	answer, err := s.ask(ctx, q.Prometheus, fillIn(query, q, of))
	if vector, _ := answer.(model.Vector); len(vector) > 0 && len(vector[0].Metric) > 0 {
		return vector[0], nil
	}
	return nil, err
}

func passIfFinite(value float64, more string) rollout.Finding {
	if math.IsInf(value, 0) {
		return noNumber("no data for the new hosts", infinite(value))
	}
	f := found(rollout.Good, "%.4g on the new hosts%s", value, more)
	f.Value = value
	return f
}

// number returns a cohort's figure, which is not NaN.
func (s server) number(ctx context.Context, q *rollout.Analysis, of rollout.Cohort, longest time.Duration) (float64, error) {
	if of.Figure != nil && of.Figure.Value == nil {
		return 0, errors.New("there was none before the first wave")
	} else if of.Figure != nil {
		return *of.Figure.Value, nil
	}
	query := fillIn(q.Query, q, of)
	if longest > 0 {
		query = fleet.ShortenRanges(query, longest)
	}
	answer, err := s.ask(ctx, q.Prometheus, query)
	if err != nil {
		return 0, err
	}
	return numberIn(answer)
}

// ask is always about the present, by Prometheus's own clock, which is the one that its samples are on.
func (s server) ask(ctx context.Context, address, query string) (model.Value, error) {
	client, err := prometheus.NewClient(prometheus.Config{Address: address, RoundTripper: s})
	if err != nil {
		return nil, err
	}
	answer, warnings, _, err := v1.NewAPI(wholeAnswers{client}).Query(ctx, query, time.Time{})
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		return nil, unusable{errors.New("the query matches thousands of series, and must give one")}
	} else if _, partial := errors.AsType[unusable](err); partial {
		return nil, fmt.Errorf("%w: %w", errAsking, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s", errAsking, s.redact(fleet.WithoutURL(err).Error()))
	}
	for _, warning := range warnings {
		// Some versions put mere advice among the warnings.
		if !strings.HasPrefix(warning, "PromQL info:") {
			return nil, unusable{fmt.Errorf("%w: it warns that %s", errAsking, s.redact(warning))}
		}
	}
	return answer, nil
}

func numberIn(answer model.Value) (float64, error) {
	var value model.SampleValue
	switch answer := answer.(type) {
	case *model.Scalar:
		value = answer.Value
	case model.Vector:
		if err := fmt.Errorf("the query matches %d series, and must give one", len(answer)); len(answer) == 0 {
			return 0, err
		} else if len(answer) > 1 {
			return 0, unusable{err}
		} else if answer[0].Histogram != nil {
			return 0, unusable{errors.New("the query gives a histogram, and must give a number: use histogram_quantile or histogram_count")}
		}
		value = answer[0].Value
	default:
		return 0, unusable{errors.New("the query must give one number")}
	}
	if math.IsNaN(float64(value)) {
		return 0, errors.New("the query gives NaN") // That is 0/0, as when there has been no request.
	}
	return float64(value), nil
}

// wholeAnswers refuses the answers that the library would take for a number, although they hold only a part of one, or none.
type wholeAnswers struct{ prometheus.Client }

func (c wholeAnswers) Do(ctx context.Context, request *http.Request) (*http.Response, []byte, error) {
	response, body, err := c.Client.Do(ctx, request)
	var answer struct {
		IsPartial bool // VictoriaMetrics says this in place of a warning.
		Data      struct {
			ResultType string
			Result     []struct{ Value, Histogram json.RawMessage }
		}
	}
	_ = json.Unmarshal(body, &answer) // The library reports what it cannot read.
	switch result := answer.Data.Result; {
	case err != nil:
	case answer.IsPartial || response.StatusCode == http.StatusPartialContent:
		err = unusable{errors.New("it says that its answer is partial")}
	case answer.Data.ResultType == "vector" && len(result) == 1 && !isSet(result[0].Value) && !isSet(result[0].Histogram):
		err = unusable{errors.New("its answer has a series without a value")}
	}
	return response, body, err
}

func isSet(field json.RawMessage) bool { return len(field) > 0 && string(field) != "null" }

// fillIn replaces $build, $hosts and $window in the query. $hosts becomes a regular expression with no backslash, which means the
// same between any quotes. Several names are put in parentheses, so that "$hosts:8080" means each of them.
func fillIn(query string, q *rollout.Analysis, of rollout.Cohort) string {
	hosts := make([]string, len(of.Hosts))
	for i, name := range of.Hosts {
		hosts[i] = strings.ReplaceAll(name, ".", "[.]") // No other character of a name is special.
	}
	pattern := strings.Join(hosts, "|")
	if len(hosts) > 1 {
		pattern = "(" + pattern + ")"
	}
	return fleet.FillInQuery(query, map[string]string{
		"build": of.Build, "hosts": pattern, "window": fmt.Sprintf("%ds", max(1, q.Window/time.Second)),
	})
}

package analysis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strings"
	"time"

	prometheus "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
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

// compare finds a comparison good only on whole answers that are finite numbers.
func (s server) compare(ctx context.Context, q *rollout.Analysis) rollout.Finding {
	asked := clock.Wall()
	value, at, err := s.query(ctx, q, q.New, 0)
	ahead := clockAhead(at, asked, clock.Wall())
	hasOld := q.Old.Build != "" && len(q.Old.Hosts) > 0
	switch {
	case err != nil:
		return noNumber("no data for the new hosts", err)
	case q.Max != nil && value > *q.Max:
		return found(rollout.Bad, "%.4g on the new hosts, which is above the limit of %.4g", value, *q.Max)
	case q.MaxRatio == nil:
		return passIfFinite(value, "")
	case !hasOld:
		return passIfFinite(value, ", and there are no old ones")
	}

	old, _, err := s.query(ctx, q, q.Old, ahead)
	if err == nil && math.IsInf(old, 0) {
		err = infinite(old)
	}
	if err != nil {
		f := noNumber(fmt.Sprintf("%.4g on the new hosts, but no data for the old", value), err)
		f.OnlyOldIsMissing = !f.Unanswered && !f.Unusable
		return f
	}
	if limit := old**q.MaxRatio + q.Tolerance; value > limit {
		return found(rollout.Bad, "%.4g on the new hosts against %.4g on the old, which allows %.4g", value, old, limit)
	}
	return passIfFinite(value, fmt.Sprintf(" against %.4g on the old", old))
}

// clockAhead returns how far Prometheus's clock is ahead of this one, given the time that it put on an answer about the present.
// It errs towards the past, since a later moment than was meant may show the new build in place of the old.
func clockAhead(theirs, asked, answered time.Time) time.Duration {
	if theirs.Before(asked.Truncate(time.Second)) || theirs.After(answered) {
		return theirs.Sub(answered)
	}
	return 0
}

// clocksAgree is how far apart two readings of one moment may be.
const clocksAgree = 5 * time.Second

// onTheirClock returns a cohort's time by the clock of Prometheus, which is so far ahead of this one. The time may have been stamped
// before this clock went wrong. It then needs no correction, which shows if counting back on their clock leads to the same moment.
func onTheirClock(of rollout.Cohort, ahead time.Duration) time.Time {
	stamped, counted := time.UnixMilli(of.AsOfUnixMs), time.UnixMilli(of.CountedBackUnixMs)
	if counted.Sub(stamped) > clocksAgree && counted.Add(ahead).Sub(stamped).Abs() <= clocksAgree {
		return time.UnixMilli(min(of.AsOfUnixMs, counted.Add(ahead).UnixMilli()))
	}
	return stamped.Add(ahead)
}

func passIfFinite(value float64, more string) rollout.Finding {
	if math.IsInf(value, 0) {
		return noNumber("no data for the new hosts", infinite(value))
	}
	return found(rollout.Good, "%.4g on the new hosts%s", value, more)
}

// query returns a number other than NaN, and its time by Prometheus's clock, which is so far ahead of this one.
func (s server) query(ctx context.Context, q *rollout.Analysis, of rollout.Cohort, ahead time.Duration) (value float64, at time.Time, err error) {
	client, err := prometheus.NewClient(prometheus.Config{Address: q.Prometheus, RoundTripper: s})
	if err != nil {
		return 0, at, err
	}
	// With no time given Prometheus uses its own clock, which is the one that its samples are on.
	var asOf time.Time
	if of.AsOfUnixMs != 0 {
		asOf = onTheirClock(of, ahead)
	}
	answer, warnings, _, err := v1.NewAPI(wholeAnswers{client}).Query(ctx, fillIn(q, of), asOf)
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		return 0, at, unusable{errors.New("the query matches thousands of series, and must give one")}
	} else if _, partial := errors.AsType[unusable](err); partial {
		return 0, at, fmt.Errorf("%w: %w", errAsking, err)
	} else if err != nil {
		return 0, at, fmt.Errorf("%w: %s", errAsking, s.redact(fleet.WithoutURL(err).Error()))
	}
	for _, warning := range warnings {
		// Some versions put mere advice among the warnings.
		if !strings.HasPrefix(warning, "PromQL info:") {
			return 0, at, unusable{fmt.Errorf("%w: it warns that %s", errAsking, s.redact(warning))}
		}
	}
	return numberIn(answer)
}

func numberIn(answer model.Value) (_ float64, at time.Time, _ error) {
	var value model.SampleValue
	switch answer := answer.(type) {
	case *model.Scalar:
		value, at = answer.Value, answer.Timestamp.Time()
	case model.Vector:
		if err := fmt.Errorf("the query matches %d series, and must give one", len(answer)); len(answer) == 0 {
			return 0, at, err
		} else if len(answer) > 1 {
			return 0, at, unusable{err}
		} else if answer[0].Histogram != nil {
			return 0, at, unusable{errors.New("the query gives a histogram, and must give a number: use histogram_quantile or histogram_count")}
		}
		value, at = answer[0].Value, answer[0].Timestamp.Time()
	default:
		return 0, at, unusable{errors.New("the query must give one number")}
	}
	if math.IsNaN(float64(value)) {
		return 0, at, errors.New("the query gives NaN") // That is 0/0, as when there has been no request.
	}
	return float64(value), at, nil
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

// fillIn replaces $build, $hosts and $window in the query. $hosts becomes a regular expression, escaped for use between
// double quotes.
func fillIn(q *rollout.Analysis, of rollout.Cohort) string {
	hosts := make([]string, len(of.Hosts))
	for i, name := range of.Hosts {
		hosts[i] = strings.ReplaceAll(regexp.QuoteMeta(name), `\`, `\\`)
	}
	return fleet.FillInQuery(q.Query, map[string]string{
		"build": of.Build, "hosts": strings.Join(hosts, "|"), "window": fmt.Sprintf("%ds", max(1, q.Window/time.Second)),
	})
}

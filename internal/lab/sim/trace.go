package sim

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A trace tells what the builders did and what the log decided, at the log's debug level. It names a commit by its position, as #12.

var (
	longID = regexp.MustCompile(`\b[0-9a-f]{40}(?:[0-9a-f]{24})?\b`)
	// positionList matches a repeated field of commits, as protobuf's text has it.
	positionList = regexp.MustCompile(`(?:without:"#\d+" *){2,}`)
	digits       = regexp.MustCompile(`\d+`)
)

func (w *run) traces() bool { return w.log.Enabled(context.Background(), slog.LevelDebug) }

func (svc *service) trace(at time.Duration, text string) {
	text = longID.ReplaceAllStringFunc(text, func(id string) string {
		if c := svc.commits[id]; c != nil && c.Position > 0 {
			return fmt.Sprint("#", c.Position)
		}
		return id[:8]
	})
	text = positionList.ReplaceAllStringFunc(text, func(list string) string { return "without:" + ranges(list) + " " })
	svc.w.log.Debug(strings.ReplaceAll(text, `"`, ""), "at", fmt.Sprintf("%.1f", (at-svc.w.zero).Seconds()), "service", svc.Name)
}

// ranges lists the numbers in a text, as in 3,5-9.
func ranges(text string) string {
	var parts []string
	first, last := -1, -1
	for _, word := range digits.FindAllString(text, -1) {
		n, _ := strconv.Atoi(word)
		if n == last+1 && len(parts) > 0 {
			parts[len(parts)-1] = fmt.Sprint(first, "-", n)
		} else {
			parts, first = append(parts, word), n
		}
		last = n
	}
	return strings.Join(parts, ",")
}

func (r recorder) Committed(cmd *api.Command, result state.Result) {
	isNoise := cmd.GetObserveCommits() != nil && result.Err != nil || cmd.GetBuildStored() != nil || cmd.GetRegisterBuild() != nil
	if svc := r.w.service(cmd.Service); svc != nil && r.w.traces() && !isNoise {
		message := cmd.ProtoReflect()
		field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind"))
		body := message.Get(field).Interface()
		if field.Message() != nil {
			body = message.Get(field).Message().Interface()
		}
		text := fmt.Sprint(field.Name(), " ", body)
		if result.Err != nil {
			text += fmt.Sprint(" REFUSED: ", result.Err)
		}
		svc.trace(world.TimeOf(cmd.At), text)
	}
}

func (b *builder) traceJob(job *world.Job, what string) {
	if !b.w.traces() {
		return
	}
	tree := func(tip string, without []string) string {
		for _, id := range without {
			tip += fmt.Sprintf(" without:%q", id)
		}
		return tip
	}
	text := fmt.Sprintf("job %s on %s: %s of %s, tree %s", what, b.Name, job.ID, job.Commit, tree(job.Tip, job.Without))
	if job.Control != "" {
		text += ", control " + tree(job.Control, job.ControlWithout)
	}
	b.w.service(job.Service).trace(b.Now(), text)
}

package web

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// After each event a feed rests for longer the larger the event was, within these bounds. It skips the statuses that
	// arrive meanwhile.
	minEventGap, maxEventGap = 200 * time.Millisecond, time.Second
	eventGapPerByte          = time.Microsecond
	// An event says how old its status is, so it is not sent once that has become too much of an understatement.
	maxEventDelay = 1500 * time.Millisecond
	// The controllers are asked about themselves surveyGap after their last answers, and have surveyTimeout to give them.
	surveyGap, surveyTimeout = 3 * time.Second, 3 * time.Second
	// A browser that takes no bytes for this long is dropped.
	writeTimeout = 30 * time.Second
)

// gzipHeader begins a gzip stream, which may go on with any sequence of deflate blocks.
var gzipHeader = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}

// A feed is one status stream from the fleet. Each status is encoded and compressed once, for all who watch it.
type feed struct {
	latest  atomic.Pointer[event]
	changed wait.Signal

	watchers int // guarded by the audience's lock
	stop     context.CancelFunc
}

// An event is a server-sent event. Its deflated form refers to no earlier bytes, so it can join any browser's stream.
type event struct {
	plain, deflated []byte
	made            time.Time
}

// follow returns the feed of one service with its racks or, for "", of all services in brief and their problems. The feed
// runs until the last of its watchers has left.
func (a *audience) follow(service string) (f *feed, leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if f = a.feeds[service]; f == nil {
		ctx, stop := context.WithCancel(context.Background())
		f = &feed{stop: stop}
		a.feeds[service] = f
		statuses := make(chan receivedStatus, 1)
		go a.watch(ctx, service, statuses)
		surveys := make(chan *diagnosis.Survey, 1)
		if service == "" {
			go a.survey(ctx, surveys)
		}
		go f.publish(ctx, service, statuses, surveys)
	}
	f.watchers++
	return f, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if f.watchers--; f.watchers == 0 {
			f.stop()
			delete(a.feeds, service)
		}
	}
}

type receivedStatus struct {
	*api.StatusResponse
	at time.Time
}

// event returns the status as a server-sent event, with its age as of now. It returns nothing before the first status.
func (s receivedStatus) event(name string) []byte {
	if s.StatusResponse == nil {
		return nil
	}
	held := time.Since(s.at).Milliseconds()
	services := slices.DeleteFunc(slices.Clone(s.Services), (*api.ServiceStatus).GetDeleted) // Those appear only among the problems.
	status := &api.StatusResponse{Services: services, AgeMs: s.AgeMs + held, FleetMs: s.FleetMs + held}
	data, err := marshalStatus(status)
	if err != nil {
		return nil
	}
	return fmt.Appendf(nil, "event: %s\ndata: %s\n\n", name, data)
}

// watch keeps the newest status in the channel. When the certificate that it uses expires, it goes on with a later one.
func (a *audience) watch(ctx context.Context, service string, statuses chan receivedStatus) {
	request := &api.StatusRequest{Service: service, WithRacks: service != ""}
	for again := true; again; again = wait.Sleep(ctx, minEventGap) {
		reader := a.reader()
		valid, cancel := context.WithDeadline(ctx, reader.id.Expires())
		reader.reads.Watch(valid, request, func(s *api.StatusResponse) { wait.SendLatest(statuses, receivedStatus{s, time.Now()}) })
		cancel()
	}
}

// survey keeps the newest survey of Fleetwave's own nodes in the channel.
func (a *audience) survey(ctx context.Context, surveys chan *diagnosis.Survey) {
	for again := true; again; again = wait.Sleep(ctx, surveyGap) {
		wait.SendLatest(surveys, diagnosis.TakeSurvey(ctx, a.reader().readerID, surveyTimeout))
	}
}

func (f *feed) publish(ctx context.Context, service string, statuses <-chan receivedStatus, surveys <-chan *diagnosis.Survey) {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	var status receivedStatus
	var survey *diagnosis.Survey
	for {
		select {
		case <-ctx.Done():
			return
		case status = <-statuses:
		case survey = <-surveys:
		}
		plain := status.event("one")
		if service == "" {
			problems, _ := json.Marshal(diagnosis.Diagnose(survey, status.GetServices())) // It has only strings and booleans.
			controllers, _ := json.Marshal(survey.Summaries())
			plain = fmt.Appendf(status.event("all"), "event: problems\ndata: %s\n\nevent: controllers\ndata: %s\n\n", problems, controllers)
		}
		var deflated bytes.Buffer
		compressor.Reset(&deflated)
		compressor.Write(plain)
		compressor.Flush()
		f.latest.Store(&event{plain: plain, deflated: deflated.Bytes(), made: time.Now()})
		f.changed.Fire()
		wait.Sleep(ctx, min(max(time.Duration(len(plain))*eventGapPerByte, minEventGap), maxEventGap))
	}
}

// streamStatus sends server-sent events: "all" has every service in brief, "problems" what is wrong now, and "one" the chosen
// service with its racks. They share a connection because a browser opens at most six to one server.
func streamStatus(w http.ResponseWriter, r *http.Request) {
	audience := sessionOf(r.Context()).audience
	all, leaveAll := audience.follow("")
	defer leaveAll()
	one, leaveOne := audience.follow(r.URL.Query().Get("service"))
	defer leaveOne()

	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds the events back.
	compress := strings.Contains(r.Header.Get("Accept-Encoding"), "gzip")
	if compress {
		w.Header().Set("Content-Encoding", "gzip")
		w.Write(gzipHeader)
	}
	stream, sent := http.NewResponseController(w), map[*feed]*event{}
	for {
		allChanged, oneChanged := all.changed.Next(), one.changed.Next()
		stream.SetWriteDeadline(time.Now().Add(writeTimeout))
		for _, f := range []*feed{all, one} {
			e := f.latest.Load()
			if e == sent[f] || time.Since(e.made) > maxEventDelay {
				continue
			}
			sent[f] = e
			if compress {
				w.Write(e.deflated)
			} else {
				w.Write(e.plain)
			}
		}
		if stream.Flush() != nil {
			return
		}
		stream.SetWriteDeadline(time.Time{})
		select {
		case <-r.Context().Done():
			return
		case <-allChanged:
		case <-oneChanged:
		}
	}
}

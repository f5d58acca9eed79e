package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// None of these checks asks Fleetwave. They go by what clients get, and by what the programs write down themselves.

const (
	clients     = 4
	clientPause = 200 * time.Millisecond
	replicas    = 9
	migrations  = 3
)

// The client has a connection for each request, since Go would silently repeat one that failed on an old connection.
var client = http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}

func (s *stack) get(address string) (string, error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+address, nil)
	if err != nil {
		return "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

func (s *stack) site() string { return s.net + ".1:8810/search" }

func (s *stack) awaitPage(want string) {
	s.await("the page "+want, func() bool {
		page, _ := s.get(s.site())
		return page == want
	})
	s.sayf("\n$ curl %s\n%s", s.site(), want)
}

// startLoad fails the stack at the first answer that is none of these pages.
func (s *stack) startLoad(pages ...string) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	var requests atomic.Int64
	for range clients {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(clientPause) {
				if page, err := s.get(s.site()); err != nil || !slices.Contains(pages, page) {
					s.failf("a request failed at %s, with the page %q and the error %v", time.Now().Format(time.StampMilli), page, err)
				}
				requests.Add(1)
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
		s.sayf("All %d requests were answered, each with the books of all three shards.", requests.Load())
	}
}

// lines reads a file to which programs append.
func (s *stack) lines(name string) []string {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	if err != nil {
		s.fail(err)
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func (s *stack) awaitReplicas(starts, stops int) {
	s.await(fmt.Sprintf("%d starts and %d stops of replicas in all", starts, stops), func() bool { return len(s.lines("replicas.log")) == starts+stops })
}

func (s *stack) checkReplicas() {
	up, stops := map[string][]string{}, 0
	for i, event := range s.lines("replicas.log") {
		var shard, host, state string
		switch _, err := fmt.Sscan(event, &shard, &host, &state); {
		case err != nil || slices.Contains(up[shard], host) == (state == "up"):
			s.failf("line %d of replicas.log, %q, does not follow from those before it", i+1, event)
		case state == "up":
			up[shard] = append(up[shard], host)
		case len(up[shard]) < 3:
			s.failf("%s went down while shard %s had only %v up", host, shard, up[shard])
		default:
			up[shard] = slices.DeleteFunc(up[shard], func(other string) bool { return other == host })
			stops++
		}
	}
	s.sayf("Replicas were stopped %d times, and no shard ever had fewer than two up.", stops)
}

func (s *stack) checkMigrations() {
	runs := s.lines("migrations.log")
	builds := map[string]bool{}
	for _, run := range runs {
		build, _, _ := strings.Cut(run, " ")
		builds[build] = true
	}
	if len(runs) != migrations || len(builds) != migrations {
		s.failf("the %d migrations should each have run once, and the runs were %q", migrations, runs)
	}
	s.sayf("Each migration ran once: %s.", strings.Join(runs, ", and "))
}

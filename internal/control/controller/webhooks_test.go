package controller

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

func TestWebhooksAreSignedAndOutliveTheirLeader(t *testing.T) {
	fleet := devtest.Start(t)
	admin, key := client.New(load(t, fleet.Admin())), fleetKey(t, fleet)

	var up atomic.Bool
	turnedAway, taken := make(chan struct{}, 100), make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		signature, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.Header.Get("Webhook-Signature"), "v1a,"))
		n := &api.Notification{}
		signed := r.Header.Get("Webhook-Id") + "." + r.Header.Get("Webhook-Timestamp") + "." + string(body)
		if !ed25519.Verify(key, []byte(signed), signature) {
			t.Errorf("the signature does not verify: %v", r.Header)
		} else if err := protojson.Unmarshal(body, n); err != nil || n.Rollout.GetEnding() == nil {
			t.Errorf("the body is %s (%v)", body, err)
		}
		if up.Load() {
			taken <- n.Type
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		turnedAway <- struct{}{}
	}))
	defer receiver.Close()

	spec := &api.Service{Name: "s", Run: &api.Run{Command: []string{"sleep", "1000"}}, Policy: &api.Policy{WavesPercent: []float64{100}}, Notify: []string{receiver.URL}}
	if _, err := admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: spec}); err != nil {
		t.Fatal(err)
	}
	for _, version := range []string{"one", "two"} {
		build := filepath.Join(t.TempDir(), version)
		if err := os.WriteFile(build, []byte(version), 0o644); err != nil {
			t.Fatal(err)
		}
		fleet.Do(t, "ship", build, "--service", "s")
	}
	fleet.Do(t, "rollback", "s")

	<-turnedAway
	described, err := admin.Describe(t.Context(), &api.DescribeRequest{})
	if err != nil {
		t.Fatal(err)
	}
	if err := fleet.Signal(described.Leader, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	up.Store(true)
	successes := 0
	for event := range taken {
		if event == "rollout.withdrawn" {
			break
		}
		successes++
	}
	if successes < 2 {
		t.Errorf("the withdrawal came after %d successes, want both", successes)
	}
}

func fleetKey(t *testing.T, fleet devtest.Fleet) ed25519.PublicKey {
	text, err := os.ReadFile(filepath.Join(fleet.Admin(), identity.RootsFile))
	if err != nil {
		t.Fatal(err)
	}
	block, _ := pem.Decode(text)
	root, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return root.PublicKey.(ed25519.PublicKey)
}

func TestARedirectIsNoDelivery(t *testing.T) {
	fleet := devtest.Start(t)
	requests := make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests <- r.Method + " " + r.URL.Path
		if r.URL.Path == "/hook" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}))
	defer receiver.Close()

	spec := &api.Service{Name: "s", Run: &api.Run{Command: []string{"sleep", "1000"}}, Policy: &api.Policy{WavesPercent: []float64{100}}, Notify: []string{receiver.URL + "/hook"}}
	if _, err := client.New(load(t, fleet.Admin())).ApplyService(t.Context(), &api.ApplyServiceRequest{Service: spec}); err != nil {
		t.Fatal(err)
	}
	build := filepath.Join(t.TempDir(), "one")
	if err := os.WriteFile(build, []byte("one"), 0o644); err != nil {
		t.Fatal(err)
	}
	fleet.Do(t, "ship", build, "--service", "s")
	if first, second := <-requests, <-requests; first != "POST /hook" || second != first {
		t.Errorf("the receiver got %q and then %q, want the same POST again", first, second)
	}
}

func TestAWebhookNamesTheCommitsThatMustLandAgain(t *testing.T) {
	devtest.Need(t, "git")
	fleet, origin, work := devtest.Start(t), t.TempDir(), t.TempDir()
	told := make(chan *api.Notification, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		n := &api.Notification{}
		if err := protojson.Unmarshal(body, n); err != nil {
			t.Errorf("the body is %s (%v)", body, err)
		}
		told <- n
	}))
	defer receiver.Close()
	await := func(event string) *api.Notification {
		for timeout := time.After(2 * time.Minute); ; {
			select {
			case n := <-told:
				if n.Type == event {
					return n
				}
			case <-timeout:
				t.Fatalf("no %s webhook came", event)
			}
		}
	}
	commit := func(author, program string) {
		const script = `cd "$0" && echo "$2" >run && git add run && git -c user.name="$1" -c user.email=a@example.com commit -qm "$2"`
		devtest.Run(t, "sh", "-c", script, work, author, program)
	}
	devtest.Run(t, "git", "init", "--bare", "-b", "main", origin)
	devtest.Run(t, "git", "init", "-b", "main", work)
	commit("Ann", "exec sleep 600")
	devtest.Run(t, "git", "-C", work, "push", origin, "main")
	canaries := &api.Canaries{Hosts: &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"us-east", "eu-west"}}}}}
	spec := &api.Service{
		Name: "s", Run: &api.Run{Command: []string{"sh", "out"}}, Policy: &api.Policy{WavesPercent: []float64{100}, BakeMs: 2000, Canary: canaries}, Notify: []string{receiver.URL},
		Source: &api.Source{Repository: origin, BuildCommand: "cp run out", Output: "out", OnCulprit: api.Source_ON_CULPRIT_REVERT, RevertAfterMs: new(int64(0))},
	}
	if _, err := client.New(load(t, fleet.Admin())).ApplyService(t.Context(), &api.ApplyServiceRequest{Service: spec}); err != nil {
		t.Fatal(err)
	}
	await("rollout.succeeded")
	commit("Bob", "exit 1")
	commit("Cat", "exit 2")
	devtest.Run(t, "git", "-C", work, "push", origin, "main")

	n := await("commit.reverted")
	if n.Service != "s" || n.Culprit.GetAuthor() != "Bob" || n.Culprit.GetRevert().GetCommit() == "" ||
		len(n.LandAgain) != 2 || n.LandAgain[1].Author != "Cat" {
		t.Errorf("the webhook is %v", n)
	}
}

func TestTheAuthorsOfARevertedMergeAreToldToLandAgain(t *testing.T) {
	merge := &api.Commit{Author: "Bot", MergedCommits: []*api.Commit{{Author: "Bob"}, {Author: "Ann"}}}
	var authors []string
	for _, c := range state.LandAgain([]*api.Commit{merge, {Author: "Cat"}}) {
		authors = append(authors, c.Author)
	}
	if !slices.Equal(authors, []string{"Bot", "Ann", "Bob", "Cat"}) {
		t.Errorf("the authors are %v", authors)
	}
}

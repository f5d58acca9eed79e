package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func setReceivers(l *Log, urls ...string) {
	l.T.Helper()
	if err := applyChanged(l, func(spec *api.Service) { spec.Notify = urls }); err != nil {
		l.T.Fatal(err)
	}
}

func orderDeletion(l *Log) {
	l.Must(&api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
}

func TestNoticesSayWhatTheySaidAtFirstAndOutliveTheirService(t *testing.T) {
	l := New(t, 1, nil)
	shipped(l, "v0")
	setReceivers(l, "https://chat.example")
	shipped(l, "v1")
	l.Merge("aaaaaaaa")
	order := &api.CommitOrder{Commit: "aaaaaaaa", Reason: "the lawyers"}
	l.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: order}})
	svc := l.Svc()
	var first []*api.Notification
	for _, notice := range svc.WaitingNotices() {
		first = append(first, proto.CloneOf(svc.Notification(notice)))
	}
	if len(first) != 2 || first[1].Culprit.GetHoldOrder().GetReason() != "the lawyers" {
		t.Fatalf("the notices are %v", first)
	}

	l.Must(&api.Command{By: "ann", Kind: &api.Command_FreeCommit{FreeCommit: order}})
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	orderDeletion(l)
	for _, want := range first {
		if len(svc.WaitingNotices()) == 0 || !proto.Equal(svc.Notification(svc.WaitingNotices()[0]), want) {
			t.Fatalf("the outbox is %v, and should begin with %v", svc.WaitingNotices(), want)
		}
		if len(svc.Outbox) > 0 {
			t.Fatal("a leader of version 0.3.0 would send these without end")
		}
		l.Must(&api.Command{Kind: &api.Command_Notified{Notified: svc.WaitingNotices()[0].Id}})
	}
}

func TestACorrectedAddressGetsWhatWaitedForTheOldOne(t *testing.T) {
	l := New(t, 1, nil)
	setReceivers(l, "https://cht.example", "https://pager.example/old", "https://gone.example", "https://kept.example")
	shipped(l, "v1")
	setReceivers(l, "https://kept.example", "https://pager.example/new", "https://chat.example")
	var urls []string
	for _, notice := range l.Svc().Outbox {
		urls = append(urls, notice.Url)
	}
	if !slices.Equal(urls, []string{"https://chat.example", "https://pager.example/new", "https://kept.example"}) {
		t.Errorf("notices wait for %v", urls)
	}
	if !slices.ContainsFunc(l.Audit(), func(r *api.AuditRecord) bool { return strings.Contains(r.What, "dropped 1 waiting") }) {
		t.Error("the dropped notice is not on record")
	}
}

func TestAForgottenRolloutLeavesNoEmptyNoticeAndNoKeyInDoubt(t *testing.T) {
	l := New(t, 1, nil)
	setReceivers(l, "https://down.example")
	l.Publish("first")
	keyed := func() *api.Command {
		cmd := Start("first")
		cmd.By, cmd.Key = "ann", "job-1"
		return cmd
	}
	id := l.Must(keyed()).Rollout
	for l.Svc().Rollout(id) != nil {
		l.Must(Start("first"))
	}
	if body := l.Svc().Notification(l.Svc().Outbox[0]); body.Type != "webhooks.dropped" || body.Dropped != 1 {
		t.Errorf("the oldest notice says %v", body)
	}
	if err := l.Do(keyed()).Err; err == nil || !strings.Contains(err.Error(), "was carried out") {
		t.Errorf("the repeat gets %v", err)
	}
}

func TestEveryAuditRecordIsOnOnePageWhileOrdersGoOn(t *testing.T) {
	l := New(t, 1, nil)
	note := func(i int) { l.Must(&api.Command{By: "ann", Kind: &api.Command_Note{Note: fmt.Sprint(i)}}) }
	for i := range 40 {
		l.Time += time.Duration(i%5/4) * time.Second
		note(i)
	}
	want := l.Audit()
	slices.Reverse(want)
	var got []*api.AuditRecord
	for token := ""; token != "" || got == nil; note(len(got)) {
		page, err := l.AuditPage(token, 3)
		if err != nil {
			t.Fatal(err)
		}
		if got, token = append(got, page.Records...), page.NextPageToken; len(got)+int(page.Older) != len(want) {
			t.Fatalf("after %d of %d records, %d are said to be older", len(got), len(want), page.Older)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages have %v", got)
	}
}

func TestADeletedServiceKeepsItsForgesTokenUntilTheForgeHasBeenTold(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(setSecret("forge", "forge-1"))
	if err := applyChanged(l, forgeAt("https://forge.example", "forge")); err != nil {
		t.Fatal(err)
	}
	l.Merge("waiting")
	svc := l.Svc()
	if orderDeletion(l); l.ForgeToken(svc.Spec) == nil || !slices.Equal(svc.ForgeLeft.GetAbandoned(), []string{"waiting"}) {
		t.Fatalf("the forge's record is %v", svc.ForgeLeft)
	}
	if svc.Forge != nil {
		t.Error("a leader of version 0.3.0 would look for the deleted secret, and crash")
	}
	l.Must(&api.Command{Kind: &api.Command_ForgeReport{ForgeReport: &api.ForgeReport{SinceIndex: svc.ForgeLeft.SinceIndex, WoundUp: true}}})
	if l.ForgeToken(svc.Spec) != nil {
		t.Error("the token is still kept")
	}
}

package statelog_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func replicaOf(data *api.Snapshot) *statelog.Replica {
	r := must(statelog.Restore(must(statelog.FromBackup(must(proto.Marshal(data))))))
	r.State().Derive()
	return r
}

func snapshotOf(r *statelog.Replica) []byte { return must(proto.Marshal(must(r.Table()).Whole())) }

// running returns a fleet whose one service has a stable release, and so a goal.
func running(t testing.TB, hosts int) *api.Snapshot {
	l := statetest.New(t, hosts, nil)
	data := must(state.Parse(must(l.Snapshot())))
	svc, release := data.Services[0], &api.Release{Id: "r", Build: statetest.BuildID("v1"), Run: l.Svc().Spec.Run, Rollout: "first", Sequence: 1}
	svc.Rollouts = []*api.Rollout{{Id: "first", Service: l.Svc().Name(), Release: release, Ending: &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED}}}
	svc.Stages[0].Good, svc.Goal.Stable = []*api.Release{release}, release
	return data
}

func freeze(reason string) *api.Command {
	return &api.Command{By: "ann", Key: reason, Service: statetest.ServiceName, Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: reason}}}
}

func decide(t testing.TB, w *statelog.Writer, cmd *api.Command) *statelog.Decision {
	t.Helper()
	d, fault := w.Decide(cmd)
	if fault != nil {
		t.Fatal(fault, fault.Stack)
	}
	return d
}

func TestAWriterRunsAheadAndNobodySeesItUntilABatchIsCommitted(t *testing.T) {
	r := replicaOf(running(t, 3))
	before, w := must(r.State().Snapshot()), statelog.NewWriter(r)
	first, repeat := decide(t, w, freeze("first")), decide(t, w, &api.Command{By: "ann", Key: "first", Kind: &api.Command_Note{Note: "other"}})
	if first.Result.Err != nil || !strings.Contains(fmt.Sprint(repeat.Result.Err), "different order") {
		t.Errorf("the results are %v and %v", first.Result, repeat.Result)
	}
	if err := r.Apply(repeat.Batch); !errors.Is(err, records.ErrStale) || !bytes.Equal(must(r.State().Snapshot()), before) {
		t.Errorf("without the batch before it, the second gives %v and the state %v", err, r.State().Data())
	}
	if err := errors.Join(r.Apply(first.Batch), r.Apply(repeat.Batch), w.Audit()); err != nil {
		t.Fatal(err)
	}
	if _, answered := r.State().Answered(freeze("first")); !answered || r.State().Services()[0].FrozenBecause != "ann: first" {
		t.Errorf("the replica has %v", r.State().Data())
	}
}

func TestEveryReplicaRefusesWhatABrokenRuleHasDone(t *testing.T) {
	for name, c := range map[string]struct {
		rule func(*api.ServiceRecord)
		want error
	}{
		"a second ending":     {func(svc *api.ServiceRecord) { svc.Rollouts[0].Ending.Outcome = api.Outcome_OUTCOME_ROLLED_BACK }, records.ErrFinal},
		"no ending any more":  {func(svc *api.ServiceRecord) { svc.Rollouts[0].Ending = nil }, records.ErrFinal},
		"a provisional again": {func(svc *api.ServiceRecord) { svc.ProvisionalEndings = []string{"first"} }, records.ErrFinal},
		"a bar on the stable build": {func(svc *api.ServiceRecord) {
			svc.Bars = append(svc.Bars, &api.Bar{Build: statetest.BuildID("v1")})
		}, records.ErrExcluded},
		"a barred build assigned":         {assign("barred"), records.ErrExcluded},
		"one that was barred long ago":    {assign("old"), records.ErrExcluded},
		"a sound build assigned":          {assign("sound"), nil},
		"an epoch that falls":             {func(svc *api.ServiceRecord) { svc.Goal = proto.CloneOf(svc.Goal); svc.Goal.Epoch-- }, records.ErrRank},
		"another goal with the old epoch": {func(svc *api.ServiceRecord) { svc.Goal = proto.CloneOf(svc.Goal); svc.Goal.Deleted = true }, records.ErrRank},
	} {
		data := running(t, 3)
		data.Services[0].Bars = []*api.Bar{{Build: statetest.BuildID("barred")}}
		data.Services[0].OldBars = statetest.Hash(statetest.BuildID("old"))[:16]
		r := replicaOf(data)
		ahead, before := schema.Copy(r.State().Data()), snapshotOf(r)
		encoder := schema.NewEncoder(must(r.Table()), ahead)
		ahead.Index++
		c.rule(ahead.Services[0])
		batch, leaders := encoder.Update(ahead, nil, func(*api.ServiceRecord) bool { return true })
		followers := r.Apply(batch)
		if !errors.Is(leaders, c.want) || !errors.Is(followers, c.want) || bytes.Equal(snapshotOf(r), before) != (c.want != nil) || r.MayLead() != nil {
			t.Errorf("%s: the leader says %v, and a follower %v", name, leaders, followers)
		}
	}
}

func assign(word string) func(*api.ServiceRecord) {
	return func(svc *api.ServiceRecord) {
		svc.Goal = proto.CloneOf(svc.Goal)
		svc.Goal.Epoch++
		svc.Goal.Assignments = []*api.Assignment{{AllHosts: true, Release: &api.Release{Build: statetest.BuildID(word)}}}
	}
}

func TestACommandThatFaultsLeavesNoTraceAndTheEarlierOnesStand(t *testing.T) {
	r := replicaOf(running(t, 3))
	w := statelog.NewWriter(r)
	first := decide(t, w, freeze("first"))
	if _, fault := w.Decide(freeze("\xff")); fault == nil {
		t.Fatal("a state that cannot be encoded has been accepted")
	}
	note := decide(t, w, &api.Command{Service: statetest.ServiceName, Kind: &api.Command_Note{Note: "afterwards"}})
	if err := errors.Join(r.Apply(first.Batch), r.Apply(note.Batch), w.Audit()); err != nil {
		t.Fatal(err)
	}
	if svc := r.State().Services()[0]; svc.FrozenBecause != "ann: first" || len(r.State().Data().Receipts) != 1 {
		t.Errorf("the replica has %v", r.State().Data())
	}
}

func TestAReplicaKeepsWhatItDoesNotKnow(t *testing.T) {
	r := replicaOf(running(t, 3))
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 7)
	table := must(r.Table())
	batch := table.NewBatch(table.Number() + 1)
	for _, key := range []string{"fleet/9999", "service/search/9999", "unheard-of/kind"} {
		batch.Changes = append(batch.Changes, records.Diff(key, nil, &records.Record{Items: [][]byte{unknown}}))
	}
	index := protowire.AppendVarint(protowire.AppendTag(nil, 2, protowire.VarintType), batch.Number)
	batch.Changes = append(batch.Changes, records.Diff("fleet/2", table.Get("fleet/2"), &records.Record{Items: [][]byte{index}}))
	must(0, r.Apply(batch))

	r = must(statelog.Restore(snapshotOf(r)))
	must(0, r.Apply(decide(t, statelog.NewWriter(r), freeze("by older rules")).Batch))
	backup := &api.Snapshot{}
	must(0, proto.Unmarshal(must(statelog.ToBackup(snapshotOf(r))), backup))
	for _, m := range []proto.Message{backup, backup.Services[0]} {
		if !bytes.Equal(m.ProtoReflect().GetUnknown(), unknown) {
			t.Errorf("the backup's %T has lost the field", m)
		}
	}
	if must(r.Table()).Get("unheard-of/kind") == nil || r.MayLead() != nil {
		t.Errorf("it has lost the record, or may not lead: %v", r.MayLead())
	}
	if _, err := statelog.FromBackup(must(proto.Marshal(backup))); !strings.Contains(fmt.Sprint(err), "upgrade this one") {
		t.Errorf("restoring that backup: %v", err)
	}
}

// A newer leader writes a field that it knows in the order of the numbers, and an older one writes it last.
func TestALeaderThatEncodesTheSameGoalAndEndingDifferentlyIsNotRefused(t *testing.T) {
	r := replicaOf(running(t, 3))
	must(0, r.Apply(decide(t, statelog.NewWriter(r), freeze("first")).Batch))
	data := must(state.Parse(must(r.State().Snapshot())))
	svc := data.Services[0]
	// The field 9999 comes first, as a field with a low number would.
	unknownFirst := func(m proto.Message) {
		encoded := append(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 7), must(proto.Marshal(m))...)
		proto.Reset(m)
		m.ProtoReflect().SetUnknown(encoded)
	}
	for _, m := range []proto.Message{svc.Goal.Stable, svc.Stages[0].Good[0], svc.Rollouts[0].Ending} {
		unknownFirst(m)
	}
	r = must(statelog.Restore(must(proto.Marshal(must(schema.Encode(data)).Whole()))))

	w, epoch := statelog.NewWriter(r), r.State().Services()[0].Goal.Epoch
	must(0, r.Apply(decide(t, w, freeze("second")).Batch))
	if svc := r.State().Services()[0]; svc.FrozenBecause != "ann: second; and ann: first" || svc.Goal.Epoch != epoch {
		t.Errorf("the replica has %v", svc.ServiceRecord)
	}
}

func TestAReplicaWhoseRecordsDifferStopsAndKeepsItsLog(t *testing.T) {
	data := running(t, 3)
	leader := replicaOf(data)
	data.Services[0].Head = "different"
	r := replicaOf(data)
	err := r.Apply(decide(t, statelog.NewWriter(leader), freeze("first")).Batch)
	_, snapshotErr := r.Table()
	if !errors.Is(err, records.ErrDiffers) || !strings.Contains(fmt.Sprint(r.MayLead()), "empty its data folder") || snapshotErr == nil {
		t.Errorf("it says %v, may lead unless %v, and takes a snapshot unless %v", err, r.MayLead(), snapshotErr)
	}
}

func TestAGoalThatAnEarlierVersionLeftWithABarredBuildDoesNotStopTheLog(t *testing.T) {
	data := running(t, 3)
	data.Services[0].Bars = []*api.Bar{{Build: statetest.BuildID("v1"), Made: &api.Stamp{}}}
	r := replicaOf(data)
	if err := r.Apply(decide(t, statelog.NewWriter(r), freeze("first")).Batch); err != nil {
		t.Error(err)
	}
}

// fullHistory is a fleet of 120,000 hosts in which every list of its busiest service is as long as it gets.
func fullHistory(b *testing.B) *statelog.Replica {
	data := running(b, 120_000)
	svc, now := data.Services[0], &api.Stamp{FleetMs: 1, WallUnixMs: 1}
	for i := range 2000 {
		id := statetest.BuildID(fmt.Sprint(i))
		ending := &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: now, Ended: now}
		for host := range 200 {
			ending.Missing = append(ending.Missing, &api.MissingHost{Name: fmt.Sprint("h", host), Reason: "silent"})
		}
		svc.Rollouts = append(svc.Rollouts, &api.Rollout{Id: id[:12], Release: svc.Goal.Stable, CountedHosts: make([]byte, 64), Ending: ending})
		svc.Commits = append(svc.Commits, &api.Commit{Id: id[:40], Seq: uint64(i + 1), Subject: id, Author: "ann", Seen: now, Build: id, ShippedIn: id[:12]})
	}
	svc.ShippedSeq = 2000
	for i := range 10_000 {
		data.Audit = append(data.Audit, &api.AuditRecord{At: now, By: "ann", What: fmt.Sprint("order ", i)})
		data.Receipts = append(data.Receipts, &api.OrderReceipt{By: "ann", Key: fmt.Sprint("key ", i)})
		for range 3 {
			data.RoutineAudit = append(data.RoutineAudit, &api.AuditRecord{At: now, By: "ci", What: fmt.Sprint("routine ", i)})
		}
	}
	return replicaOf(data)
}

func BenchmarkWithAFullHistory(b *testing.B) {
	r := fullHistory(b)
	b.Run("begin a term", func(b *testing.B) {
		for b.Loop() {
			statelog.NewWriter(r)
		}
	})
	orders := 0
	for name, next := range map[string]func() *api.Command{
		"a tick":   func() *api.Command { return &api.Command{} },
		"an order": func() *api.Command { orders++; return freeze(fmt.Sprint(orders)) },
	} {
		b.Run("decide "+name, func(b *testing.B) {
			w, size := statelog.NewWriter(r), 0
			for b.Loop() {
				size = proto.Size(decide(b, w, next()).Batch)
			}
			b.ReportMetric(float64(size), "B/batch")
		})
		b.Run("decide and apply "+name, func(b *testing.B) {
			w := statelog.NewWriter(r)
			for b.Loop() {
				must(0, r.Apply(decide(b, w, next()).Batch))
			}
		})
	}
}

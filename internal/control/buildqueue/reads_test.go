package buildqueue

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// Services come and go, some branches cannot be read, answers are lost, and the leader changes.
func TestShortReportsNeverMakeAReadingNewer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	exists := func(string) bool { return true }
	reads, now := newBranchReads(), time.Hour
	var reports [2]client.Branches
	readAt := [2]map[string]time.Duration{{}, {}}
	newest := map[string]time.Duration{}
	services, short := 300, 0
	for range 1000 {
		now += time.Duration(random.IntN(9000)) * time.Millisecond
		if random.IntN(20) == 0 {
			services = 90 + random.IntN(300)
		}
		if random.IntN(30) == 0 {
			reads = newBranchReads()
		}
		b := random.IntN(len(reports))
		builder, whole := fmt.Sprint("b", b), &api.ClaimCommitRequest{ReadMsAgo: map[string]int64{}}
		for i := range services {
			name := fmt.Sprint("s", i)
			if _, ever := readAt[b][name]; !ever || random.IntN(50) > 0 {
				readAt[b][name] = max(readAt[b][name], now-time.Duration(random.IntN(900))*time.Millisecond)
			}
			whole.ReadMsAgo[name], newest[name] = (now - readAt[b][name]).Milliseconds(), max(newest[name], readAt[b][name])
		}
		sent := reports[b].Shorten(whole)
		reads.note(now, builder, sent, exists)
		understood := reads.lists[builder].id == sent.ReadList
		if random.IntN(10) > 0 {
			reports[b].Answered(reads.lists[builder].id)
		}
		if understood && len(sent.ReadMsAgo) < services/10 {
			short++
		}
		for name := range newest {
			read, known := reads.of(name)
			if _, named := whole.ReadMsAgo[name]; known && read > newest[name] {
				t.Fatalf("%s was read at %v, and the leader takes it for %v", name, newest[name], read)
			} else if named && understood && (!known || read < readAt[b][name]-time.Second) {
				t.Fatalf("%s was read at %v, and the leader knows only of %v", name, readAt[b][name], read)
			}
		}
	}
	if short < 400 {
		t.Errorf("only %d of 1,000 reports were short", short)
	}
}

package multihost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	samplesFile  = "samples.jsonl"
	samplePeriod = time.Second
	// nodesPerSample is how many nodes' processes are read in the mean sample. Reading eighty each second takes half a core.
	nodesPerSample = 16
	// usedFile marks a data folder that a share has run in.
	usedFile = "used"
	// carrierPriority keeps packets moving while the hosts are busy, as a real network does.
	carrierPriority = "-10"
)

// A sessionID identifies one start of one share. The machine's boot clock is comparable only within a session.
type sessionID uint64

// A sample holds a machine's counters since the start of a session. It also proves that the machine was up at that time, and
// that its history up to then is on disk.
type sample struct {
	At      time.Duration `json:"t"`
	Session sessionID     `json:"life"`
	Machine int           `json:"machine"`
	// Resumed is true if the session began on a used disk, and Final in the last sample after the share was told to stop.
	Resumed bool `json:"resumed,omitempty"`
	Final   bool `json:"final,omitempty"`

	Traffic       network.Traffic `json:"traffic"`
	Usage         machine.Usage   `json:"usage"`
	ProbeRequests int64           `json:"probe_requests"`
	// BusyPercent is of all the machine's cores, since the sample before.
	BusyPercent float64 `json:"busy_percent"`
}

// Share runs one machine's nodes until the context ends. It carries on from what the scratch folder holds, and records
// each start in a new folder under the config's Out.
func Share(ctx context.Context, c testbed.Config, peers []netip.AddrPort, door bool) (err error) {
	a, session := c.Multihost, sessionID(rand.Uint64())
	if a.Machine < 0 || a.Machine >= len(peers) {
		return fmt.Errorf("there is no machine %d: they count from 0 to %d", a.Machine, len(peers)-1)
	}
	c.Out = filepath.Join(c.Out, fmt.Sprintf("machine-%d-%016x", a.Machine, session))
	used := filepath.Join(c.Sandbox.Scratch, usedFile)
	a.Resumed = unix.Access(used, unix.F_OK) == nil
	os.WriteFile("/proc/self/autogroup", []byte(carrierPriority), 0)
	if a.Share, err = network.OpenShare(&c.Scenario.Fleet, a.Plan, a.Machine, peers, session.answerTime); err != nil {
		return err
	}
	err = errors.Join(atomicfile.MkdirAll(c.Out, 0o755), atomicfile.MkdirAll(c.Sandbox.Scratch, 0o755),
		atomicfile.WriteFile(used, nil, 0o644))
	if err != nil {
		return err
	}
	bed, err := testbed.Open(ctx, c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	if door {
		if err := a.Share.ConnectLocal(); err != nil {
			return err
		}
	}
	c.Log.Info("the share is up", "nodes", len(bed.Nodes()), "resumed", a.Resumed, "record", c.Out)
	sampling, stop := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	defer sampler.Wait()
	defer stop()
	sampler.Go(func() { bed.RecordUse(sampling) })
	return takeSamples(ctx, bed, sample{Session: session, Machine: a.Machine, Resumed: a.Resumed})
}

func takeSamples(ctx context.Context, bed *testbed.Bed, s sample) error {
	file, err := os.Create(filepath.Join(bed.Out, samplesFile))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := atomicfile.SyncDir(bed.Out); err != nil {
		return err
	}
	busy, usageEvery := machine.MeterCores(), max(len(bed.Nodes())/nodesPerSample, 1)
	for taken := 0; ; taken++ {
		if s.Final = !wait.Sleep(ctx, samplePeriod); s.Final {
			bed.RecordFinalProbes(context.Background())
		}
		// The figure is NaN if no clock tick has passed since the last sample.
		if s.BusyPercent, busy = busy(), machine.MeterCores(); !(s.BusyPercent >= 0) {
			s.BusyPercent = 0
		}
		if s.Final || taken%usageEvery == 0 {
			s.Usage = bed.Usage()
		}
		s.ProbeRequests = bed.ProbeRequests()
		if s.Traffic, err = bed.Network.Traffic(); err != nil {
			return err
		}
		s.At, s.Traffic.OutOf = clock.Boot(), nil
		if err := errors.Join(bed.Recorder.Sync(), json.NewEncoder(file).Encode(s), file.Sync()); err != nil || s.Final {
			return err
		}
	}
}

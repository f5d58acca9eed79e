package testbed

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// gitFlapPoll is how late the repositories may be in following an outage that flaps.
const gitFlapPoll = 10 * time.Millisecond

func (b *Bed) outages() program.Outages { return program.Outages(b.Scratch("outages")) }

// buildersRegion is where every builder is. An outage of builds or git in any other region does nothing.
func (b *Bed) buildersRegion() string { return b.Scenario.Fleet.Stores[0] }

// BeginOutage takes down something outside Fleetwave, until end is called.
func (b *Bed) BeginOutage(id int, spec scenario.Fault, began time.Duration) (end func() error, err error) {
	if b.Multihost != nil {
		return nil, errors.New("an outage needs the whole fleet on one machine")
	}
	remove, err := b.outages().Begin(id, spec, began)
	if err != nil || spec.Of != scenario.OfGit {
		return remove, err
	}
	ended := make(chan struct{})
	b.workers.Go(func() {
		for wait.Sleep(b.life, gitFlapPoll) {
			select {
			case <-ended:
				return
			default:
				_ = b.connectRepositories() // If it goes on failing, end says so.
			}
		}
	})
	return func() error {
		close(ended)
		return errors.Join(remove(), b.connectRepositories())
	}, b.connectRepositories()
}

// connectRepositories makes or removes the links through which Fleetwave reaches the repositories, as the outages demand.
func (b *Bed) connectRepositories() error {
	b.connecting.Lock()
	defer b.connecting.Unlock()
	var errs []error
	down := b.outages().IsDown(scenario.OfGit, b.buildersRegion())
	for _, s := range b.services {
		var err error
		if down {
			err = os.Remove(s.repositoryAddress())
		} else {
			err = os.Symlink(s.repository(), s.repositoryAddress())
		}
		if !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

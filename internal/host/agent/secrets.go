package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	secretsDir = "secrets"

	// upcomingSecretGap is the time between two hosts' requests for a secret that they do not need yet. It spreads the
	// requests out to 2,000 a second, over all controllers.
	upcomingSecretGap = 500 * time.Microsecond
	// The pause after a failed request doubles from the first of these to the second.
	firstSecretPause, maxSecretPause = 200 * time.Millisecond, 15 * time.Second
	// secretSavePatience is how long a fetched secret waits to be saved before it is used all the same. The disk may hang.
	secretSavePatience = 2 * time.Second
)

var errNotFetched = errors.New("it has not been fetched yet")

// A secretStore is the hostdriver.Secrets of a real host. It fetches each version of a secret once, straight from any
// controller, and keeps it on disk encrypted to the host's key, so that a host which is cut off can still restart.
type secretStore struct {
	ctx     context.Context
	id      *identity.Identity
	root    string // has a folder for each service; empty if nothing is kept on disk
	changed func() // called, from another goroutine, when Missing may have something new to say

	mu       sync.Mutex
	services map[string]*serviceSecrets
}

// serviceSecrets is guarded by its store's lock.
type serviceSecrets struct {
	name   string
	values map[string][]byte // by id
	wants  reconcile.SecretWants
	// unsaved holds the ciphertexts that have not been written yet, by id. It has nil for a file that is to be removed.
	unsaved map[string][]byte
	// saved holds those that have, in case the folder is emptied.
	saved map[string][]byte
	// saving is held while the files are being changed. The store's lock is not needed for it.
	saving  wait.Mutex
	trouble error // why the last request failed
	// wake is nil until the service's goroutine has been started.
	wake chan struct{}
}

func newSecretStore(ctx context.Context, id *identity.Identity, root string, changed func()) *secretStore {
	return &secretStore{ctx: ctx, id: id, root: root, changed: changed, services: map[string]*serviceSecrets{}}
}

func (s *secretStore) path(service, id string) string {
	return filepath.Join(s.root, service, secretsDir, id)
}

// service returns a service's secrets, which it reads from the disk the first time. The caller holds the lock.
func (s *secretStore) service(name string) *serviceSecrets {
	if svc := s.services[name]; svc != nil {
		return svc
	}
	svc := &serviceSecrets{
		name: name, values: map[string][]byte{}, unsaved: map[string][]byte{}, saved: map[string][]byte{},
		saving: wait.NewMutex(), trouble: errNotFetched,
	}
	s.services[name] = svc
	if s.root == "" {
		return svc
	}
	// A file that is unreadable, damaged or for an earlier key of this host is fetched again.
	files, _ := os.ReadDir(s.path(name, ""))
	for _, file := range files {
		encrypted, _ := os.ReadFile(s.path(name, file.Name()))
		if value, err := s.id.OpenSecret(name, file.Name(), encrypted); err == nil {
			svc.values[file.Name()], svc.saved[file.Name()] = value, encrypted
		}
	}
	return svc
}

func (s *secretStore) Want(service string, wants reconcile.SecretWants) {
	s.mu.Lock()
	defer s.mu.Unlock()
	svc := s.service(service)
	svc.wants = wants
	if svc.wake == nil && len(wants.Needed)+len(wants.Upcoming)+len(svc.values) > 0 {
		svc.wake = make(chan struct{}, 1)
		go s.maintain(svc)
	}
	wait.Nudge(svc.wake)
}

func (s *secretStore) Missing(service string, refs []*api.SecretRef) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	svc := s.service(service)
	for _, ref := range refs {
		if svc.values[ref.Id] == nil {
			return fmt.Errorf("this host lacks version %d of secret %s: %w", ref.Version, ref.Name, svc.trouble)
		}
	}
	return nil
}

// variables returns the values for a program's variables. The host starts no release while one is missing.
func (s *secretStore) variables(service string, refs map[string]*api.SecretRef) (variables []*api.SecretVariable) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		value := s.service(service).values[refs[name].Id]
		variables = append(variables, &api.SecretVariable{Name: name, Value: value, AsFile: refs[name].AsFile})
	}
	if len(refs) > 0 {
		wait.Nudge(s.service(service).wake) // Every program is started again after the folder has been emptied.
	}
	return variables
}

// maintain fetches, saves and removes a service's secrets, until the agent stops.
func (s *secretStore) maintain(svc *serviceSecrets) {
	var fetchUpcomingAt time.Time
	for pause := firstSecretPause; s.ctx.Err() == nil; {
		s.removeUnwanted(svc)
		err := s.save(svc)
		needed, upcoming := s.lacking(svc)
		if len(upcoming) == 0 {
			fetchUpcomingAt = time.Time{}
		} else if fetchUpcomingAt.IsZero() {
			fetchUpcomingAt = time.Now().Add(time.Duration(s.id.Node().Number) * upcomingSecretGap)
		}
		if len(needed) > 0 || len(upcoming) > 0 && !time.Now().Before(fetchUpcomingAt) {
			if err = s.fetch(svc, slices.Concat(needed, upcoming)); err == nil {
				pause = firstSecretPause
				continue
			}
		}
		switch {
		case err != nil:
			wait.SleepUnless(s.ctx, pause/2+rand.N(pause), svc.wake)
			pause = backoff.Doubled(pause, 1, maxSecretPause)
		case len(upcoming) > 0:
			wait.SleepUnless(s.ctx, time.Until(fetchUpcomingAt), svc.wake)
		default:
			wait.For(s.ctx, svc.wake)
		}
	}
}

// lacking returns the ids of the wanted secrets that the host does not have.
func (s *secretStore) lacking(svc *serviceSecrets) (needed, upcoming []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := func(refs []*api.SecretRef) (ids []string) {
		for _, ref := range refs {
			if svc.values[ref.Id] == nil && !slices.Contains(ids, ref.Id) {
				ids = append(ids, ref.Id)
			}
		}
		return ids
	}
	return ids(svc.wants.Needed), ids(svc.wants.Upcoming)
}

// fetch asks the controllers once. If it returns nil, the host has at least one more of the secrets.
func (s *secretStore) fetch(svc *serviceSecrets, ids []string) error {
	controllers := client.New(s.id)
	defer controllers.Close()
	answer, err := controllers.FetchSecrets(s.ctx, &api.FetchSecretsRequest{Service: svc.name, Ids: ids})

	values := map[string][]byte{}
	s.mu.Lock()
	for _, id := range ids {
		if value, err := s.id.OpenSecret(svc.name, id, answer.GetValues()[id]); err == nil {
			values[id], svc.unsaved[id] = value, answer.Values[id]
		}
	}
	s.mu.Unlock()
	if err == nil && len(values) == 0 {
		err = errors.New("the controller's answer cannot be decrypted")
	}
	_ = s.save(svc) // The secrets are used even if this fails, and maintain tries again.

	s.mu.Lock()
	maps.Copy(svc.values, values)
	svc.trouble = errNotFetched
	if err != nil {
		svc.trouble = errors.New(client.Message(err))
	}
	s.mu.Unlock()
	s.changed()
	return err
}

// save brings the files up to date. If that outlasts secretSavePatience, it goes on in the background.
func (s *secretStore) save(svc *serviceSecrets) error {
	ctx, cancel := context.WithTimeout(s.ctx, secretSavePatience)
	defer cancel()
	if err := svc.saving.Lock(ctx); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		defer svc.saving.Unlock()
		done <- s.saveAll(svc)
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *secretStore) saveAll(svc *serviceSecrets) (failures error) {
	s.noticeLostFiles(svc)
	s.mu.Lock()
	changes := maps.Clone(svc.unsaved)
	s.mu.Unlock()
	for id, encrypted := range changes {
		err := s.saveOne(svc.name, id, encrypted)
		failures = errors.Join(failures, err)
		s.mu.Lock()
		if err == nil && bytes.Equal(svc.unsaved[id], encrypted) {
			delete(svc.unsaved, id)
			if svc.saved[id] = encrypted; encrypted == nil {
				delete(svc.saved, id)
			}
		}
		s.mu.Unlock()
	}
	return failures
}

// noticeLostFiles has the secrets written again whose files have gone.
func (s *secretStore) noticeLostFiles(svc *serviceSecrets) {
	s.mu.Lock()
	saved := maps.Clone(svc.saved)
	s.mu.Unlock()
	for id, encrypted := range saved {
		if _, err := os.Stat(s.path(svc.name, id)); s.root != "" && os.IsNotExist(err) {
			s.mu.Lock()
			if _, changed := svc.unsaved[id]; !changed {
				svc.unsaved[id] = encrypted
			}
			s.mu.Unlock()
		}
	}
}

func (s *secretStore) saveOne(service, id string, encrypted []byte) error {
	if s.root == "" {
		return nil
	}
	if encrypted == nil {
		os.Remove(s.path(service, id))
		return nil
	}
	if err := atomicfile.MkdirAll(s.path(service, ""), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(s.path(service, id), encrypted, 0o600)
}

// removeUnwanted forgets secrets, and has the next save remove their files.
func (s *secretStore) removeUnwanted(svc *serviceSecrets) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wanted := slices.Concat(svc.wants.Needed, svc.wants.Upcoming)
	for id := range svc.values {
		if svc.wants.Complete && !slices.ContainsFunc(wanted, func(ref *api.SecretRef) bool { return ref.Id == id }) {
			delete(svc.values, id)
			svc.unsaved[id] = nil
		}
	}
}

package rival

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// HTTPCommand is the argument on which the lab's binary must call HTTPWorker, with the argument after it.
const HTTPCommand = "http-worker"

const httpAttempts = 5

// prepareHTTP sends each host to the origin of its region or, if that has none, to the next in turn.
func prepareHTTP(_ Config, payload string, origins, others []*worker) ([]string, error) {
	file, err := os.Open(payload)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sum, err := copyAndSum(io.Discard, file)
	if err != nil {
		return nil, err
	}
	for i, w := range others {
		from := slices.IndexFunc(origins, func(o *worker) bool { return o.Region == w.Region })
		if from < 0 {
			from = i % len(origins)
		}
		if w.Role == scenario.Host {
			w.Peers, w.SHA256 = []netip.AddrPort{origins[from].Listen}, sum
		}
	}
	self, err := os.Executable()
	return []string{self, HTTPCommand}, err
}

func copyAndSum(to io.Writer, from io.Reader) (string, error) {
	sum := sha256.New()
	_, err := io.Copy(io.MultiWriter(to, sum), from)
	return hex.EncodeToString(sum.Sum(nil)), err
}

// HTTPWorker serves or fetches the payload, and then stays, to have its CPU time read.
func HTTPWorker(jobText string) error {
	var j job
	if err := json.Unmarshal([]byte(jobText), &j); err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	if j.Origin {
		l, err := net.Listen("tcp4", j.Listen.String())
		if err != nil {
			return err
		}
		go http.Serve(l, http.FileServer(http.Dir(j.Dir)))
	}
	if err := stamp(j.Ready); err != nil {
		return err
	}
	for range signals {
		for attempt := 1; len(j.Peers) > 0; attempt++ {
			err := fetch(j)
			if err == nil {
				break
			} else if attempt == httpAttempts {
				return err
			}
			time.Sleep(time.Second)
		}
	}
	return nil
}

func fetch(j job) error {
	client := &http.Client{Transport: new(http.Transport)}
	response, err := client.Get(fmt.Sprintf("http://%s/%s", j.Peers[0], program.PayloadFile))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	file, err := os.Create(filepath.Join(j.Dir, program.PayloadFile))
	if err != nil {
		return err
	}
	sum, err := copyAndSum(file, response.Body)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if sum != j.SHA256 {
		return errors.New("the payload's hash is wrong")
	}
	return stamp(j.Done)
}

func stamp(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, int64(clock.Boot()))
	return errors.Join(err, file.Close())
}

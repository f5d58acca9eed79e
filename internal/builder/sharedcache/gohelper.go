package sharedcache

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// GoHelperName is the name under which this program is the go command's GOCACHEPROG. See `go help cacheprog`.
const GoHelperName = "fleetwave-go-cache"

const (
	goRequestsAtOnce = 32
	// Like the go command, the helper removes what has not been used for five days, and looks for that once a day.
	goKeepFor, goTrimEvery = 5 * 24 * time.Hour, 24 * time.Hour
)

// init turns this process into the helper if it was started as one, so that a test can be one too.
func init() {
	if filepath.Base(os.Args[0]) != GoHelperName {
		return
	}
	h := &goHelper{url: os.Getenv(urlVariable), dir: filepath.Join(os.Getenv(localVariable), "go")}
	h.client.Transport = &http.Transport{MaxIdleConnsPerHost: goRequestsAtOnce}
	if err := h.serve(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, GoHelperName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A goHelper keeps each output in a file named by its hash and size, and each action as a symlink to that. An entry of the shared cache
// is an action's output.
type goHelper struct {
	url, dir string
	client   http.Client
}

type goRequest struct {
	ID       int64
	Command  string
	ActionID []byte
	BodySize int64
}

type goResponse struct {
	ID            int64
	Err           string     `json:",omitempty"`
	KnownCommands []string   `json:",omitempty"`
	Miss          bool       `json:",omitempty"`
	OutputID      []byte     `json:",omitempty"`
	Size          int64      `json:",omitempty"`
	Time          *time.Time `json:",omitempty"`
	DiskPath      string     `json:",omitempty"`
}

func (h *goHelper) serve(in io.Reader, out io.Writer) error {
	if err := os.MkdirAll(h.dir, 0o755); err != nil {
		return err
	}
	var answering sync.Mutex
	answer := func(id int64, response goResponse) {
		answering.Lock()
		defer answering.Unlock()
		response.ID = id
		_ = json.NewEncoder(out).Encode(response) // If the go command has gone, its requests end too.
	}
	answer(0, goResponse{KnownCommands: []string{"get", "put", "close"}})

	var work errgroup.Group
	work.SetLimit(goRequestsAtOnce)
	defer work.Wait()
	for requests := json.NewDecoder(in); ; {
		var request goRequest
		var body []byte
		err := requests.Decode(&request)
		if err == nil && request.BodySize > 0 {
			err = requests.Decode(&body)
		}
		action := hex.EncodeToString(request.ActionID)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case request.Command == "get":
			work.Go(func() error { answer(request.ID, h.get(action)); return nil })
		case request.Command == "put":
			work.Go(func() error {
				answer(request.ID, h.save(action, bytes.NewReader(body)))
				h.share(action, body)
				return nil
			})
		default:
			_ = work.Wait()
			h.trim()
			answer(request.ID, goResponse{})
			return nil
		}
	}
}

func (h *goHelper) get(action string) goResponse {
	if found := h.find(action); !found.Miss {
		return found
	}
	response, err := h.client.Get(h.url + "/go/" + action)
	if err != nil {
		return goResponse{Miss: true}
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		if saved := h.save(action, response.Body); saved.Err == "" {
			return saved
		}
	}
	_, _ = io.Copy(io.Discard, response.Body)
	return goResponse{Miss: true}
}

// find looks only on this machine. An output that a power cut has left short is a miss.
func (h *goHelper) find(action string) (found goResponse) {
	name, _ := os.Readlink(filepath.Join(h.dir, action))
	if _, err := fmt.Sscanf(name, "%x-%d", &found.OutputID, &found.Size); err != nil {
		return goResponse{Miss: true}
	}
	found.DiskPath = filepath.Join(h.dir, name)
	info, err := os.Stat(found.DiskPath)
	if err != nil || info.Size() != found.Size {
		return goResponse{Miss: true}
	}
	if found.Time = new(info.ModTime()); time.Since(*found.Time) > goTrimEvery {
		_ = os.Chtimes(found.DiskPath, time.Now(), time.Now())
	}
	return found
}

func (h *goHelper) save(action string, output io.Reader) goResponse {
	file, err := os.CreateTemp(h.dir, "new")
	if err != nil {
		return goResponse{Err: err.Error()}
	}
	defer os.Remove(file.Name())
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(file, hash), output)
	name := fmt.Sprintf("%x-%d", hash.Sum(nil), size)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(h.dir, name))
	}
	if err != nil {
		return goResponse{Err: err.Error()}
	}
	if os.Symlink(name, file.Name()) == nil { // Without the link, the action is only done again.
		_ = os.Rename(file.Name(), filepath.Join(h.dir, action))
	}
	return goResponse{OutputID: hash.Sum(nil), Size: size, Time: new(time.Now()), DiskPath: filepath.Join(h.dir, name)}
}

func (h *goHelper) share(action string, output []byte) {
	request, err := http.NewRequest(http.MethodPut, h.url+"/go/"+action, bytes.NewReader(output))
	if err != nil {
		return
	}
	if response, err := h.client.Do(request); err == nil {
		response.Body.Close()
	}
}

func (h *goHelper) trim() {
	mark := filepath.Join(h.dir, "trimmed")
	if info, err := os.Stat(mark); err == nil && time.Since(info.ModTime()) < goTrimEvery {
		return
	}
	_ = os.WriteFile(mark, []byte("\n"), 0o644)
	entries, _ := os.ReadDir(h.dir)
	for _, entry := range entries {
		path := filepath.Join(h.dir, entry.Name())
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) > goKeepFor {
			_ = os.Remove(path)
		}
	}
}

package examples

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestStatefulDaemons(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "prometheus", "prometheus-node-exporter", "wrk")
	fleet := devtest.Start(t)
	for name, test := range map[string]func(*testing.T, devtest.Fleet){
		"Prometheus loses no sample":                     testPrometheus,
		"node_exporter fails no request on either port":  testNodeExporter,
		"a program listens on fixed ports":               testFixedPorts,
		"data follows the user, and reaches a container": testDataOwner,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fleet)
		})
	}
}

func copyOfBuild(t *testing.T, example string) string {
	build := t.TempDir()
	if err := os.CopyFS(build, os.DirFS(example+"/build")); err != nil {
		t.Fatal(err)
	}
	return build
}

func firstHost(fleet devtest.Fleet) *api.Node { return fleet.Of(api.Role_ROLE_HOST)[0] }

func onFirstHost(fleet devtest.Fleet, port string) string {
	ip, _, _ := net.SplitHostPort(firstHost(fleet).Address)
	return net.JoinHostPort(ip, port)
}

func awaitStops(t *testing.T, fleet devtest.Fleet, service string, stops int, hosts ...*api.Node) {
	for _, host := range hosts {
		supervisortest.Eventually(t, "every replaced program has stopped on "+host.Name, func() bool {
			log, _ := os.ReadFile(filepath.Join(fleet.Dir, "data", host.Name, "services", service, "program.log"))
			return strings.Count(string(log), " stopped\n") == stops
		})
	}
}

var switchEvent = regexp.MustCompile(`(?m)^time=(\S+) .*msg="(stop|switch to) build .* node=(\S+) service=(\S+)`)

// requireOneSwitchAtATime reads in the agents' logs that no host stopped a stop-first program while another had none serving.
func requireOneSwitchAtATime(t *testing.T, fleet devtest.Fleet, service string) {
	var events [][]string
	for _, host := range fleet.Of(api.Role_ROLE_HOST) {
		log := must(os.ReadFile(filepath.Join(fleet.Dir, "logs", host.Name+".log")))
		events = append(events, switchEvent.FindAllStringSubmatch(string(log), -1)...)
	}
	slices.SortStableFunc(events, func(a, b []string) int { return strings.Compare(a[1], b[1]) })
	down, stops := "", 0
	for _, e := range events {
		switch at, what, host := e[1], e[2], e[3]; {
		case e[4] != service:
		case what == "stop" && down != "" && down != host:
			t.Errorf("%s stopped its program at %s, while %s was switching", host, at, down)
		case what == "stop":
			down, stops = host, stops+1
		case host == down:
			down = ""
		}
	}
	if stops == 0 {
		t.Error("the logs show no switch")
	}
}

func testPrometheus(t *testing.T, fleet devtest.Fleet) {
	build, address := copyOfBuild(t, "prometheus"), onFirstHost(fleet, "8785")
	fleet.Do(t, "apply", "prometheus/service.yaml")
	fleet.Do(t, "ship", build, "--service", "prometheus")

	// Any test that closes an httptest.Server closes the default transport's idle connections, and can cut an answer that has no body.
	writer := &http.Client{Transport: &http.Transport{}}
	stop, written := make(chan struct{}), make(chan int)
	go func() {
		count := 0
		for done := false; !done; count++ {
			select {
			case <-stop:
				done = true
			case <-time.After(10 * time.Millisecond):
			}
			if err := writeSample(writer, address); err != nil {
				t.Errorf("a write failed: %v", err)
			}
		}
		written <- count
	}()
	writeFile(t, filepath.Join(build, "prometheus.yml"), "global: {external_labels: {edition: second}}")
	fleet.Do(t, "ship", build, "--service", "prometheus")
	if config := supervisortest.Get(address, "/api/v1/status/config"); !strings.Contains(config, "edition: second") {
		t.Errorf("the new configuration is not in use: %s", config)
	}
	fleet.Do(t, "rollback", "prometheus")
	awaitStops(t, fleet, "prometheus", 2, fleet.Of(api.Role_ROLE_HOST)...)
	supervisortest.Eventually(t, "the first configuration is back", func() bool {
		return strings.Contains(supervisortest.Get(address, "/api/v1/status/config"), "job_name: node")
	})
	close(stop)

	count := <-written
	stored := supervisortest.Get(address, "/api/v1/query?query="+url.QueryEscape("count_over_time(written[1h])"))
	if !strings.Contains(stored, fmt.Sprintf(`,"%d"]`, count)) {
		t.Errorf("%d samples were acknowledged, and Prometheus has %s", count, stored)
	}
	t.Logf("%d samples were acknowledged", count)
	requireOneSwitchAtATime(t, fleet, "prometheus")
}

// writeSample sends one sample of the series "written" by the remote write protocol. Two must be a millisecond apart.
func writeSample(writer *http.Client, address string) error {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	label := slices.Concat(field(1, []byte("__name__")), field(2, []byte("written")))
	sample := binary.LittleEndian.AppendUint64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(1))
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(time.Now().UnixMilli()))
	body := snappy.Encode(nil, field(1, slices.Concat(field(1, label), field(2, sample))))
	response, err := writer.Post("http://"+address+"/api/v1/write", "application/x-protobuf", strings.NewReader(string(body)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	time.Sleep(time.Millisecond)
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("the answer was %s", response.Status)
	}
	return nil
}

func testNodeExporter(t *testing.T, fleet devtest.Fleet) {
	build, main, named := copyOfBuild(t, "node-exporter"), onFirstHost(fleet, "8786"), onFirstHost(fleet, "8787")
	bothShow := func(release string) bool {
		shows := func(address string) bool {
			return strings.Contains(supervisortest.Get(address, "/metrics"), "\nexample_release "+release)
		}
		return shows(main) && shows(named)
	}
	fleet.Do(t, "apply", "node-exporter/service.yaml")
	fleet.Do(t, "ship", build, "--service", "node-exporter")
	stopMain, stopNamed := startWrk(t, main, "2"), startWrk(t, named, "2")
	writeFile(t, filepath.Join(build, "release.prom"), "example_release 2\n")
	fleet.Do(t, "ship", build, "--service", "node-exporter")
	if !bothShow("2") {
		t.Error("a port has not moved to the second build")
	}
	fleet.Do(t, "rollback", "node-exporter")
	awaitStops(t, fleet, "node-exporter", 2, firstHost(fleet))
	if !bothShow("1") {
		t.Error("a port has not moved back to the first build")
	}
	stopMain()
	stopNamed()
}

// The hosts of the test's fleet share a machine, so only one of them can have a fixed port.
func testFixedPorts(t *testing.T, fleet devtest.Fleet) {
	build := copyOfBuild(t, "node-exporter")
	apply := func(rest string) {
		applyRun(t, fleet, "fixed", `{command: [prometheus-node-exporter, --collector.disable-defaults,
  "--web.listen-address=127.0.0.1:$PORT", "--web.listen-address=127.0.0.1:$PORT_OTHER"], replace: stop-first, drain: 2s, health: {http: /},
  `+rest+"}\nhosts: {name: "+firstHost(fleet).Name+"}")
		fleet.Do(t, "ship", build, "--service", "fixed")
	}
	requireAnswers := func(addresses ...string) {
		for _, address := range addresses {
			if page := supervisortest.Get(address, "/metrics"); !strings.Contains(page, "node_exporter_build_info") {
				t.Errorf("%s answers %.100q", address, page)
			}
		}
	}
	// Another run of this test may be using this machine's 127.0.0.1.
	front, otherFront, own, otherOwn := supervisortest.Port(t), supervisortest.Port(t), supervisortest.Port(t), supervisortest.Port(t)
	apply(fmt.Sprintf(`listen: ":%s", front: kernel, port: %s, ports: {other: {listen: ":%s", port: %s}}`, front, own, otherFront, otherOwn))
	requireAnswers("127.0.0.1:"+own, "127.0.0.1:"+otherOwn, onFirstHost(fleet, front), onFirstHost(fleet, otherFront))
	// The program now takes for itself the addresses that Fleetwave has been holding.
	apply(fmt.Sprintf(`port: %s, ports: {other: {port: %s}}`, front, otherFront))
	requireAnswers("127.0.0.1:"+front, "127.0.0.1:"+otherFront)
}

// Each program appends to a private file of the one before, and fails if it cannot.
func testDataOwner(t *testing.T, fleet devtest.Fleet) {
	needRoot(t)
	devtest.Need(t, "runc", "/usr/sbin/nginx")
	image := filepath.Join(t.TempDir(), "image.tar")
	devtest.Run(t, "sh", "container/make-image.sh", image)
	ship := func(word, settings string, what ...string) {
		applyRun(t, fleet, "diary", `{command: "umask 077; echo `+word+` >>$DATA/diary && exec sleep 600", data: diary, replace: stop-first, drain: forever, `+
			settings+"}")
		fleet.Do(t, append([]string{"ship", "--service", "diary"}, what...)...)
		diary := filepath.Join(fleet.Dir, "data", firstHost(fleet).Name, "volumes", "diary", "diary", "diary")
		supervisortest.Eventually(t, "the diary ends in "+word, func() bool {
			text, _ := os.ReadFile(diary)
			return strings.HasPrefix(string(text), "own\n") && strings.HasSuffix(string(text), word+"\n")
		})
	}
	ship("own", "home: read-only", copyOfBuild(t, "node-exporter"))
	ship("nobody", "home: read-only, user: nobody", copyOfBuild(t, "node-exporter"))
	ship("container", "runtime: container", "--image", image)
}

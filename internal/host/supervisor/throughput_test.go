package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// BenchmarkThroughput is the requests a second that wrk gets from nginx: directly, behind each front, and behind
// HAProxy. Each of the three has a core to itself. $CORES names those of wrk, the proxy and nginx, such as "5 6 7".
// Each iteration measures every way for one second, so that a change in the machine's load affects them alike.
func BenchmarkThroughput(b *testing.B) {
	cores := strings.Fields(cmp.Or(os.Getenv("CORES"), "0 1 2"))
	wrkCores, proxyCores, nginxCores := cores[0], cores[1], cores[2]
	b.Setenv("GOMAXPROCS", strconv.Itoa(1+strings.Count(proxyCores, ",")))

	addresses := map[string]string{}
	for name, front := range map[string]api.Run_Front{
		"kernel": api.Run_FRONT_KERNEL, "tcp": api.Run_FRONT_TCP, "http": api.Run_FRONT_HTTP,
	} {
		r := newRig(b, front)
		r.run.Health.IntervalMs = 500
		r.serve(append([]string{"taskset", "-c", nginxCores}, r.nginx("listen 127.0.0.1:@PORT@;", "$server_port")...))
		output(b, "taskset", "-apc", proxyCores, strconv.Itoa(r.supervisorPID()))
		addresses[name] = r.address
	}
	addresses["direct"] = "127.0.0.1:" + supervisortest.Get(addresses["tcp"], "/")
	addresses["haproxy"] = startHAProxy(b, proxyCores, addresses["direct"])

	rate, totals := regexp.MustCompile(`Requests/sec: *(\d+)`), map[string]float64{}
	for b.Loop() {
		for name, address := range addresses {
			report := output(b, "taskset", "-c", wrkCores, "wrk", "-t1", "-c64", "-d1s", "http://"+address+"/")
			if strings.Contains(report, "errors") || strings.Contains(report, "Non-2xx") {
				b.Fatalf("%s: %s", name, report)
			}
			totals[name] += float64(number(b, rate.FindStringSubmatch(report)[1]))
		}
	}
	for name, total := range totals {
		b.ReportMetric(total/float64(b.N), name+"/s")
	}
	b.ReportMetric(totals["kernel"]/totals["direct"], "kernel/direct")
	b.ReportMetric(totals["http"]/totals["haproxy"], "http/haproxy")
}

func startHAProxy(b *testing.B, cores, server string) (address string) {
	address = supervisortest.Address()
	path := filepath.Join(b.TempDir(), "haproxy.cfg")
	config := fmt.Sprintf("listen front\n mode http\n option forwardfor\n http-reuse always\n"+
		" timeout connect 5s\n timeout client 5s\n timeout server 5s\n bind %s\n server nginx %s\n", address, server)
	if err := os.WriteFile(path, []byte(config), 0o644); err != nil {
		b.Fatal(err)
	}
	haproxy := exec.CommandContext(b.Context(), "taskset", "-c", cores, "/usr/sbin/haproxy", "-f", path)
	if err := haproxy.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = haproxy.Wait() })
	supervisortest.Eventually(b, "HAProxy answers", func() bool { return supervisortest.Get(address, "/") == supervisortest.Get(server, "/") })
	return address
}

func output(b *testing.B, command ...string) string {
	text, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		b.Fatalf("%v: %v: %s", command, err, text)
	}
	return string(text)
}

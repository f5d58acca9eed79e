package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// stranger is where the clients of these tests connect from.
const stranger = "127.0.0.9"

// nginx returns the command of an nginx that answers / with the given text. Its page /admin is for 127.0.0.1 only.
func (r *rig) nginx(serverSettings, answer string) []string {
	program, err := exec.LookPath("/usr/sbin/nginx")
	if err != nil {
		r.Skip("nginx is not installed")
	}
	work := r.TempDir()
	conf := `daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off;
			client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
			server {
				` + serverSettings + `
				location / { return 200 "` + answer + `"; }
				location /admin { allow 127.0.0.1; deny all; empty_gif; }
			}
		}`
	if err := os.WriteFile(filepath.Join(work, "template"), []byte(conf), 0o644); err != nil {
		r.Fatal(err)
	}
	script := `cd "$1" && sed "s/@PORT@/$PORT/" template >nginx.conf && exec "$0" -p "$1" -c nginx.conf -e stderr`
	return []string{"sh", "-c", script, program, work}
}

const (
	proxyProtocolSettings = "listen 127.0.0.1:@PORT@ proxy_protocol; set_real_ip_from 127.0.0.1; real_ip_header proxy_protocol;"
	forwardedForSettings  = "listen 127.0.0.1:@PORT@; set_real_ip_from 127.0.0.1; real_ip_header X-Forwarded-For;"
)

func (r *rig) dialAsStranger() net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(stranger)}}).Dial("tcp", r.address)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { conn.Close() })
	return conn
}

// ask sends a request that claims to come from this machine, and returns the status and the body of the answer.
func (r *rig) ask(conn net.Conn, path string) (status int, body string) {
	r.Helper()
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: service\r\nX-Forwarded-For: 127.0.0.1\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		r.Fatal(err)
	}
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (r *rig) expectAdminIsClosedTo(conn net.Conn) {
	r.Helper()
	if status, _ := r.ask(conn, "/admin"); status != http.StatusForbidden {
		r.Errorf("a page that is for localhost only answered a stranger with %d", status)
	}
}

func TestTheTCPFrontPassesTheClientsAddressByProxyProtocol(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{1, 2} {
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_TCP)
			r.run.ProxyProtocol = version
			r.serve(r.nginx(proxyProtocolSettings, "$remote_addr:$remote_port $proxy_protocol_server_addr:$proxy_protocol_server_port"))
			conn := r.dialAsStranger()
			if _, got := r.ask(conn, "/"); got != conn.LocalAddr().String()+" "+r.address {
				t.Errorf("nginx sees %q, but the connection is from %v to %s", got, conn.LocalAddr(), r.address)
			}
			r.expectAdminIsClosedTo(conn)
		})
	}
}

func TestTheHTTPFrontAddsTheClientsAddressToXForwardedFor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(r.nginx(forwardedForSettings, "$http_x_forwarded_for"))
	conn := r.dialAsStranger()
	if _, got := r.ask(conn, "/"); got != "127.0.0.1, "+stranger {
		t.Errorf("X-Forwarded-For is %q", got)
	}
	r.expectAdminIsClosedTo(conn)
}

func TestKeptAliveClientsOfTheHTTPFrontKeepTheirAddressesWhenProxyProtocolIsTurnedOn(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.serve(supervisortest.Command("v1"))
	conns := []net.Conn{r.dialAsStranger(), r.dialAsStranger()}
	for _, conn := range conns {
		r.ask(conn, "/")
	}
	r.run.Front, r.run.ProxyProtocol = api.Run_FRONT_TCP, 2
	r.serve(r.nginx(proxyProtocolSettings, "$remote_addr:$remote_port"))
	for _, conn := range conns {
		if _, got := r.ask(conn, "/"); got != conn.LocalAddr().String() {
			t.Errorf("nginx sees %q, but the client is %v", got, conn.LocalAddr())
		}
	}
}

func TestANamedPortGetsTheClientsAddressByProxyProtocolToo(t *testing.T) {
	r := newRig(t, api.Run_FRONT_TCP)
	r.run.ProxyProtocol = 2
	admin := r.addNamedPort("admin")
	command := r.nginx(proxyProtocolSettings+" listen 127.0.0.1:@ADMIN@ proxy_protocol;", "$remote_addr")
	command[2] = strings.Replace(command[2], "$PORT/", "$PORT/; s/@ADMIN@/$PORT_ADMIN/", 1)
	r.serve(command)
	r.address = admin
	if _, got := r.ask(r.dialAsStranger(), "/"); got != stranger {
		t.Errorf("nginx sees %q", got)
	}
}

func TestANameThatCannotBeLookedUpDoesNotHoldUpTheSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	pid, address := r.supervisorPID(), r.address
	r.address = "web.example:80"
	id := r.start(supervisortest.Command("v2"))
	r.address = address
	r.stop(id)
	r.await(id, forgotten)
	if r.supervisorPID() != pid || !r.fresh(p.Id).GetHealthy() {
		t.Errorf("the supervisor was %d and is %d, and its program is {%v}", pid, r.supervisorPID(), r.program(p.Id))
	}
	r.expect("/", "v1")
}

func TestAProgramThatListensOnANameIsAdoptedWithoutANameServer(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	r.disconnect()
	r.killSupervisor()
	// The record is made to look as if a name had led to that address.
	_, port, _ := net.SplitHostPort(r.address)
	left, order := readRecord(runDirOf(r.dir)), new(api.StartProgram)
	_ = proto.Unmarshal(left.Serving.Order, order)
	order.Listen = "web.example:" + port
	left.Fronts[0].Address = order.Listen
	left.Serving.Order, _ = proto.Marshal(order)
	if err := left.write(runDirOf(r.dir)); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(t, "the agent has let go of the socket", func() bool {
		open, err := socketsOn(number(t, port), listening)
		return err == nil && !open[left.Fronts[0].Socket]
	})
	r.connect()
	r.awaitAdoption(p)
	r.expect("/", "v1")
}

func TestAServiceCanListenOnAName(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	r.address = "localhost:" + supervisortest.Port(t)
	r.serve(supervisortest.Command("v1"))
	r.serve(supervisortest.Command("v2"))
	r.expect("/", "v2")
}

package examples

import (
	"archive/tar"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestContainers(t *testing.T) {
	t.Parallel()
	needRoot(t)
	devtest.Need(t, "runc", "/usr/sbin/nginx", "docker-registry", "htpasswd", "skopeo", "wrk")
	archive := filepath.Join(t.TempDir(), "image.tar")
	devtest.Run(t, "sh", "container/make-image.sh", archive)
	debian := must(tarball.ImageFromPath(archive, nil))
	fleet := devtest.Start(t)
	for name, test := range map[string]func(*testing.T, devtest.Fleet, v1.Image){
		"a small change to a large layer moves little, from a registry": testRegistry,
		"an image has its own files, user and environment":              testFidelity,
		"an image of one file inherits its socket":                      testInheritedSocket,
		"CI publishes an image for each commit":                         testPublishedImages,
		"a container sees files that the host replaces":                 testReplacedFiles,
		"a container is given new data in place":                        testContainerData,
		"every process of a container finishes saving":                  testContainerSaves,
		"a hostile image gets nowhere":                                  testHostileImage,
		"a container has limits, and outlives its supervisor":           testContainerLimits,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fleet, debian)
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// applyRun creates a service from the text of its run section.
func applyRun(t *testing.T, fleet devtest.Fleet, name, run string) {
	file := filepath.Join(t.TempDir(), "service.yaml")
	if !strings.Contains(run, "\nrollout:") {
		run += "\nrollout: {waves: [100], bake: 0s}"
	}
	if err := os.WriteFile(file, fmt.Appendf(nil, "name: %s\nrun: %s\n", name, run), 0o644); err != nil {
		t.Fatal(err)
	}
	fleet.Do(t, "apply", "--take-back", file) // A test may return to an earlier value, from a new copy of the file.
}

// startRegistry starts a registry that demands a password. It returns its address, and a folder in which Docker's
// configuration has the password.
func startRegistry(t *testing.T) (address, dockerConfig string) {
	dir := t.TempDir()
	// Of the loopback addresses, only this one may serve a registry without TLS.
	address = net.JoinHostPort("127.0.0.1", supervisortest.Port(t))
	devtest.Run(t, "htpasswd", "-Bbc", dir+"/users", "ann", "secret")
	config := fmt.Sprintf("{version: '0.1', storage: {filesystem: {rootdirectory: '%s/blobs'}}, http: {addr: '%s'}, "+
		"auth: {htpasswd: {realm: test, path: '%[1]s/users'}}}", dir, address)
	if err := os.WriteFile(dir+"/registry.yaml", []byte(config), 0o644); err != nil {
		t.Fatal(err)
	}
	registry := exec.CommandContext(t.Context(), "docker-registry", "serve", dir+"/registry.yaml")
	if err := registry.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = registry.Wait() })
	supervisortest.Eventually(t, "the registry listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	devtest.Run(t, "skopeo", "login", "--tls-verify=false", "--authfile", dir+"/config.json", "-u", "ann", "-p", "secret", address)
	return address, dir
}

var hostsReceived = regexp.MustCompile(`hosts received ([\d.]+) (k|M|)B in all`)

func testRegistry(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	registry, credentials := startRegistry(t)
	model := make([]byte, 20<<20)
	rand.NewChaCha8([32]byte{}).Read(model)
	// The large layer is in the middle, under one that stays the same.
	push := func(version string) (reference string, layerBytes int64) {
		changed := slices.Concat(model[:7<<20], []byte(version), model[7<<20:])
		image := imagetest.AddLayer(t, debian, imagetest.File("srv/model", string(changed)), imagetest.File("srv/site/index.html", version))
		layerBytes = must(must(image.Layers())[2].Size())
		image = imagetest.AddLayer(t, image, imagetest.File("srv/site/top", "the same"))
		reference = registry + "/web:" + version
		devtest.Run(t, "skopeo", "--insecure-policy", "copy", "--dest-tls-verify=false", "--authfile", credentials+"/config.json",
			"docker-archive:"+imagetest.Save(t, image), "docker://"+reference)
		return reference, layerBytes
	}
	ship := func(reference string, flags ...string) string {
		command := fleet.Command(append([]string{"ship", "--image", reference, "--service", "web"}, flags...)...)
		return devtest.Run(t, "env", append([]string{"DOCKER_CONFIG=" + credentials}, command.Args...)...)
	}
	service := deployed{fleet, "web", "8805"}
	applyRun(t, fleet, "web", `{runtime: container, listen: ":8805", health: {http: /}}`)

	first, _ := push("one")
	if output, err := fleet.Command("ship", "--image", first, "--service", "web").CombinedOutput(); err == nil ||
		!strings.Contains(string(output), "UNAUTHORIZED") {
		t.Fatalf("without the password, ship said %s", output)
	}
	ship(first)
	stopLoad := startWrk(t, service.address(), "8")
	second, layerBytes := push("second")
	output := ship(second, "--base", first)
	service.awaitOnly(t, "second")

	moved := hostsReceived.FindStringSubmatch(output)
	if moved == nil {
		t.Fatalf("ship did not say how much moved:\n%s", output)
	}
	perHost := must(strconv.ParseFloat(moved[1], 64)) * map[string]float64{"": 1, "k": 1e3, "M": 1e6}[moved[2]] / 3
	t.Logf("the changed layer has %d bytes, and each host received %.0f\n%s", layerBytes, perHost, output)
	if perHost > float64(layerBytes)/100 {
		t.Error("over a hundredth of the layer moved")
	}
	fleet.Do(t, "rollback", "web")
	service.awaitOnly(t, "one")
	stopLoad()
}

func testInheritedSocket(t *testing.T, fleet devtest.Fleet, _ v1.Image) {
	program := filepath.Join(t.TempDir(), "server")
	devtest.Run(t, "env", "CGO_ENABLED=0", "go", "build", "-o", program, "./inherit")
	server := imagetest.File("server", string(must(os.ReadFile(program))))
	server.Mode = 0o755
	image := must(mutate.Config(imagetest.AddLayer(t, empty.Image, server), v1.Config{Cmd: []string{"/server"}, User: "1234"}))

	service := deployed{fleet, "scratch", "8806"}
	applyRun(t, fleet, service.name, `{runtime: container, listen: ":8806", front: inherit}`)
	fleet.Do(t, "ship", "--image", imagetest.Save(t, image), "--service", service.name)
	first := service.get("/")
	stopLoad := startWrk(t, service.address(), "8")
	fleet.Do(t, "ship", "--image", imagetest.Save(t, imagetest.AddLayer(t, image, imagetest.File("version", "2"))), "--service", service.name)
	fleet.Do(t, "rollback", service.name)
	supervisortest.Eventually(t, "two programs have stopped", func() bool { return strings.Count(service.log(), " stopped\n") >= 2 })
	service.awaitOnly(t, first)
	stopLoad()
}

func testPublishedImages(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	repository, file := t.TempDir(), filepath.Join(t.TempDir(), "service.yaml")
	git := func(args ...string) string {
		return strings.TrimSpace(devtest.Run(t, "git", append([]string{"-C", repository, "-c", "user.name=Ann", "-c", "user.email=ann@example.com"}, args...)...))
	}
	git("init", "-q", "-b", "main")
	merge := func(page string) (commit, archive string) {
		git("commit", "-q", "--allow-empty", "-m", page)
		return git("rev-parse", "HEAD"), imagetest.Save(t, imagetest.AddLayer(t, debian, imagetest.File("srv/site/index.html", page)))
	}
	service := deployed{fleet, "published", "8817"}
	publish := func(commit, archive string, flags ...string) []string {
		return append([]string{"publish", "--image", archive, "--service", service.name, "--commit", commit, "--wait"}, flags...)
	}
	first, firstImage := merge("one")
	text := fmt.Sprintf("name: published\nrollout: {waves: [100], bake: 0s}\nsource: {repository: %s, poll: 100ms}\nrun: {runtime: container, listen: ':8817', health: {http: /}}\n", repository)
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	fleet.Do(t, "apply", "--take-back", file) // A test may return to an earlier value, from a new copy of the file.
	fleet.Do(t, publish(first, firstImage)...)
	service.awaitOnly(t, "one")

	second, secondImage := merge("two")
	fleet.Do(t, publish(second, secondImage, "--fetch-base", t.TempDir())...)
	service.awaitOnly(t, "two")
	fleet.Do(t, publish(second, secondImage)...) // The same image unpacks to the same build.
	if output, err := fleet.Command(publish(second, firstImage)...).CombinedOutput(); err == nil || !strings.Contains(string(output), "already has the build") {
		t.Errorf("another image for the same commit: %v\n%s", err, output)
	}
}

// withScript makes an image run a script as a user. The script is followed by a line that says so, and the container stays.
func withScript(t *testing.T, image v1.Image, user, script string) v1.Image {
	image = imagetest.AddLayer(t, image, imagetest.File("script", script+"\necho the script has ended\ntouch /tmp/ready\nexec sleep 600\n"))
	return must(mutate.Config(image, v1.Config{
		Entrypoint: []string{"sh"}, Cmd: []string{"/script", "argument"}, User: user, WorkingDir: "/srv", Env: []string{"A=image", "B=image"},
	}))
}

// runScript ships an image from withScript, and fails the test unless the script writes each of some lines.
func (d deployed) runScript(t *testing.T, reference string, lines ...string) {
	t.Helper()
	d.fleet.Do(t, "ship", "--image", reference, "--service", d.name)
	supervisortest.Eventually(t, "the script ends", func() bool { return strings.Contains(d.log(), "the script has ended") })
	log := d.log()
	for _, line := range lines {
		if !strings.Contains("\n"+log, "\n"+line+"\n") {
			t.Errorf("the line %q is missing from:\n%s", line, log)
		}
	}
}

// processes returns the ids of the supervisor, of runc, of the container's init and of its program.
func (d deployed) processes() (supervisor, runc, init, program int) {
	starts := regexp.MustCompile(`started as process (\d+)`).FindAllStringSubmatch(d.log(), -1)
	runc = must(strconv.Atoi(starts[len(starts)-1][1]))
	child := func(parent int) (pid int) {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))) {
			text, _ := os.ReadFile(path)
			fmt.Sscan(string(text), &pid)
		}
		return pid
	}
	_, parent, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", runc)))), "PPid:")
	fmt.Sscan(parent, &supervisor)
	return supervisor, runc, child(runc), child(child(runc))
}

// setuidID is a copy of the program id that belongs to root, and is set-uid.
func setuidID() imagetest.Entry {
	e := imagetest.File("srv/id", string(must(os.ReadFile("/usr/bin/id"))))
	e.Mode = 0o4755
	return e
}

func testFidelity(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	private := imagetest.File("srv/private", "mine\n")
	private.Mode, private.Uid, private.Gid, private.ModTime = 0o640, 33, 34, time.Unix(1_000_000_000, 0)
	private.PAXRecords = map[string]string{"SCHILY.xattr.user.colour": "green"}
	image := imagetest.AddLayer(t, debian, private, setuidID(),
		imagetest.Other(tar.TypeLink, "srv/twin", "srv/private"), imagetest.Other(tar.TypeSymlink, "srv/link", "/srv/twin"),
		imagetest.File("srv/old/d\xe9j\xe0/caf\xe9", "in Latin-1\n"), imagetest.File("srv/old/d\xe9j\xe0/plain", "beside it\n"),
		imagetest.Other(tar.TypeSymlink, "srv/old/l\xe9", "d\xe9j\xe0/caf\xe9"), imagetest.Other(tar.TypeLink, "srv/old/z\xe9", "srv/old/d\xe9j\xe0/caf\xe9"))
	image = withScript(t, image, "www-data", `
		echo $(id -un) in $PWD with $1 $A $B $HOME
		stat -c '%n %a %u:%g %h %Y' private twin
		test private -ef twin && echo one inode
		cat link
		echo it can open its output >/dev/stdout
		printf '%s ' $(ls -Rb old; cat old/d*/* old/l* old/z*); echo end
		touch $DATA/file && echo it owns its data
		test "$(cat $KEY_FILE)" = hunter2-hunter2 && test $KEY = hunter2-hunter2 && echo it has its secrets
		echo set-uid gives $(./id -u)
		touch new 2>/dev/null || echo srv is root\'s`)
	layout := t.TempDir()
	devtest.Run(t, "skopeo", "--insecure-policy", "copy", "--dest-compress-format", "zstd",
		"docker-archive:"+imagetest.Save(t, image), "oci:"+layout)

	service := deployed{fleet: fleet, name: "faithful"}
	set := fleet.Command("secret", "set", service.name, "key")
	set.Stdin = strings.NewReader("hunter2-hunter2")
	if output, err := set.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	applyRun(t, fleet, service.name, `{runtime: container, env: {B: file, KEY: {secret: key}, KEY_FILE: {secret_file: key}}, `+
		`data: files, replace: stop-first, drain: forever, health: {command: test -e /tmp/ready, interval: 2s, timeout: 1m}}`+"\nhosts: {}")
	service.runScript(t, layout, "www-data in /srv with argument image file /var/www",
		"private 640 33:34 2 1000000000", "twin 640 33:34 2 1000000000", "one inode", "mine", "set-uid gives 0", "srv is root's",
		"it has its secrets", "it owns its data", "it can open its output",
		`old: d\351j\340 l\351 z\351 old/d\351j\340: caf\351 plain in Latin-1 beside it in Latin-1 in Latin-1 end`)

	_, _, _, program := service.processes()
	colour := make([]byte, 5)
	if _, err := unix.Getxattr(fmt.Sprintf("/proc/%d/root/srv/private", program), "user.colour", colour); string(colour) != "green" {
		t.Errorf("the extended attribute is %q: %v", colour, err)
	}
	_ = filepath.WalkDir(fleet.Dir, func(path string, entry fs.DirEntry, err error) error {
		if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSetuid != 0 {
			t.Errorf("%s is set-uid on the host", path)
		}
		return nil
	})
}

func testHostileImage(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	// Only the host's root may write to this folder.
	shared := t.TempDir()
	image := imagetest.AddLayer(t, debian, setuidID(),
		imagetest.Other(tar.TypeSymlink, "keys", fleet.Admin()), imagetest.File("usr/bin/unshare", string(must(os.ReadFile("/usr/bin/unshare")))))
	image = withScript(t, image, "root", `
		refused() { if sh -c "$1" >/dev/null 2>&1; then echo "ESCAPED: $1"; fi; }
		chmod +x /usr/bin/unshare; unshare --version >/dev/null || echo "ESCAPED: unshare is broken, so this proves nothing"
		refused 'ls /keys/'
		refused 'ls /proc/1/root/..`+fleet.Dir+`'
		refused 'readlink /proc/1/fd/5'
		refused 'test -e /proc/$PPID/fd/5'
		refused 'touch `+shared+`/file'
		refused 'mknod /tmp/disk b 8 0'
		refused 'unshare --user true'
		refused 'echo 3 >/proc/sys/vm/drop_caches'
		refused 'mkdir /sys/fs/cgroup/pids/mine || mkdir /sys/fs/cgroup/mine'
		refused 'echo >>/etc/hosts'
		echo I am $(id -u), and set-uid gives $(./id -u)
		echo changed >site/index.html`)
	archive := imagetest.Save(t, image)

	service := deployed{fleet: fleet, name: "hostile"}
	applyRun(t, fleet, service.name, `{runtime: container, mounts: ["`+shared+`:rw"], replace: start-first, drain: forever}`)
	service.runScript(t, archive, "I am 0, and set-uid gives 0")
	_, _, _, program := service.processes()
	if uid := must(os.Stat(fmt.Sprint("/proc/", program))).Sys().(*syscall.Stat_t).Uid; uid < 2e9 {
		t.Errorf("the container's root is the host's user %d", uid)
	}
	for _, page := range must(filepath.Glob(fleet.Dir + "/data/*/builds/*/tree/rootfs/srv/site/index.html")) {
		if text, _ := os.ReadFile(page); string(text) == "changed\n" {
			t.Errorf("the container has written to %s", page)
		}
	}

	// As a user of the host, the image must not become the host's root.
	named := deployed{fleet: fleet, name: "hostile-nobody"}
	applyRun(t, fleet, named.name, `{runtime: container, user: nobody, mounts: ["`+shared+`:rw"], replace: start-first, drain: forever}`)
	named.runScript(t, archive, "I am 65534, and set-uid gives 65534")
	if log := service.log() + strings.ReplaceAll(named.log(), "ESCAPED: unshare is broken", ""); strings.Contains(log, "ESCAPED") {
		t.Error(log)
	}
}

func testContainerSaves(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	// The image's command is a shell, which dies of the stop signal before its child has saved.
	image := imagetest.Save(t, withScript(t, debian, "root", `
		sh -c 'trap "trap \"echo interrupted\" TERM; sleep 1; echo saved; exit" TERM; echo running; while :; do sleep 0.05; done' &`))
	plain := deployed{fleet: fleet, name: "saves-without-data"}
	applyRun(t, fleet, plain.name, "{runtime: container}")
	plain.runScript(t, image)
	supervisortest.Eventually(t, "it runs", func() bool { return strings.Contains(plain.log(), "running\n") })
	applyRun(t, fleet, plain.name, "{runtime: container, env: {SETTING: new}}")
	supervisortest.Eventually(t, "a program without data finishes too", func() bool { return strings.Contains(plain.log(), "saved\n") })

	for _, first := range []string{"all", "main"} {
		service := deployed{fleet: fleet, name: "saves-" + first}
		await := func(text string, times int) {
			supervisortest.Eventually(t, "the log has "+text, func() bool { return strings.Count(service.log(), text) == times })
		}
		run := "{runtime: container, data: db, drain: forever, replace: stop-first, stop_signal_to: " + first + ", env: {SETTING: %s}}"
		applyRun(t, fleet, service.name, fmt.Sprintf(run, "old"))
		service.runScript(t, image)
		await("running\n", 1)
		applyRun(t, fleet, service.name, fmt.Sprintf(run, "new"))
		await("running\n", 2)
		await("started as process", 2) // The supervisor may log that after the program has written.
		_, _, _, program := service.processes()
		if err := syscall.Kill(program, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		await("running\n", 3)
		if log := service.log(); strings.Count(log, "saved\n") != 2 || strings.Contains(log, "interrupted") {
			t.Errorf("it was to save at a switch and after a crash, and the log has:\n%s", log)
		}
	}

	// The crash is seen while a helper is left, also by a supervisor that has adopted the container.
	stubborn := imagetest.Save(t, withScript(t, debian, "root", `
		sh -c 'trap "echo signalled; told=yes" TERM; echo running; while [ -z "$told" ] || [ -e $DATA/hold ]; do sleep 0.05; done' &`))
	service := deployed{fleet: fleet, name: "crashes"}
	await := func(text string, times int) {
		supervisortest.Eventually(t, "the log has "+text, func() bool { return strings.Count(service.log(), text) == times })
	}
	hold := filepath.Join(fleet.Dir, "data", firstHost(fleet).Name, "volumes/crashes/db/hold")
	defer os.Remove(hold)
	applyRun(t, fleet, service.name, "{runtime: container, data: db, drain: forever, replace: stop-first}")
	service.runScript(t, stubborn)
	for round, crash := range []string{"ended with a status", "was killed by SIGKILL"} {
		await("running\n", round+1)
		await("started as process", round+1)
		supervisor, _, _, program := service.processes()
		if round == 0 {
			_ = syscall.Kill(supervisor, syscall.SIGKILL)
			await("under a new supervisor", 1)
		}
		if err := os.WriteFile(hold, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		_ = syscall.Kill(program, syscall.SIGKILL)
		await(crash, 1)
		await("signalled\n", round+1)
		_ = os.Remove(hold)
	}
	await("running\n", 3)
}

func testContainerLimits(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	service := deployed{fleet: fleet, name: "limited"}
	applyRun(t, fleet, service.name, `{runtime: container, limits: {memory: 96MiB, processes: 64}, health: {command: [touch, /tmp/checked], timeout: 1m}}`)
	service.runScript(t, imagetest.Save(t, withScript(t, debian, "root", "")))

	supervisor, runc, init, program := service.processes()
	var seen supervisortest.Processes
	first := []int{seen.Note(runc), seen.Note(init), seen.Note(program)}
	if err := syscall.Kill(supervisor, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(t, "the container is adopted", func() bool { return strings.Contains(service.log(), "under a new supervisor") })
	checked := fmt.Sprintf("/proc/%d/root/tmp/checked", program)
	for range 3 { // The first ones may be from before the adoption.
		supervisortest.Eventually(t, "its health command runs in the container", func() bool { return os.Remove(checked) == nil })
	}
	if err := syscall.Kill(runc, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	supervisortest.Eventually(t, "the container dies with runc, and another starts", func() bool {
		return !slices.ContainsFunc(first, seen.Alive) && strings.Count(service.log(), "has ended") == 2
	})

	greedy := imagetest.Save(t, withScript(t, debian, "root", "exec tail /dev/zero"))
	applyRun(t, fleet, "greedy", `{runtime: container, limits: {memory: 96MiB}, health: {command: test -e /tmp/ready, timeout: 1m}}`)
	if output, _ := fleet.Command("ship", "--image", greedy, "--service", "greedy").CombinedOutput(); !strings.Contains(string(output), "ran out of memory") {
		t.Errorf("an image that needs too much memory gave:\n%s", output)
	}
}

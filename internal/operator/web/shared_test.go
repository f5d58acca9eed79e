package web_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fleetwave/fleetwave/internal/operator/web"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// signsIn follows a link, and fills in the provider's forms.
func (b browser) signsIn(link, user string) {
	b.t.Helper()
	b.do(chromedp.Navigate(link))
	b.sees("body", "Sign-in")
	evaluate[any](b, `document.forms[0].login.value = "`+user+`"; document.forms[0].password.value = "any"`)
	b.clicks("button", "Sign-in")
	b.sees("body", "Authorize")
	b.clicks("button", "Continue")
	b.sees("#operator", user+"@example.com")
}

// orders presses an order's button, gives the reason, and waits until the fleet has accepted it.
func (b browser) orders(button, reason string) {
	b.t.Helper()
	b.clicks("#main button", button)
	b.sees("#confirm", "Reason")
	b.types(reason, kb.Enter)
	b.sees("body:not(:has(#confirm[open]))", "Fleetwave")
}

func TestFindingAndUndoingABadRelease(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	serviceFile := func(cache string) string {
		return "name: search\nsource: {repository: " + repository + ", build: echo compiling; cp program run, output: run}\n" +
			"run: {command: ./run, env: {CACHE: " + cache + "}}\nrollout: {waves: [100], bake: 0s}\n"
	}
	merge("Answer queries", "echo all is well")
	c.apply(serviceFile("small"))
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")

	t.Log("a link from a chat leads through the sign-in to its page")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=search", "ann")
	b.sees("#commits", "Answer queries", "Shipped")
	b.sees("#main", "Merge to healthy", "1 commit; median")
	if services := evaluate[string](b, `document.querySelector('#services').innerText`); strings.Contains(services, "shop") {
		t.Errorf("ann sees another team's service: %s", services)
	}

	t.Log("the logs can be reached although no host has failed")
	b.clicks("#main a", "Logs")
	b.sees("#found", "Logs of search", "3 hosts")
	b.clicks("#found a", "Log")
	b.sees("#found", "the end of its output")
	b.types(kb.Escape)

	t.Log("a release passes its rollout, and later crashes once on each host")
	c.apply(serviceFile("large"), "--hold")
	b.sees("#main", "settings is pending", "env.CACHE")
	trigger := c.Program + "-crash"
	merge("Cache the index", `[ -e `+trigger+` ] && exec sleep 600; until [ -e `+trigger+` ]; do sleep 0.2; done; echo index is corrupt; exit 1`)
	b.sees("#commits tbody tr", "Cache the index", "Shipped")
	if err := os.WriteFile(trigger, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	b.sees("#failures", "index is corrupt", "Healthy")
	b.photograph("failures")
	b.clicks("#failures a", "Log")
	b.sees("#found", "index is corrupt")
	b.photograph("program-log")
	b.types(kb.Escape)
	b.clicks("#main a", "What changed")
	b.sees("#found", "env.CACHE", "small", "large", "larger", "1 commit added", "Cache the index")
	b.photograph("difference")
	difference := evaluate[string](b, `location.href`)
	b.clicks("#found table:last-child a", "")
	b.sees("#found", "Build log", "compiling")
	b.photograph("build-log")
	b.types(kb.Escape)

	b.orders("Roll back", "it corrupts the index")
	b.sees("#main", "Withdrawn by ann@example.com", "frozen until", "Barred builds")
	b.sees("#bars button:disabled", "Lift the bar")
	b.photograph("withdrawn")
	c.wantOnRecord(`ann@example.com.*it corrupts the index`)
	b.clicks("nav a", "All services")
	b.sees("#attention", "search", "frozen until")
	b.photograph("overview")

	t.Log("an admin opens ann's link, lifts the bar and thaws the service")
	admin := newBrowser(t)
	admin.signsIn(difference, "olga")
	admin.sees("#found", "env.CACHE", "Cache the index")
	admin.types(kb.Escape)
	admin.orders("Lift the bar", "the disk was at fault")
	c.wantOnRecord(`olga@example.com.*lifted the bar.*the disk was at fault`)
	admin.orders("Thaw", "mended")
	c.wantOnRecord(`olga@example.com.*thawed.*mended`)

	t.Log("when her roles are taken away, ann's open page returns to the provider")
	c.Do(t, "access", "apply", c.file(strings.Replace(c.access, "services: [search]", "services: [shop]", 1)))
	b.sees("body", "Authorize")
	b.clicks("button", "Continue")
	b.sees("#main", "shop", "1 service")
	b.clicks("button", "Sign out")
	b.sees("body", "You have signed out")
}

func TestSteeringARollout(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [30, 60, 100], bake: 10m}\n")
	c.Do(t, "ship", c.file(script("echo two")), "--service", "shop", "--detach")

	b := newBrowser(t)
	b.signsIn(c.url, "bob")
	b.clicks("#main a", "shop")
	b.orders("Pause", "a graph looks odd")
	b.sees("#main", "paused until", "bob@example.com: a graph looks odd")
	b.photograph("paused")
	b.orders("Resume", "it was lunch")
	b.orders("Promote", "no errors so far")
	b.sees("#main", "Wave 2 of 3", "cut short by bob@example.com")
	b.orders("Abort", "wrong day")
	b.sees("#verdict", "on an abort", "wrong day")
	b.orders("Freeze", "a sale")
	b.sees("#main", "frozen until", "a sale")
}

func TestApprovingAStage(t *testing.T) {
	c := newCompany(t, "https://dashboard.test")
	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run}\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n" +
		"stages: [{name: staging, hosts: {region: ap-south}}, {name: production, approval: true}]\n")

	b := newBrowser(t)
	b.signsIn(c.url, "bob")
	b.sees("#attention", "needs an approval to enter production")
	b.orders("Approve", "staging looks well")
	c.wantOnRecord(`bob@example.com.*approved.*staging looks well`)
	b.clicks("nav a", "shop")
	b.sees("#commits tbody tr", "Take orders", "Shipped")

	merge("Take cards", "echo two")
	b.sees("#commits tbody tr", "Take cards", "At gate", "of stage production")
	b.sees("#stages", "At its gate")
	b.photograph("stages")
	cardsRollout := evaluate[string](b, `document.querySelector('a[href*=rollout]').href`)
	merge("Take more cards", "echo three")
	b.sees("#commits tbody tr", "Take more cards", "At gate", "of stage production")
	b.do(chromedp.Navigate(cardsRollout))
	b.sees("#main:has(a.buttons) #commits", "Take cards", "At gate", "of stage production")
	b.clicks("nav a", "All services")
	b.sees("#main .services", "as far as staging")
	b.clicks("nav a", "shop")
	b.clicks("#stages li:first-child button", "Roll back")
	b.sees("#confirm", "of staging")
	b.types("cards are declined", kb.Enter)
	b.sees("#bars", "cards are declined")
}

// A visitor speaks to the dashboard as a browser would, but can also do what a page would not.
type visitor struct {
	*company
	http *http.Client
}

func (c *company) newVisitor() visitor {
	jar, _ := cookiejar.New(nil)
	return visitor{c, &http.Client{Jar: jar, Transport: &http.Transport{}}} // Closing an httptest.Server can cut the default transport's answers.
}

func (c *company) signIn(user string) visitor {
	v := c.newVisitor()
	c.provider.BrowseWith(v.http, c.url, user)
	v.wants("POST", "/api/WhoAmI", "{}", user+"@example.com")
	return v
}

func (v visitor) send(method, path, body, origin string) *http.Response {
	request, _ := http.NewRequestWithContext(v.t.Context(), method, v.url+path, strings.NewReader(body))
	request.Header.Set("Origin", origin)
	response, err := v.http.Do(request)
	if err != nil {
		v.t.Fatal(err)
	}
	return response
}

func textOf(response *http.Response) string {
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.Status + " " + string(text)
}

func (v visitor) wants(method, path, body, want string) {
	v.t.Helper()
	if got := textOf(v.send(method, path, body, v.url)); !strings.Contains(got, want) {
		v.t.Errorf("%s %s gave %q, want %q", path, body, got, want)
	}
}

func (v visitor) watch(service string) *bufio.Reader {
	return bufio.NewReader(v.send("GET", "/api/status?service="+service, "", "").Body)
}

func TestSharingShowsNobodyMoreThanTheirRolesAllow(t *testing.T) {
	c := newCompany(t, "http://127.0.0.1")
	c.apply("name: search\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	ann, bob, olga := c.signIn("ann"), c.signIn("bob"), c.signIn("olga")
	const shop, freezeShop = `{"service": "shop"}`, `{"service": "shop", "reason": "a test"}`

	t.Log("what others have just read, or are watching, is not given to another team")
	for _, allowed := range []visitor{olga, bob} {
		if nextEvent(allowed.watch("shop"), "one") == nil {
			t.Fatal("shop's status never came")
		}
		allowed.wants("POST", "/api/GetService", shop, `"goal"`)
		ann.wants("POST", "/api/GetService", shop, "permission_denied")
	}
	annsStream := ann.watch("shop")
	for events := 0; events < 3; {
		line, err := annsStream.ReadString('\n')
		if err != nil || strings.Contains(line, "shop") {
			t.Fatalf("ann's stream gave %q, %v", line, err)
		}
		if strings.Contains(line, "search") {
			events++
		}
	}
	ann.wants("POST", "/api/Freeze", freezeShop, "permission_denied")
	ann.wants("GET", "/api/log?service=shop&host=any", "", "this needs view for shop")
	bob.wants("POST", "/api/Freeze", shop, "needs a reason")

	t.Log("strangers, other sites and other browsers' sign-ins")
	stranger := c.newVisitor()
	stranger.wants("GET", "/api/status", "", "401")
	stranger.wants("POST", "/api/Freeze", freezeShop, "401")
	if got := textOf(olga.send("POST", "/api/Freeze", freezeShop, "https://example.com")); !strings.HasPrefix(got, "403") {
		t.Errorf("an order from another site gave %s", got)
	}
	c.provider.BrowseWith(stranger.http, c.url, "mallory") // who has no grant
	stranger.wants("POST", "/api/WhoAmI", "{}", "401")
	trickster, victim, callback := c.newVisitor(), c.newVisitor(), ""
	trickster.http.CheckRedirect = func(next *http.Request, _ []*http.Request) error {
		if next.URL.Path != "/callback" {
			return nil
		}
		callback = next.URL.RequestURI()
		return http.ErrUseLastResponse
	}
	c.provider.BrowseWith(trickster.http, c.url, "bob")
	victim.wants("GET", callback, "", "begun in another browser")

	t.Log("an ended session gains nothing from a new one with the same roles")
	c.Do(t, "access", "apply", c.file(c.access), "--sign-out")
	newBob := c.signIn("bob")
	newBob.wants("POST", "/api/ListRollouts", shop, `"rollouts"`)
	waittest.Poller(100*time.Millisecond, patience)(t, "the controller that bob asks to hear that his session has ended", func() bool {
		return strings.Contains(textOf(bob.send("POST", "/api/ListRollouts", shop, c.url)), "unauthenticated")
	})
	bob.wants("GET", "/api/status", "", "401")
	newBob.wants("POST", "/api/SignOut", "{}", "200")
	newBob.wants("POST", "/api/WhoAmI", "{}", "401")

	t.Log("a stream ends with its session")
	c.Do(t, "access", "apply", c.file(strings.Replace(c.access, "client_id: fleetwave", "client_id: fleetwave\n    session: 3s", 1)))
	var expiring *http.Response
	waittest.Poller(time.Millisecond, patience)(t, "a stream to begin within a short session", func() bool {
		v := c.newVisitor()
		c.provider.BrowseWith(v.http, c.url, "ann")
		v.http.Timeout = patience
		expiring = v.send("GET", "/api/status", "", "")
		return expiring.StatusCode == http.StatusOK
	})
	if _, err := io.Copy(io.Discard, expiring.Body); os.IsTimeout(err) {
		t.Error("the stream outlived its session")
	}
}

func TestASharedDashboardNeedsHTTPS(t *testing.T) {
	for text, good := range map[string]bool{
		"https://fleet.example.com/": true, "http://localhost:7480": true, "http://fleet.example.com": false,
		"https://example.com/fleet": false, "fleet.example.com": false, "": false,
	} {
		if _, err := web.ParseURL(text); (err == nil) != good {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestReadsCrowdOutNoOrderAndNobodyElsesReads(t *testing.T) {
	c := newCompany(t, "http://127.0.0.1")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "ship", c.file(script("echo one")), "--service", "shop")
	c.apply("name: shop\nrun: {command: ./run}\nrollout: {waves: [30, 100], bake: 10m}\n")
	c.Do(t, "ship", c.file(script("echo two")), "--service", "shop", "--detach")
	rollout := regexp.MustCompile(`"id": ?"([^"]+)"`).FindStringSubmatch(c.Do(t, "history", "shop", "--json"))[1]
	// Shared reads are made in the name of whoever's session will last longest.
	c.Do(t, "access", "apply", c.file(c.access+"  - {users: [eve@example.com], role: view, services: [shop]}\n"))
	eve := c.signIn("eve")
	time.Sleep(time.Second) // Certificates expire on whole seconds.
	bob := c.signIn("bob")

	// Each poll differs, so that none is shared. Together they are more than one key may have open at all the controllers.
	const polls = 6800
	var refused atomic.Bool
	for i := range polls {
		body := fmt.Sprintf(`{"rollout": %q, "waitMs": %d}`, rollout, 30_000+i)
		go func() {
			for again := true; again; {
				request, _ := http.NewRequestWithContext(t.Context(), "POST", c.url+"/api/GetRollout", strings.NewReader(body))
				request.Header.Set("Origin", c.url)
				response, err := eve.http.Do(request)
				if err != nil {
					return
				}
				if again = response.StatusCode == http.StatusOK; strings.Contains(textOf(response), "calls open") {
					refused.Store(true)
				}
			}
		}()
	}
	waittest.Poller(10*time.Millisecond, patience)(t, "eve to have all the calls open that she can", refused.Load)

	bob.wants("POST", "/api/GetService", `{"service": "shop"}`, `"goal"`)
	bob.wants("POST", "/api/Steer", `{"rollout": "`+rollout+`", "action": "ACTION_ABORT", "reason": "on call"}`, "200")
	if audit := c.Do(t, "audit"); !strings.Contains(audit, "on call") {
		t.Errorf("the abort was not carried out:\n%s", audit)
	}
	eve.wants("POST", "/api/GetService", `{"service": "shop"}`, `"goal"`)
}

func TestAViewerIsNotGivenWhatAnAdminHasJustRead(t *testing.T) {
	c := newCompany(t, "http://127.0.0.1")
	c.apply("name: shop\nsource: {repository: 'http://git:hunter2@127.0.0.1:1/shop', build: make, output: out}\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "access", "apply", c.file(c.access+"  - {users: [eve@example.com], role: view}\n"))
	eve := c.signIn("eve")
	time.Sleep(time.Second) // The admin's session is to last longest.
	c.signIn("olga").wants("POST", "/api/GetService", `{"service": "shop"}`, "hunter2")
	eve.wants("POST", "/api/GetService", `{"service": "shop"}`, "http://***@127.0.0.1:1/shop")
}

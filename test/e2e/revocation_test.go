package e2e

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// consoleRevokedRelay passes connections on to an address, until ctx ends.
func consoleRevokedRelay(ctx context.Context, t *testing.T, to string) string {
	return relayFrom(ctx, t, testkit.Addr(t), to)
}

func relayFrom(ctx context.Context, t *testing.T, from, to string) string {
	l, err := net.Listen("tcp", from)
	must(t, err)
	context.AfterFunc(ctx, func() { _ = l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			out, err := net.Dial("tcp", to)
			if err != nil {
				_ = in.Close()
				continue
			}
			context.AfterFunc(ctx, func() { _, _ = in.Close(), out.Close() })
			go func() { _, _ = io.Copy(out, in) }()
			go func() { _, _ = io.Copy(in, out) }()
		}
	}()
	return l.Addr().String()
}

// A master that has lost etcd keeps its old tokens, and nobody fences it. Its row browser reads with the
// master's own certificate, so the servers, which know of the revocation, never judge the token.
func TestBugConsoleServesRevokedToken(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	reader, first := r.token("leaked", api.Grants{Read: []string{rigTable}}), r.node("master-1")
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	standby := local.Node{Name: "standby", HTTP: testkit.Addr(t)}
	tern(t, "master", "--name", standby.Name, "--listen", testkit.Addr(t), "--http", standby.HTTP,
		"--certs", first.Argv[slices.Index(first.Argv, "--certs")+1], "--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	browse := func() string {
		request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "https://"+standby.HTTP+"/api/rows?table="+rigTable, nil)
		r.must(err)
		request.Header.Set("Authorization", "Bearer "+reader.Token)
		response, err := new(http.Transport{TLSClientConfig: reader.TLS, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err.Error()
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	r.must(r.client.Table(rigTable).Put(r.ctx, []byte("a"), "f", nil, []byte("before")))
	eventually(t, "the standby shows rows", func() bool { return strings.Contains(browse(), "before") })

	cut()
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	time.Sleep(20 * time.Second) // Four leases.
	r.must(r.client.Table(rigTable).Put(r.ctx, []byte("b"), "f", nil, []byte("written-after-the-revocation")))
	if page := browse(); strings.Contains(page, "written-after-the-revocation") {
		t.Errorf("20 s after it was revoked, the token reads %s", page)
	}
}

// viewer visits one node's pages.
type viewer struct {
	*rig
	site string
	tls  *tls.Config
}

func viewerOf(r *rig, site string, c api.Credentials) viewer { return viewer{r, site, c.TLS} }

// get returns "" unless the answer is 200.
func (v viewer) get(token, page string) string {
	request, err := http.NewRequestWithContext(v.ctx, http.MethodGet, "https://"+v.site+page, nil)
	v.must(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := new(http.Transport{TLSClientConfig: v.tls, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

// metrics returns the names of those that a token gets.
func (v viewer) metrics(token string) string {
	return strings.Join(regexp.MustCompile(`(?m)^\w+`).FindAllString(v.get(token, "/metrics"), -1), " ")
}

// shows is false for metrics that say no more than /healthz.
func (v viewer) shows(token, page string) bool {
	if page == "/metrics" {
		return strings.TrimPrefix(v.metrics(token), "tern_healthy") != ""
	}
	return v.get(token, page) != ""
}

// Such a master must not judge by its own copy who may see its metrics and profiles.
func TestBugCutOffMasterShowsMetricsToRevokedToken(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	admin, first := r.token("leaked", api.Grants{Admin: []string{"*"}}), r.node("master-1")
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	standby := local.Node{Name: "standby", HTTP: testkit.Addr(t)}
	tern(t, "master", "--name", standby.Name, "--listen", testkit.Addr(t), "--http", standby.HTTP, "--pprof",
		"--certs", first.Argv[slices.Index(first.Argv, "--certs")+1], "--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	scraper := r.token("scraper", api.Grants{Monitor: true})
	shows := viewerOf(r, standby.HTTP, admin).shows
	eventually(t, "the standby shows its metrics", func() bool { return shows(admin.Token, "/metrics") && shows(scraper.Token, "/metrics") })

	cut()
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	time.Sleep(10 * time.Second) // Two leases.
	for _, page := range []string{"/metrics", "/debug/pprof/"} {
		if shows(admin.Token, page) {
			t.Errorf("10 s after it was revoked, the token is shown %s", page)
		}
	}
	equal(t, "a scraper's metrics", viewerOf(r, standby.HTTP, admin).metrics(scraper.Token), "tern_healthy")
}

// B90. The master has lost etcd, but the leader can judge the token.
func TestBugCutOffMasterRefusesASoundAdminToken(t *testing.T) {
	testkit.Slow(t)
	soundTokenAtCutOffMaster(t, true)
}

// B731: the table server's copy of the tokens may be as old as the master's, so it is no judge.
func TestAMasterWithNoLeaderGivesASoundAdminTokenOnlyItsHealth(t *testing.T) {
	testkit.Slow(t)
	soundTokenAtCutOffMaster(t, false)
}

func soundTokenAtCutOffMaster(t *testing.T, hasLeader bool) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	admin, first := r.token("sound", api.Grants{Admin: []string{"*"}}), r.node("master-1")
	leaked := r.token("leaked", api.Grants{Admin: []string{"*"}})
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	standby := local.Node{Name: "standby", HTTP: testkit.Addr(t)}
	tern(t, "master", "--name", standby.Name, "--listen", testkit.Addr(t), "--http", standby.HTTP, "--pprof",
		"--certs", first.Argv[slices.Index(first.Argv, "--certs")+1], "--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	v := viewerOf(r, standby.HTTP, admin)
	eventually(t, "the standby shows its metrics", func() bool { return v.shows(admin.Token, "/metrics") && v.shows(leaked.Token, "/metrics") })
	eventually(t, "the standby has started, and so knows the leader", func() bool { return v.shows("", "/healthz") })

	cut()
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	eventually(t, "the server has heard of the revocation", func() bool {
		_, err := late.Ask.Call(r.ctx, r.poolOf(leaked), r.node("server-1").Addr, &rpc.None{})
		return errs.Is(err, errs.Unauthenticated)
	})
	if !hasLeader {
		r.kill("master-1")
	}
	time.Sleep(10 * time.Second) // Two leases.
	for _, page := range []string{"/metrics", "/debug/pprof/"} {
		equal(t, "whether a sound token is shown "+page, v.shows(admin.Token, page), hasLeader)
	}
	equal(t, "whether it is shown the health", strings.Contains(v.metrics(admin.Token), "tern_healthy"), true)
	v.mustHide(leaked.Token)
}

// B260. The server keeps its lease for a minute after it has lost etcd.
func TestBugARevokedTokenWorksAtAServerThatMissesEtcd(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	leaked, first := r.token("leaked", api.Grants{Read: []string{rigTable}}), r.node("master-1")
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	addr := testkit.Addr(t)
	tern(t, "server", "--name", "cut-off", "--listen", addr, "--http", testkit.Addr(t), "--bigtable", testkit.Addr(t), "--lease", "1m",
		"--certs", first.Argv[slices.Index(first.Argv, "--certs")+1], "--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	pool := r.poolOf(leaked)
	call := func() error {
		_, err := late.Ask.Call(r.ctx, pool, addr, &rpc.None{})
		return err
	}
	eventually(t, "the server has joined, and takes the token", func() bool { return len(r.status().Servers) == 2 && call() == nil })

	cut()
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	if err := call(); !errs.Is(err, errs.Unauthenticated) {
		t.Errorf("after the revocation has returned, a call with the token gives %v", err)
	}
}

// cutOffStore starts a storage node that knows two tokens, and then cuts it off from etcd.
func cutOffStore(t *testing.T, fromLeaderToo bool) (r *rig, _, _ string, v viewer) {
	r = newRig(t, local.Options{Secure: true, Servers: 1})
	leaked, first := r.token("leaked", api.Grants{Admin: []string{"*"}}), r.node("master-1")
	sound := r.token("sound", api.Grants{Admin: []string{"*"}})
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	site := testkit.Addr(t)
	listen := testkit.Addr(t)
	advertised := listen
	if fromLeaderToo {
		advertised = consoleRevokedRelay(linked, t, listen)
	}
	tern(t, "store", "--name", "cut-off", "--dir", t.TempDir(), "--domain", "far", "--listen", listen, "--http", site, "--pprof",
		"--advertise", advertised, "--certs", first.Argv[slices.Index(first.Argv, "--certs")+1],
		"--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	v = viewerOf(r, site, leaked)
	eventually(t, "the node shows its pages", func() bool {
		return v.shows("", "/healthz") && v.shows(leaked.Token, "/metrics") && v.shows(sound.Token, "/debug/pprof/")
	})
	return r, leaked.Token, sound.Token, v
}

func TestBugAStorageNodeThatMissesEtcdShowsItsPagesToARevokedToken(t *testing.T) {
	r, leaked, sound, v := cutOffStore(t, false)
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	equal(t, "whether the revoked token is shown the metrics", v.shows(leaked, "/metrics"), false)
	if t.Failed() {
		return
	}
	r.kill("master-1") // Or the node would soon learn etcd's own address, and go round the cut.
	eventually(t, "the node, which may have missed a revocation, hides its profiles", func() bool { return !v.shows(sound, "/debug/pprof/") })
	equal(t, "a sound token's metrics", v.metrics(sound), "tern_healthy")
}

// B453.
func TestBugAStorageNodeThatHearsNobodyShowsItsMetricsToARevokedToken(t *testing.T) {
	r, leaked, _, v := cutOffStore(t, true)
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	equal(t, "whether the revoked token is shown the metrics", v.shows(leaked, "/metrics"), false)
	equal(t, "whether it is shown the profiles", v.shows(leaked, "/debug/pprof/"), false)
}

// B453. The masters' etcd is frozen, so questions to it hang.
func TestWithoutAQuorumEveryNodeGivesATokenOnlyItsHealth(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Masters: 3, Servers: 1})
	scraper, admin := r.token("scraper", api.Grants{Monitor: true}), r.token("boss", api.Grants{Admin: []string{"*"}})
	var viewers []viewer
	for _, name := range []string{"master-3", "server-1", "store-1"} {
		v := viewerOf(r, r.node(name).HTTP, scraper)
		eventually(t, name+" shows its metrics", func() bool { return v.shows(scraper.Token, "/metrics") && v.shows(admin.Token, "/metrics") })
		viewers = append(viewers, v)
	}
	for _, name := range []string{"master-1", "master-2"} {
		r.must(r.Signal(name, syscall.SIGSTOP))
	}
	time.Sleep(2 * time.Second) // The signals take a moment.
	var scrapes sync.WaitGroup
	for _, v := range viewers {
		for _, token := range []string{scraper.Token, admin.Token, "tern_unknown"} {
			scrapes.Go(func() {
				if got := v.metrics(token); got != "tern_healthy" {
					t.Errorf("%s gives %.80q", v.site, got)
				}
			})
		}
	}
	scrapes.Wait()
	for _, name := range []string{"master-1", "master-2"} {
		r.must(r.Signal(name, syscall.SIGCONT))
	}
	for _, v := range viewers {
		eventually(t, v.site+" shows its metrics again", func() bool { return v.shows(scraper.Token, "/metrics") })
	}
}

// cutOffNode starts a node that is reached, and reaches etcd, only until linked ends.
func cutOffNode(linked context.Context, t *testing.T, r *rig, role string, c api.Credentials, flags ...string) viewer {
	first, listen, site := r.node("master-1"), testkit.Addr(t), testkit.Addr(t)
	tern(t, append([]string{role, "--name", "cut-off-" + role, "--listen", listen, "--http", site, "--pprof",
		"--advertise", consoleRevokedRelay(linked, t, listen), "--certs", first.Argv[slices.Index(first.Argv, "--certs")+1],
		"--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"])}, flags...)...)
	v := viewerOf(r, site, c)
	eventually(t, "the "+role+" shows its pages", func() bool { return v.shows("", "/healthz") && v.shows(c.Token, "/debug/pprof/") })
	return v
}

// B730. The leader has forgotten the server by the time of the revocation, and so tells it nothing.
func TestBugAServerThatWasJustFencedShowsItsPagesToARevokedToken(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	leaked := r.token("leaked", api.Grants{Admin: []string{"*"}})
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	v := cutOffNode(linked, t, r, "server", leaked, "--bigtable", testkit.Addr(t), "--lease", "2s")
	eventually(t, "the server has joined", func() bool { return len(r.status().Servers) == 2 })

	cut()
	eventually(t, "the server is gone", func() bool { return len(r.status().Servers) == 1 })
	time.Sleep(500 * time.Millisecond) // For its fence.
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	v.mustHide(leaked.Token)
}

// mustHide asks for both pages at once, since each refusal takes a while.
func (v viewer) mustHide(revoked string) {
	var visits sync.WaitGroup
	for _, page := range []string{"/metrics", "/debug/pprof/"} {
		visits.Go(func() {
			if v.shows(revoked, page) {
				v.Errorf("the revoked token is shown %s", page)
			}
		})
	}
	visits.Wait()
}

// B731. The master reaches only a table server that has missed the revocation too.
func TestBugAMasterThatIsCutOffWithAServerShowsItsProfilesToARevokedToken(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	leaked, first := r.token("leaked", api.Grants{Admin: []string{"*"}}), r.node("master-1")
	linked, cut := context.WithCancel(r.ctx)
	defer cut()
	deaf, listen := testkit.Addr(t), testkit.Addr(t)
	told, untell := context.WithCancel(r.ctx)
	defer untell()
	relayFrom(told, t, deaf, listen)
	tern(t, "server", "--name", "cut-off", "--listen", listen, "--advertise", deaf, "--http", testkit.Addr(t), "--bigtable", testkit.Addr(t), "--lease", "2s",
		"--certs", first.Argv[slices.Index(first.Argv, "--certs")+1], "--etcd", consoleRevokedRelay(linked, t, sockets(first)["--etcd-listen"]))
	eventually(t, "the server has joined", func() bool { return len(r.status().Servers) == 2 })
	v := cutOffNode(linked, t, r, "master", leaked)

	cut()
	untell()
	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	r.kill("master-1")
	r.kill("server-1")
	relayFrom(r.ctx, t, deaf, listen)
	v.mustHide(leaked.Token)
}

// B732.
func TestBugATraceGoesOnAfterItsTokenIsRevoked(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1, ServerArgs: []string{"--pprof"}})
	leaked := r.token("leaked", api.Grants{Admin: []string{"*"}})
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+r.node("server-1").HTTP+"/debug/pprof/trace?seconds=3600", nil)
	r.must(err)
	request.Header.Set("Authorization", "Bearer "+leaked.Token)
	response, err := new(http.Transport{TLSClientConfig: leaked.TLS, DisableKeepAlives: true}).RoundTrip(request)
	r.must(err)
	defer func() { _ = response.Body.Close() }()
	equal(t, "the status", response.StatusCode, http.StatusOK)

	r.must(r.client.RevokeToken(r.ctx, "leaked"))
	defer time.AfterFunc(30*time.Second, cancel).Stop()
	if n, _ := io.Copy(io.Discard, response.Body); ctx.Err() != nil {
		t.Errorf("30 s after the revocation the trace goes on, and has had %d bytes", n)
	}
}

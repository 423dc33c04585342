package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// B282. The proxy gives each request to the next server.
func TestBugCurlCannotWriteThroughABalancingProxy(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this machine has no curl")
	}
	r := newRig(t, local.Options{Servers: 3})
	var requests atomic.Int32
	for _, showsItself := range []bool{true, false} {
		proxy := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: r.node(fmt.Sprint("server-", 1+requests.Add(1)%3)).HTTP})
			if showsItself {
				request.SetXForwarded()
			}
		}})
		defer proxy.Close()
		unfollowed := exec.CommandContext(r.ctx, "curl", "-sSf", "-H", "Content-Type: application/json", "-d", rowLine("k", "v"), proxy.URL+rowsPath+"/rows")
		if unfollowed.Run() == nil {
			t.Errorf("curl without -L succeeded behind a proxy (that shows itself: %v)", showsItself)
		}
		for i := range 10 {
			key := fmt.Sprint(i, showsItself)
			out, err := exec.CommandContext(r.ctx, "curl", "-sSfL", "-H", "Content-Type: application/json", "-d", rowLine(key, "v"), proxy.URL+rowsPath+"/rows").CombinedOutput()
			if err != nil || r.valueOf(key) != "v" {
				t.Errorf("row %s: curl printed %q and ended with %v", key, out, err)
			}
		}
	}
}

// B511.
func TestBugCurlCannotWriteThroughAnHTTP2Proxy(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this machine has no curl")
	}
	r := newRig(t, local.Options{Servers: 1})
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: r.node("server-1").HTTP})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewUnstartedServer(forward)
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	defer proxy.Close()
	for version, fail := range map[string]testkit.Errorf{"--http1.1": t.Errorf, "--http2": testkit.KnownBug(t, 511)} {
		curl := exec.CommandContext(r.ctx, "curl", "-sSfLk", version, "-H", "Content-Type: application/json", "-d", rowLine(version, "v"), proxy.URL+rowsPath+"/rows")
		if out, err := curl.CombinedOutput(); err != nil {
			fail("curl %s printed %q", version, out)
		} else if r.valueOf(version) != "v" {
			t.Errorf("curl %s succeeded, and wrote nothing", version)
		}
	}
}

package pages

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Anyone may ask for /healthz, so asking must not lift a stranger above the other strangers.
func TestNoSpellingOfHealthzMakesAVisitorKnown(t *testing.T) {
	s := new(Site)
	s.HandleFunc(Health, func(http.ResponseWriter, *http.Request) {})
	s.HandleFunc("GET /pages", s.List)
	for path, want := range map[string]bool{
		"/pages": true, "/healthz": false, "/%68ealthz": false, "//healthz": false, "/./healthz": false, "/pages/../healthz": false,
	} {
		conn, _ := net.Pipe()
		v := &visit{Conn: conn, listener: new(limitedListener)}
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), visitKey{}, v), http.MethodGet, path, nil)
		s.guarded().ServeHTTP(httptest.NewRecorder(), request)
		if got := v.Known.Load(); got != want {
			t.Errorf("after asking for %s, known is %v", path, got)
		}
	}
}

// e2e tests what is refused. These are the callers that must not be refused along with it.
func TestOwnNamesLinksAndTheConsoleAreAnswered(t *testing.T) {
	s := &Site{Host: "db1.example"}
	s.HandleFunc("GET /pages", s.List)
	for _, c := range []struct {
		at, host string
		headers  http.Header
	}{
		{"127.0.0.1", "localhost:7201", nil},
		{"::1", "[::1]:7201", nil},
		{"127.0.1.1", "DB1.example:7201", nil},
		{"10.0.0.1", "alias.example:7201", nil},
		{"127.0.0.1", "localhost:7201", http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}},
		{"127.0.0.1", "localhost:7201", http.Header{"Sec-Fetch-Site": {"same-origin"}, "Sec-Fetch-Dest": {"empty"}}},
		{"10.0.0.1", "10.0.0.1:7201", http.Header{"Origin": {"http://10.0.0.1:7201"}}},
	} {
		conn, _ := net.Pipe()
		ctx := context.WithValue(t.Context(), visitKey{}, &visit{Conn: conn, listener: new(limitedListener)})
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.at)})
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.host+"/pages", nil)
		request.Header = c.headers
		response := httptest.NewRecorder()
		s.guarded().ServeHTTP(response, request)
		if response.Code != http.StatusOK {
			t.Errorf("%v got %d: %s", c, response.Code, response.Body)
		}
	}
}

// B93. A web site has pointed its name at a node's address, which is not loopback.
func TestBugAWebSiteReadsRowsUnderItsOwnName(t *testing.T) {
	s := &Site{Host: "db1.example", Aliases: []string{"console.example"}}
	s.HandleFunc("GET /api/rows", s.List)
	s.HandleFunc("GET /metrics", s.List)
	for url, want := range map[string]int{
		"http://evil.example:7011/api/rows":    http.StatusForbidden,
		"http://db1.example:7011/api/rows":     http.StatusOK,
		"http://console.example:7011/api/rows": http.StatusOK,
		"http://10.0.0.1:7011/api/rows":        http.StatusOK,
		"http://localhost:7011/api/rows":       http.StatusOK,
		"http://service.example:7011/metrics":  http.StatusOK,
	} {
		conn, _ := net.Pipe()
		ctx := context.WithValue(t.Context(), visitKey{}, &visit{Conn: conn, listener: new(limitedListener)})
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("10.0.0.1")})
		response := httptest.NewRecorder()
		s.guarded().ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		if response.Code != want {
			t.Errorf("%s got %d, and should get %d", url, response.Code, want)
		}
	}
}

// B93. A monitor may use any name, but a browser may not.
func TestBugAWebSiteReadsMetricsUnderItsOwnName(t *testing.T) {
	s := &Site{Host: "db1.example"}
	s.HandleFunc("GET /metrics", s.List)
	for _, c := range []struct {
		host, header, value string
		want                int
	}{
		{"evil.example", "User-Agent", "Mozilla/5.0", http.StatusForbidden},
		{"evil.example", "Accept-Language", "", http.StatusForbidden},
		{"db1.example", "User-Agent", "Mozilla/5.0", http.StatusOK},
		{"service.example", "User-Agent", "Prometheus/3.0", http.StatusOK},
	} {
		conn, _ := net.Pipe()
		ctx := context.WithValue(t.Context(), visitKey{}, &visit{Conn: conn, listener: new(limitedListener)})
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("10.0.0.1")})
		request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.host+"/metrics", nil), httptest.NewRecorder()
		request.Header.Set(c.header, c.value)
		if s.guarded().ServeHTTP(response, request); response.Code != c.want {
			t.Errorf("%+v got %d", c, response.Code)
		}
	}
}

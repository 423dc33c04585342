package pages

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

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
		ctx := context.WithValue(t.Context(), visitKey{}, &visit{Conn: conn, door: new(doorway)})
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("10.0.0.1")})
		response := httptest.NewRecorder()
		s.guarded().ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		if response.Code != want {
			t.Errorf("%s got %d, and should get %d", url, response.Code, want)
		}
	}
}

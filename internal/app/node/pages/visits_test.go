package pages

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugIdleConnectionsCutASteadyUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		s, v := new(Site), &visit{Conn: conn, listener: new(limitedListener)}
		s.HandleFunc("POST /v1/rows", func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(time.Minute)
		})
		body, sender := io.Pipe()
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), visitKey{}, v), http.MethodPost, "http://localhost/v1/rows", body)
		go s.guarded().ServeHTTP(httptest.NewRecorder(), request)
		stalledAfter := func(pause time.Duration) bool {
			time.Sleep(pause)
			return v.Stalled()
		}
		var steady bool
		for range 10 {
			_, _ = sender.Write([]byte("v"))
			steady = stalledAfter(4*time.Second) || steady
		}
		silent := stalledAfter(2 * time.Second)
		_ = sender.Close()
		got := [...]bool{steady, silent, stalledAfter(50 * time.Second), stalledAfter(11 * time.Second)}
		testkit.Equal(t, "stalled while steady, silent, served and idle", got, [...]bool{false, true, false, true})
	})
}

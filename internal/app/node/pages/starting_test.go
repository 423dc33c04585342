package pages

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestTheAPIIsUnavailableUntilItIsMounted(t *testing.T) {
	answer, ctx := httptest.NewRecorder(), context.WithValue(t.Context(), visitKey{}, new(visit))
	new(Site).guarded().ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1/v1/tables/t/rows", nil))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}

// B234. A refusal would tell the writer that none of its rows is written.
func TestTheGuardRefusesNoConfirmationOfAWrite(t *testing.T) {
	site, ctx := new(Site), context.WithValue(t.Context(), visitKey{}, new(visit))
	confirm := func(method string) int {
		answer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, "http://127.0.0.1/v1/writes/SECRET", nil)
		request.Header.Set("Sec-Fetch-Site", "cross-site")
		request.Header.Set("Sec-Fetch-Dest", "empty")
		site.guarded().ServeHTTP(answer, request)
		return answer.Code
	}
	want := func(when string, status int) {
		if get, post := confirm(http.MethodGet), confirm(http.MethodPost); get != status || post != status {
			t.Errorf("%s: got %d and %d, want %d", when, get, post, status)
		}
	}
	want("with no API", http.StatusBadGateway)
	site.HandleFunc(API, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	want("while the server starts", http.StatusBadGateway)
	site.HandleFunc("/v1/writes/{secret}", func(http.ResponseWriter, *http.Request) {})
	want("for a visitor who may see no other page", http.StatusOK)
}

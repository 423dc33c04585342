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

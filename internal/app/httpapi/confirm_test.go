package httpapi

import (
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/access"
)

// askForEver begins a write that is never satisfied, in an API with room for one. It returns the first answer.
func askForEver(t *testing.T) (*api, *httptest.ResponseRecorder) {
	a, c, answer := &api{writes: newPlaces("writes", 1, budget.MaxWait)}, newCall(t.Context()), httptest.NewRecorder()
	testkit.Check(t, a.writes.take(c, access.Caller{}))
	talk := a.converse(c, func(callerWaits waitCheck) (_ any, err error) {
		for err == nil {
			err = callerWaits(c.ctx, false)
		}
		return nil, err
	})
	testkit.Check(t, talk.respond(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)))
	return a, answer
}

func follow(t *testing.T, a *api, redirect *httptest.ResponseRecorder) (*httptest.ResponseRecorder, error) {
	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.SetPathValue("secret", path.Base(redirect.Header().Get("Location")))
	return answer, a.confirmWrite(answer, request)
}

func TestAWriteRedirectsNoMoreOftenThanClientsFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, answer := askForEver(t)
		var err error
		redirects := 0
		for ; err == nil; redirects++ {
			answer, err = follow(t, a, answer)
		}
		if redirects != 9 || !errs.KindOf(err).Retryable() {
			t.Errorf("after %d redirects: %v", redirects, err)
		}
		testkit.Check(t, a.writes.take(newCall(t.Context()), access.Caller{}))
	})
}

func TestAWriteWhoseRedirectIsNotFollowedGivesBackItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, redirect := askForEver(t)
		time.Sleep(confirmTimeout + time.Second)
		if _, err := follow(t, a, redirect); !errs.Is(err, errs.Unknown) {
			t.Errorf("a caller that comes too late is told: %v", err)
		}
		testkit.Check(t, a.writes.take(newCall(t.Context()), access.Caller{}))
	})
}

package cli

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// A proxy in front of the bucket answers one upload of a copy with 200 and a maintenance page.
func TestBugACopyTakesAnyAnswer200ForStored(t *testing.T) {
	server := s3test.Start(t)
	p, err := openPlace(server.URL + "/copy")
	testkit.Check(t, err)
	testkit.Check(t, p.Put(t.Context(), "first", []byte("one piece")))
	var swallowed atomic.Bool
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if r.Method != http.MethodPut || swallowed.Swap(true) {
			pass(w)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, "<html>We will be back soon.</html>")
	})
	const piece = "another piece"
	testkit.Check(t, p.Put(t.Context(), "second", []byte(piece)))
	if got, err := p.Get(t.Context(), "second", 100); string(got) != piece {
		t.Errorf("the piece was confirmed, and reads as %q (%v)", got, err)
	}
}

package s3_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The first byte takes longer than that of a small request may.
func TestBugALargeRequestMayTakeLongWhileTheStoreAnswersOthers(t *testing.T) {
	server, b := start(t)
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if !strings.HasSuffix(r.URL.Path, "/probe") {
			time.Sleep(7 * time.Second)
		}
		pass(w)
	})
	testkit.Check(t, requests["list"](t.Context(), b))
}

// A narrow link takes 8 s for an object.
const (
	narrowPieces, narrowPieceBytes = 32, 16 << 10
	narrowPause                    = 250 * time.Millisecond
)

func TestBugASlowUploadIsNotCutOff(t *testing.T) {
	server, b := start(t)
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		var body bytes.Buffer
		for onlyError(io.CopyN(&body, r.Body, narrowPieceBytes)) == nil {
			time.Sleep(narrowPause)
		}
		r.Body = io.NopCloser(&body)
		pass(w)
	})
	testkit.Check(t, b.Put(t.Context(), "o", noise(narrowPieces*narrowPieceBytes)))
}

func TestBugAReadThatIsArrivingIsNeitherCutOffNorRepeated(t *testing.T) {
	server, b := start(t)
	data := noise(narrowPieces * narrowPieceBytes)
	testkit.Check(t, b.Put(t.Context(), "o", data))
	var sent atomic.Int64
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		answer := httptest.NewRecorder()
		pass(answer)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		for piece := range slices.Chunk(answer.Body.Bytes(), narrowPieceBytes) {
			if onlyError(w.Write(piece)) != nil || http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
				return
			}
			sent.Add(1)
			time.Sleep(narrowPause)
		}
	})
	testkit.Check(t, b.ReadAt(t.Context(), "o", 0, make([]byte, len(data)), is(data)))
	if sent.Load() >= 2*narrowPieces {
		t.Errorf("the link carried %d pieces for %d", sent.Load(), narrowPieces)
	}
}

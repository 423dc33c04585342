package s3_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

func start(t *testing.T) (*s3test.Server, *s3.Bucket) {
	t.Parallel()
	server := s3test.Start(t)
	b, err := s3.Open(server.URL + "/some/prefix")
	testkit.Check(t, err)
	testkit.Check(t, b.Try(t.Context()))
	return server, b
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func is(want []byte) func([]byte) error {
	return func(got []byte) error {
		if !bytes.Equal(got, want) {
			return errors.New("wrong bytes")
		}
		return nil
	}
}

func TestBadURLsAreRefusedAndSecretsNotRepeated(t *testing.T) {
	for _, url := range []string{"", "name", "ftp://host/name", "https://host", "s3://", "https://id:hush@host/name", "https://host/name?key=hush", "https://id:hush%@host"} {
		if _, err := s3.Open(url); !errs.Is(err, errs.Invalid) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%q: %v", url, err)
		}
	}
}

func checkUploads(t *testing.T, _ *s3test.Server, b *s3.Bucket) {
	for _, size := range []int{1, 8 << 20, 8<<20 + 1, 25 << 20} {
		name, data := fmt.Sprint(size), noise(size)
		u := b.Upload(t.Context(), name)
		_, err := io.CopyBuffer(u, struct{ io.Reader }{bytes.NewReader(data)}, make([]byte, 70_001))
		testkit.Check(t, errors.Join(err, u.Finish()))
		u.Close()
		got, err := b.Get(t.Context(), name, 0, size+10)
		testkit.Check(t, errors.Join(err, is(data)(got)))
		testkit.Check(t, b.ReadAt(t.Context(), name, int64(size/2), make([]byte, size-size/2), is(data[size/2:])))
		for _, off := range []int{size - 1, size} {
			if err := b.ReadAt(t.Context(), name, int64(off), make([]byte, 2), func([]byte) error { return nil }); !errs.Is(err, errs.Corrupt) {
				t.Errorf("reading past the end: %v", err)
			}
		}
	}
}

func TestListingAndDeletingSeveralPages(t *testing.T) {
	server, b := start(t)
	dir := filepath.Join(server.Dir, "some", "prefix")
	testkit.Check(t, os.MkdirAll(dir, 0o755))
	testkit.Check(t, os.WriteFile(dir+"-of-another", nil, 0o644))
	for i := range 2100 {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(10000+i)), []byte("x"), 0o644))
	}
	var names []string
	for o, err := range b.List(t.Context(), "10049") {
		if testkit.Check(t, err); o.Name != fmt.Sprint(10050+len(names)) || o.Bytes != 1 {
			t.Fatalf("entry %d is %v", len(names), o)
		}
		names = append(names, o.Name)
	}
	testkit.Check(t, b.Delete(t.Context(), append(names, "missing")))
	if left := len(server.Files("")); len(names) != 2050 || left != 51 {
		t.Errorf("listed %d, and left %d", len(names), left)
	}
}

func TestASlowOrGarbledReadIsSentAgain(t *testing.T) {
	server, b := start(t)
	data := noise(5000)
	testkit.Check(t, b.Put(t.Context(), "o", data))
	for _, fault := range []s3test.Fault{server.Hang, s3test.Garble, s3test.Drop, s3test.Overloaded} {
		var requests atomic.Int32
		server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
			if requests.Add(1) == 1 {
				fault(w, r, pass)
			} else {
				pass(w)
			}
		})
		testkit.Check(t, b.ReadAt(t.Context(), "o", 0, make([]byte, len(data)), is(data)))
	}
	server.Set(s3test.Garble)
	if err := b.ReadAt(t.Context(), "o", 0, make([]byte, len(data)), is(data)); !errs.Is(err, errs.Corrupt) {
		t.Errorf("got %v", err)
	}
}

func checkDamageOnTheWay(t *testing.T, server *s3test.Server, b *s3.Bucket) {
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		body, _ := io.ReadAll(r.Body)
		if len(body) > 1000 {
			body[500] ^= 1
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		pass(w)
	})
	for _, size := range []int{5000, 8<<20 + 1} {
		b, _ = s3.Open(b.String()) // With open gates.
		u := b.Upload(t.Context(), "o")
		_, err := u.Write(noise(size))
		err = errors.Join(err, u.Finish())
		if _, absent := b.Get(t.Context(), "o", 0, 1); err == nil || !errs.Is(absent, errs.NotFound) {
			t.Errorf("%d damaged bytes were stored", size)
		}
		u.Close()
	}
}

func TestAStoreThatHangsIsNotWaitedForTwiceAndIsUsedWhenItReturns(t *testing.T) {
	server, b := start(t)
	var puts atomic.Int32
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if strings.HasSuffix(r.URL.Path, "/o") {
			puts.Add(1)
		}
		server.Hang(w, r, pass)
	})
	for range 10 {
		if err := b.Put(t.Context(), "o", noise(2<<20)); !errs.Is(err, errs.Unreachable) {
			t.Fatalf("got %v", err)
		}
	}
	if puts.Load() != 1 {
		t.Errorf("%d requests were sent", puts.Load())
	}
	server.Set(nil)
	for began := time.Now(); b.Refusal() != nil && time.Since(began) < time.Minute; {
		time.Sleep(10 * time.Millisecond)
	}
	testkit.Check(t, b.Put(t.Context(), "o", noise(2<<20)))
}

// BenchmarkReadsFromAFarStore has one request in fifty take half a second longer than the usual 20 to 40 ms.
func BenchmarkReadsFromAFarStore(b *testing.B) {
	server := s3test.Start(b)
	bucket, _ := s3.Open(server.URL)
	data := noise(64 << 10)
	if err := bucket.Put(b.Context(), "o", data); err != nil {
		b.Fatal(err)
	}
	var requests atomic.Int64
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		delay := 20*time.Millisecond + testkit.N(20*time.Millisecond)
		if requests.Add(1); testkit.N(50) == 0 {
			delay += 500 * time.Millisecond
		}
		s3test.Slow(delay)(w, r, pass)
	})
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		if err := bucket.ReadAt(b.Context(), "o", 0, make([]byte, len(data)), is(data)); err != nil {
			b.Fatal(err)
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(requests.Load())/float64(b.N), "requests/op")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

func TestBugATrialRefusesAStoreThatLimitsTheSizeOfRequests(t *testing.T) {
	server, b := start(t)
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if r.ContentLength >= 8<<20 {
			http.Error(w, "too large", http.StatusRequestEntityTooLarge)
		} else {
			pass(w)
		}
	})
	if err := b.Try(t.Context()); !strings.Contains(fmt.Sprint(err), "8 MiB") {
		t.Errorf("it gives %v", err)
	}
}

func TestATrialOutlastsADeleteThatFailsOnce(t *testing.T) {
	server, b := start(t)
	var failed atomic.Bool
	server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if r.URL.Query().Has("delete") && !failed.Swap(true) {
			w.WriteHeader(http.StatusConflict)
			return
		}
		pass(w)
	})
	testkit.Check(t, b.Try(t.Context()))
	if !failed.Load() {
		t.Error("no delete was sent")
	}
}

func TestAnUploadThatWasNotStoredFails(t *testing.T) {
	for name, methods := range map[string][]string{"a web page": {"PUT", "GET", "POST"}, "swallowed": {"PUT"}} {
		t.Run(name, func(t *testing.T) {
			server, b := start(t)
			server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
				if !slices.Contains(methods, r.Method) {
					pass(w)
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				w.Header().Set("ETag", `"5f3a-20"`) // As any web server has for its files.
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				_, _ = io.WriteString(w, "<html>We will be back soon.</html>")
			})
			u := b.Upload(t.Context(), "object")
			defer u.Close()
			_, err := u.Write(noise(1000))
			testkit.Check(t, err)
			if err := u.Finish(); !errs.Is(err, errs.Unreachable) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// B164
func TestATrialFindsAStoreThatRefusesAnyStepOfAnUploadInParts(t *testing.T) {
	server, b := start(t)
	if left, err := b.Unfinished(t.Context()); len(left)+len(server.Files("")) > 0 || err != nil {
		t.Errorf("a trial has left %v and %v: %v", left, server.Files(""), err)
	}
	for _, step := range [][2]string{{"POST", "uploads"}, {"PUT", "uploadId"}, {"POST", "uploadId"}, {"DELETE", "uploadId"}} {
		server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
			if r.Method == step[0] && r.URL.Query().Has(step[1]) {
				http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
			} else {
				pass(w)
			}
		})
		b, err := s3.Open(server.URL + "/another")
		testkit.Check(t, err)
		if err := b.Try(t.Context()); !strings.Contains(fmt.Sprint(err), "uploads in parts") {
			t.Errorf("without %v: %v", step, err)
		}
	}
}

func TestAURLWithKeysAndNoSchemeIsNotQuoted(t *testing.T) {
	if _, err := s3.Open("id:hunter2@host/bucket"); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("it gives %v", err)
	}
}

package s3_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

func onlyError[T any](_ T, err error) error { return err }

var requests = map[string]func(context.Context, *s3.Bucket) error{
	"list":       func(ctx context.Context, b *s3.Bucket) error { return onlyError(b.Page(ctx, "pins/", "", 10)) },
	"unfinished": func(ctx context.Context, b *s3.Bucket) error { return onlyError(b.Unfinished(ctx)) },
	"get":        func(ctx context.Context, b *s3.Bucket) error { return onlyError(b.Get(ctx, "o", 0, 1000)) },
	"put":        func(ctx context.Context, b *s3.Bucket) error { return b.Put(ctx, "o", noise(10)) },
	"delete":     func(ctx context.Context, b *s3.Bucket) error { return b.Delete(ctx, []string{"o"}) },
	"abort":      func(ctx context.Context, b *s3.Bucket) error { return b.Abort(ctx, "o", "id") },
}

func TestBugAProxysPageAnswersNoRequest(t *testing.T) {
	const page = "<html><body>Back soon</body></html>"
	for name, serve := range map[string]http.HandlerFunc{
		"a page":  func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) },
		"nothing": func(http.ResponseWriter, *http.Request) {},
		"404":     http.NotFound,
		"a file": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"5f3a-20"`)
			http.ServeContent(w, r, "index.html", time.Now(), strings.NewReader(page))
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, first := start(t)
			names := slices.Collect(maps.Keys(requests))
			buckets := make([]*s3.Bucket, len(names)) // Each has gates of its own.
			for i := range buckets {
				buckets[i], _ = s3.Open(first.String())
				testkit.Check(t, buckets[i].Put(t.Context(), "o", noise(10)))
			}
			server.Set(func(w http.ResponseWriter, r *http.Request, _ func(http.ResponseWriter)) { serve(w, r) })
			parallel.Each(len(names), names, func(i int, name string) {
				if err := requests[name](t.Context(), buckets[i]); !errs.Is(err, errs.Unreachable) {
					t.Errorf("%s gives %v", name, err)
				}
			})
		})
	}
}

// editListings has the store's listings changed on their way.
func editListings(edit func(string) string) s3test.Fault {
	return func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if !r.URL.Query().Has("list-type") {
			pass(w)
			return
		}
		answer := httptest.NewRecorder()
		pass(answer)
		_, _ = io.WriteString(w, edit(answer.Body.String()))
	}
}

var entry = regexp.MustCompile("<Contents>.*?</Contents>")

func reversed(listing string) string {
	entries := entry.FindAllString(listing, -1)
	return entry.ReplaceAllStringFunc(listing, func(string) (last string) {
		last, entries = entries[len(entries)-1], entries[:len(entries)-1]
		return last
	})
}

func TestBugOnlyAWholeOrderedListingOfTheFolderIsBelieved(t *testing.T) {
	for name, edit := range map[string]func(string) string{
		"out of order":     reversed,
		"another folder":   strings.NewReplacer("pins", "logs").Replace,
		"another bucket":   strings.NewReplacer("<Name>", "<Name>x").Replace,
		"cut short":        func(s string) string { return s[:strings.LastIndex(s, "<Contents>")] },
		"entries left out": func(s string) string { return entry.ReplaceAllString(s, "") },
		"no word of more":  strings.NewReplacer("<IsTruncated>false</IsTruncated>", "").Replace,
	} {
		t.Run(name, func(t *testing.T) {
			server, b := start(t)
			for _, name := range []string{"pins/a b+c", "pins/é%41"} {
				testkit.Check(t, b.Put(t.Context(), name, noise(1)))
			}
			page, err := b.Page(t.Context(), "pins/", "", 10)
			if len(page) != 2 || page[0].Name != "a b+c" || page[1].Name != "é%41" || page[0].Bytes != 1 || page[1].Bytes != 1 {
				t.Fatalf("the store lists %v: %v", page, err)
			}
			server.Set(editListings(edit))
			if page, err := b.Page(t.Context(), "pins/", "", 10); !errs.Is(err, errs.Unreachable) {
				t.Errorf("it gives %v, %v", page, err)
			}
		})
	}
}

func TestBugATrialRefusesAStoreThatListsOutOfOrder(t *testing.T) {
	server, b := start(t)
	server.Set(editListings(reversed))
	if err := b.Try(t.Context()); !strings.Contains(fmt.Sprint(err), "order") {
		t.Errorf("it gives %v", err)
	}
}

package s3_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// B663.
func TestBugARegionInABucketsConfigurationIsTaken(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	for answer, isStores := range map[string]bool{
		"<CreateBucketConfiguration><LocationConstraint/></CreateBucketConfiguration>": true,
		"<html><body><LocationConstraint/></body></html>":                              false,
	} {
		server.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
			if r.URL.Query().Has("location") {
				_, _ = io.WriteString(w, answer)
			} else {
				pass(w)
			}
		})
		b, err := s3.Open(server.URL)
		testkit.Check(t, err)
		testkit.Equal(t, "whether a write succeeds after "+answer, b.Put(t.Context(), "o", noise(1)) == nil, isStores)
	}
}

func TestVersitygwDoesAllThatABucketMust(t *testing.T) { checkStore(t, s3test.StartVersionable(t)) }

func TestSeaweedFSDoesAllThatABucketMust(t *testing.T) { checkStore(t, s3test.StartSeaweedFS(t)) }

func checkStore(t *testing.T, server *s3test.Server) {
	for _, c := range []struct {
		name  string
		check func(*testing.T, *s3test.Server, *s3.Bucket)
	}{
		{"uploads", checkUploads}, {"listings", checkListings}, {"absence", checkAbsence},
		{"tails", checkTails}, {"damage", checkDamageOnTheWay}, {"versioning", checkVersioning},
	} {
		t.Run(c.name, func(t *testing.T) {
			defer server.Set(nil)
			b, err := s3.Open(server.URL + "/" + c.name + "/prefix")
			testkit.Check(t, err)
			testkit.Check(t, b.Try(t.Context()))
			c.check(t, server, b)
		})
	}
}

// checkListings has files in folders, as an off-site copy does, and more of them than one page holds.
func checkListings(t *testing.T, _ *s3test.Server, b *s3.Bucket) {
	r, stored := testkit.Rand(t), map[string]bool{}
	for len(stored) < 1100 {
		stored[fmt.Sprintf("%s%x", []string{"", "logs/", "logs/1/", "logs/10/", "logs/2/", "pins/"}[r.IntN(6)], 0xa000+r.IntN(0x1000))] = true
	}
	names := slices.Sorted(maps.Keys(stored))
	testkit.Check(t, errors.Join(parallel.Map(8, names, func(name string) error { return b.Put(t.Context(), name, []byte("x")) })...))
	list := func(after string) (listed []string) {
		for o, err := range b.List(t.Context(), after) {
			testkit.Check(t, err)
			listed = append(listed, o.Name)
		}
		return listed
	}
	testkit.Equal(t, "the listing is whole", slices.Equal(list(""), names), true)
	for range 100 {
		name := names[r.IntN(len(names))]
		cut := r.IntN(len(name) + 1)
		folder := name[:strings.LastIndexByte(name[:cut], '/')+1]
		after, limit := name[len(folder):cut+r.IntN(len(name)-cut+1)], 1+r.IntN(300)
		if strings.HasPrefix(name, folder+after+"/") || folder+after == "logs/1" { // See Page.
			after += "/"
		}
		var want []s3.Object
		for _, name := range names {
			if rest, within := strings.CutPrefix(name, folder); within && rest > after && len(want) < limit {
				want = append(want, s3.Object{Name: rest, Bytes: 1})
			}
		}
		same := func(got, want s3.Object) bool {
			return got.Name == want.Name && got.Bytes == want.Bytes && !got.Written.IsZero()
		}
		if got, err := b.Page(t.Context(), folder, after, limit); err != nil || !slices.EqualFunc(got, want, same) {
			t.Errorf("%q after %q has %d objects %v, and not %d %v: %v", folder, after, len(got), got[:min(len(got), 1)], len(want), want[:min(len(want), 1)], err)
		}
	}
	testkit.Check(t, b.Delete(t.Context(), append(names[1:], "missing")))
	testkit.Equal(t, "what is left", fmt.Sprint(list("")), fmt.Sprint(names[:1]))
}

func checkTails(t *testing.T, _ *s3test.Server, b *s3.Bucket) {
	object := noise(100)
	testkit.Check(t, b.Put(t.Context(), "o", object))
	for _, n := range []int{1, 36, 100} {
		if got, err := b.Get(t.Context(), "o", int64(-n), n); err != nil || !slices.Equal(got, object[len(object)-n:]) {
			t.Errorf("the last %d bytes are %x: %v", n, got, err)
		}
	}
}

func checkAbsence(t *testing.T, server *s3test.Server, b *s3.Bucket) {
	if _, err := b.Get(t.Context(), "o", 0, 1); !errs.Is(err, errs.NotFound) {
		t.Errorf("a missing object gives %v", err)
	}
	testkit.Check(t, b.PutNew(t.Context(), "o", noise(1)))
	if err := b.PutNew(t.Context(), "o", noise(2)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second creation gives %v", err)
	}
	other, err := s3.Open(server.URL + "-other")
	testkit.Check(t, err)
	if _, err := other.Get(t.Context(), "o", 0, 1); !errs.Is(err, errs.Unreachable) {
		t.Errorf("a missing bucket gives %v", err)
	}
}

func checkVersioning(t *testing.T, server *s3test.Server, b *s3.Bucket) {
	testkit.Check(t, b.CheckVersioning(t.Context()))
	testkit.Check(t, server.SetVersioning(t.Context(), "Enabled"))
	testkit.Check(t, errors.Join(b.Put(t.Context(), "o", noise(1)), b.Delete(t.Context(), []string{"o"})))
	if err := b.CheckVersioning(t.Context()); !errors.Is(err, s3.ErrKeepsDeleted) {
		t.Errorf("got %v", err)
	}
}

package changes

import (
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/stream"
)

var someBookmark = Bookmark{
	Cluster: "K3J5Q2", Table: "readings", Stream: 71,
	After: 1_800_000_000_000_000, Through: 1_800_000_004_000_000, Next: stream.Key{Partition: 3, Batch: 1_800_000_001_000_000, Writer: 12},
}

func TestAStoredBookmarkStillOpens(t *testing.T) {
	stored := string(testkit.Golden(t, "testdata/bookmark-1", []byte(someBookmark.String()+"\n")))
	for _, text := range []string{stored, "\ufeff" + someBookmark.String() + "\r\n"} {
		got, err := ParseBookmark(text)
		testkit.Check(t, err)
		testkit.Equal(t, "the bookmark", got, someBookmark)
	}
}

func TestADamagedBookmarkIsRefused(t *testing.T) {
	text := someBookmark.String()
	for i := range text {
		flipped := []byte(text)
		flipped[i] ^= 1
		for _, damaged := range []string{text[:i], string(flipped), text + text[i:]} {
			if _, err := ParseBookmark(damaged); !errs.Is(err, errs.Invalid) {
				t.Errorf("%q gives: %v", damaged, err)
			}
		}
	}
}

func FuzzBookmark(f *testing.F) {
	f.Add(someBookmark.String())
	f.Add(Bookmark{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if b, err := ParseBookmark(text); err == nil {
			again, err := ParseBookmark(b.String())
			testkit.Check(t, err)
			testkit.Equal(t, "the bookmark", again, b)
		}
	})
}

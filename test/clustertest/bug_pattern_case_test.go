package clustertest_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

// rsc.io/binaryregexp takes [Ee] and E for the same when it factors the branches of an alternation.
// Go's own regexp, which is the judge here, had that bug too and has been mended.
func TestBugPatternBranchesLoseCase(t *testing.T) {
	testkit.Slow(t)
	r := start(t, clustertest.Options{Servers: 1})
	table := r.create("t")
	values := []string{"E42", "Error", "e42", "error"}
	for _, v := range values {
		r.must(table.Put(r.ctx, []byte(v), "f", nil, []byte(v)))
	}
	for _, pattern := range []string{`E\d+|[Ee]rror`, `[Ee]rror|E\d+`} {
		judge := regexp.MustCompile(`^(?:` + pattern + `)$`)
		want := slices.DeleteFunc(slices.Clone(values), func(v string) bool { return !judge.MatchString(v) })
		var got []string
		for row, err := range table.Scan(r.ctx, tern.All(), tern.Where(tern.ValueMatches(pattern))) {
			r.must(err)
			got = append(got, string(row.Key))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s finds %q, and should find %q", pattern, got, want)
		}
	}
}
